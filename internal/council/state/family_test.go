package state

import (
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

// withoutIPv6 has a portal replace all relays, and a newcomer ask for a home. Both may speak of IPv6.
func withoutIPv6(t *testing.T, say bool) (_ *table, housed bool) {
	x := newTableOf(t, 20)
	var events []control.Event
	for i := range 20 {
		events = append(events, control.Event{Change: control.Withdrawn, Relay: keyOf("relay", i)})
	}
	x.apply(x.report(0, x.Now(), events...))
	for i := 20; i < 60; i++ {
		tags := control.Tags{Address: record.Hash{byte(i)}, WidePrefix: record.Hash{byte(i)}}
		x.apply(x.report(0, x.Now(), control.Event{Relay: keyOf("relay", i), Tags: tags, Carrier: 1, IPv6: say}))
	}
	e := x.homeRequest(0)
	if say {
		e.HomeRequest.Avoid = []uint8{message.AvoidIPv6}
		e.HomeRequest.Sign(x.network.ID(), seedOf("newcomer", 0).Signer(), nil)
	}
	x.apply(e)
	return x, x.hasHome(e.HomeRequest.Identity)
}

func TestTheCouncilHeedsFamilies(t *testing.T) {
	if _, housed := withoutIPv6(t, true); housed {
		t.Error("a voucher was spent on a relay that its owner cannot reach")
	}
	if _, housed := withoutIPv6(t, false); !housed {
		t.Error("it was not spent on one that it can")
	}
}

// This does not compile if the two differ.
var _ = [1]int{}[message.AvoidIPv6-seating.NoIPv6]
