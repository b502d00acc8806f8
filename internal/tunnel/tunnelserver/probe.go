package tunnelserver

import (
	"context"
	"io"
	"math"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/resumable"
)

const (
	// echoTurn, in a Hello, asks the portal to send back the echoSize bytes that
	// follow it. It opens no session.
	echoTurn = math.MaxUint32
	// echoSize is small because volunteers pay for it. More would not stop a relay
	// that can tell probes from clients.
	echoSize = 1 << 10

	// maxProbeBytes is the most that Probe or Handshake reads from a relay on udp. They need
	// about 5 KiB, and QUIC can be made to keep thirty times what it is sent.
	maxProbeBytes = 32 << 10
)

// Handshake checks that a relay is listening, and proves its key. It uses none of the
// relay's slots for clients, and costs the relay's portal nothing.
func Handshake(ctx context.Context, dialer carrier.Dialer, route tunnel.Route) error {
	route.MaxReceived = maxProbeBytes
	conn, err := route.DialRelay(ctx, dialer, nil)
	if err == nil {
		conn.Close()
	}
	return tunnel.WithoutAddress(err)
}

// Probe checks that a relay forwards more than a handshake, by having its portal echo
// some bytes. It passes even if the portal is full.
func Probe(ctx context.Context, dialer carrier.Dialer, route tunnel.Route) error {
	route.MaxReceived = maxProbeBytes
	c, err := tunnel.DialEvenIfFull(ctx, dialer, route, nil)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	// The relay cannot forge TLS records, so the contents need no check.
	hello, payload := resumable.Hello{Version: resumable.Version, Turn: echoTurn}, make([]byte, echoSize)
	if _, err = c.TLS.Write(append(hello.Encode(), payload...)); err == nil {
		_, err = io.ReadFull(c.TLS, payload)
	}
	return tunnel.WithoutAddress(err)
}

// answerEcho is the other end of [Probe].
func answerEcho(conn io.ReadWriter) {
	payload := make([]byte, echoSize)
	if _, err := io.ReadFull(conn, payload); err == nil {
		conn.Write(payload) // If this fails, so does the probe.
	}
}
