package nameserver

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
)

func TestNoAddressSpendsWhatAnotherHasSent(t *testing.T) {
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
	var queries atomic.Int32
	postsThrough(t, func(ctx context.Context, s *server, name string) ([]string, error) {
		return s.lookupFrom(ctx, name, &net.UDPAddr{IP: net.IPv4(198, 18, byte(queries.Add(1)), 1)})
	})
}

func TestQueriesOnCreditAmplifyNothingAndCrowdOutNoProvedResolver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(tripling(0, new(atomic.Int32)))
		s.memory = quota.NewPool(100 * exchangeCost)
		sealed, _, _ := zone.Box.Seal(record.Hash{}, gatewaydns.SealLabel, make([]byte, 70))
		proved := quota.ByAddress(resolver.AddrPort().Addr())
		s.answer(t.Context(), proved, gatewaydns.Query{Parts: 1, Part: sealed})
		sent, reflected := 0, 0
		for i := range uint64(1000) {
			q := gatewaydns.Query{Cookie: gatewaydns.OnCredit} // for a whole piece
			if i >= 100 {
				q.Exchange, q.Parts = i, 2
			}
			query := queryFor(q.Name(zone.Name))
			if sent, reflected = sent+len(query), reflected+len(s.respond(t.Context(), query, resolver)); reflected > sent {
				t.Fatalf("%d bytes brought %d", sent, reflected)
			}
		}
		if a := s.answer(t.Context(), proved, gatewaydns.Query{}); a.State != gatewaydns.Ready {
			t.Error("queries forged in its name cost the resolver its reply")
		}
	})
}
