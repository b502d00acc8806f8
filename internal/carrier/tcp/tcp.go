// Package tcp is the carrier that runs package stream's handshake and records
// directly over TCP.
//
// To a scanner the port accepts, reads whatever is sent, and neither answers
// nor closes until the scanner does. So no count of bytes, and no timeout,
// tells it from the many other hosts that do that (Frolov, Wampler and
// Wustrow, NDSS 2020). An observer sees some printable bytes among random ones.
//
// It trusts nothing but the listener's key.
package tcp

import (
	"context"
	"net"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/stream"
)

// Carrier implements [carrier.Carrier].
type Carrier struct{}

func (Carrier) Dial(ctx context.Context, sockets carrier.Sockets, flight carrier.Flight) (net.Conn, error) {
	raw, err := flight.DialTCP(ctx, sockets)
	if err != nil {
		return nil, err
	}
	handshake, err := stream.Begin(flight, prefix(flight.Shape, carrier.Dialing))
	if err != nil {
		raw.Close()
		return nil, err
	}
	// A dialer hides a failed handshake too, since the censor can pose as a relay to test it.
	return stream.RunHandshake(ctx, raw, func() (*stream.Conn, error) {
		if err := stream.WritePackets(raw, handshake.Hello); err != nil {
			return nil, err
		}
		return handshake.Finish(raw)
	})
}

func (Carrier) Listen(cfg carrier.ListenConfig) (net.Listener, error) {
	return stream.Listen(cfg, func(server *stream.Server, raw net.Conn) (*stream.Conn, error) {
		flight, err := server.Admit(raw)
		if err != nil {
			return nil, err
		}
		return flight.Answer(raw, prefix(flight.Shape, carrier.Listening))
	})
}
