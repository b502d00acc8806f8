package uplink

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/stream"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An Endpoint is what a relay needs in order to reach an enroller or an ingress.
// Both listen with the tcp carrier, and so say nothing without the secret.
type Endpoint struct {
	Addr   string      `json:"addr"` // host:port
	Secret record.Seed `json:"secret"`
	Public record.Key  `json:"public"`
}

func (e *Endpoint) Code(c *wire.Codec) {
	c.String(&e.Addr, record.MaxName)
	c.Fixed(e.Secret[:])
	e.Public.Code(c)
}

// Enroller returns the endpoint of one of an operator's enrollers. Anyone who has the
// volunteer's link or the network file can work it out.
func Enroller(network record.Hash, operator record.Key, addr string) Endpoint {
	return Endpoint{Addr: addr, Secret: record.Seed(network).Derive("enroller secret", operator[:]), Public: operator}
}

// A Hello is the first message to an enroller or an ingress. The carrier's handshake
// proves only the portal's key, so the relay proves its own by signing the
// handshake's hash, which is unique to the connection (Noise, section 11.2).
type Hello struct {
	Relay     record.Key
	Shape     carrier.Shape
	Signature record.Signature
}

func (h *Hello) Code(c *wire.Codec) {
	c.Version()
	h.Relay.Code(c)
	c.Fixed(h.Shape[:])
	h.Signature.Code(c)
}

// HelloStatement returns what a relay signs on conn, which the tcp carrier made.
func HelloStatement(conn net.Conn) []byte {
	binding := record.Hash(conn.(*stream.Conn).ChannelBinding())
	return record.Statement(record.Hash{}, "uplink hello", &binding)
}

// Shape returns the shape of the traffic between a portal and the relay that has
// this key. It follows from the private key, and travels only under the portal's,
// so neither the relay's clients nor other volunteers can work it out.
func Shape(relay record.Signer) carrier.Shape {
	seed := record.Seed(relay.Private().Seed()).Derive("uplink shape")
	return carrier.Shape(seed[:])
}

// ErrNoConnection marks a dial that failed before the portal's handshake could begin.
var ErrNoConnection = errors.New("no connection")

// Dial connects to an enroller or an ingress, and proves the relay's key. An ingress answers
// only if timestamp, by its portal's clock, lies between its start and the present.
// A refusal is silent, so ctx must have a deadline.
func Dial(ctx context.Context, h *host.Host, to Endpoint, relay record.Signer, timestamp time.Time) (net.Conn, error) {
	hello := Hello{Relay: relay.Key(), Shape: Shape(relay)}
	dialer := carrier.Dialer{Now: func() time.Time { return timestamp }, Shape: hello.Shape}
	// A route holds only an IP address, and to.Addr may have a host's name.
	dialer.Sockets.DialTCP = func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := h.Sockets().DialTCP(ctx, to.Addr)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNoConnection, err)
		}
		return conn, nil
	}
	route := carrier.Route{Secret: carrier.Secret(to.Secret), Public: carrier.PublicKey(to.Public), Seen: timestamp}
	conn, err := dialer.Dial(ctx, tcp.Carrier{}, route, nil)
	if err != nil {
		return nil, err
	}
	hello.Signature = relay.Sign(HelloStatement(conn))
	if err := Send(conn, &hello); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
