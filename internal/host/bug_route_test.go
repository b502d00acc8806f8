package host_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
)

// routing returns a Host that has a default route for IPv4, and one other.
func routing(prefix string) *host.Host {
	return &host.Host{DialUDPFunc: func(_ context.Context, addr string) (net.Conn, error) {
		if ip := netip.MustParseAddrPort(addr).Addr(); !ip.Is4() && !netip.MustParsePrefix(prefix).Contains(ip) {
			return nil, errors.New("network is unreachable")
		}
		conn, other := net.Pipe()
		return conn, other.Close()
	}}
}

func TestBugANarrowRouteIsTakenForNoIPv6(t *testing.T) {
	if routing("::/0").HasOnlyIPv4() || !routing("10.0.0.0/8").HasOnlyIPv4() {
		t.Fatal("it is wrong about a machine with a default route for IPv6, or with no route")
	}
	t.Run("to the network's servers", func(t *testing.T) {
		knownbug.Open(t, 372)
		if routing("3fff::/48").HasOnlyIPv4() {
			t.Error("it claims to lack IPv6")
		}
	})
}
