package enrolment_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

func TestMorePortalsGiveAPrefixNoMoreRelays(t *testing.T) {
	knownbug.Open(t, 1411, "one /24 has enrolled")
	p := record.DefaultParams(time.Time{})
	s := seating.New(seating.Defaults(0, p.Epoch, uint64(p.Ahead)), 0)
	enrolled := 0
	for i := range byte(100) {
		portal := record.Seed{i % 2}
		tags := enrolment.Tags(portal, p, netip.AddrPortFrom(netip.AddrFrom4([4]byte{9, 0, 0, i}), 443), record.Hash{i})
		r := seating.Relay{Key: seating.Key{i}, Portal: portal, Tags: seating.Tags{Address: tags.Address, Prefix: tags.Prefix, WidePrefix: tags.WidePrefix}}
		if s.Enrol(r) == nil {
			enrolled++
		}
	}
	if enrolled > s.Settings().PerPrefix {
		t.Errorf("one /24 has enrolled %d relays at two portals", enrolled)
	}
}
