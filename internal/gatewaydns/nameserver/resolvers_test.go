package nameserver

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
)

func TestNoAddressSpendsWhatAnotherHasSent(t *testing.T) {
	knownbug.Open(t, 1246, "was sent more than came from it")
	s, addr := newSources(), netip.MustParseAddr("198.18.0.0")
	for range maxAccounts {
		if addr = addr.Next(); s.covers(addr, 255, 279) {
			t.Fatalf("%v was sent more than came from it", addr)
		}
	}
}

func postsThrough(t *testing.T, lookup func(ctx context.Context, s *server, name string) ([]string, error)) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(tripling(0, new(atomic.Int32)))
		channel := gatewaydns.NewChannel(record.Hash{}, func(ctx context.Context, name string) ([]string, error) { return lookup(ctx, s, name) })
		if reply, err := channel.Post(t.Context(), zone, make([]byte, 100), 0); len(reply) != 300 {
			t.Errorf("it got %d bytes, and %v", len(reply), err)
		}
	})
}

func TestAResolverWithManyAddressesIsServedWithoutTCP(t *testing.T) {
	knownbug.Open(t, 1463, "the resolver brings no answer")
	var queries atomic.Int32
	postsThrough(t, func(ctx context.Context, s *server, name string) ([]string, error) {
		return s.lookupFrom(ctx, name, &net.UDPAddr{IP: net.IPv4(198, 18, byte(queries.Add(1)), 1)})
	})
}
