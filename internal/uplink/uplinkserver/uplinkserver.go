// Package uplinkserver has the parts of package uplink's protocol that only a portal needs:
// the listeners for its enroller and its ingress, and its end of an uplink.
//
// It trusts a relay with nothing. The relay must prove its key, and is charged for
// every byte that it makes the portal buffer.
package uplinkserver

import (
	"errors"
	"net"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/stream"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// Ingress returns the endpoint of the ingress of the portal that has seed.
func Ingress(portal record.Seed, addr string) uplink.Endpoint {
	key := ingressKey(portal)
	return uplink.Endpoint{Addr: addr, Secret: record.Seed(key.Secret), Public: record.Key(key.Public)}
}

// ingressKey differs among an operator's portals, or each would answer replays of the others' handshakes.
func ingressKey(portal record.Seed) *carrier.Key { return carrier.NewKey(portal.Derive("ingress")) }

// ListenEnroller opens an enroller. Unlike an ingress it ignores a handshake's timestamp,
// because the enroller is where a relay learns the time.
func ListenEnroller(h *host.Host, addr string, network record.Hash, operator record.Signer) (net.Listener, error) {
	enroller := uplink.Enroller(network, operator.Key(), addr)
	key := &carrier.Key{Secret: carrier.Secret(enroller.Secret), Public: carrier.PublicKey(enroller.Public), Private: operator.Private()}
	return tcp.Carrier{}.Listen(carrier.ListenConfig{Sockets: h.Sockets(), Addr: addr, Key: key, Now: h.Now, IgnoreTimestamps: true})
}

// ListenIngress opens the ingress of the portal that has seed. See [carrier.ListenConfig] for now.
func ListenIngress(h *host.Host, addr string, portal record.Seed, now func() time.Time) (net.Listener, error) {
	return tcp.Carrier{}.Listen(carrier.ListenConfig{Sockets: h.Sockets(), Addr: addr, Key: ingressKey(portal), Now: now})
}

// Socket returns the TCP connection under one that an enroller or an ingress accepted. It is not for reading or writing.
func Socket(conn net.Conn) net.Conn {
	if sealed, ok := conn.(*stream.Conn); ok {
		return sealed.Conn
	}
	return conn
}

var errUnproved = errors.New("the relay did not prove its key")

// ReadHello reads and checks the Hello on a connection that an enroller or an ingress accepted.
func ReadHello(conn net.Conn) (hello uplink.Hello, err error) {
	if err := uplink.Receive(conn, &hello, uplink.MaxHello); err != nil {
		return uplink.Hello{}, err
	}
	if !hello.Relay.Verify(uplink.HelloStatement(conn), hello.Signature) {
		return uplink.Hello{}, errUnproved
	}
	return hello, nil
}
