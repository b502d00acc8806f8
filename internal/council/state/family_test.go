package state

import (
	"bytes"
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// withoutIPv6 has a portal replace all relays, and a newcomer ask for a home. Both may speak of IPv6.
func withoutIPv6(t *testing.T, rules record.Extension, say bool) (_ *table, housed bool) {
	x := newTableUnder(t, 20, rules)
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
	if _, housed := withoutIPv6(t, record.FourthRules, true); housed {
		t.Error("a voucher was spent on a relay that its owner cannot reach")
	}
	if _, housed := withoutIPv6(t, record.FourthRules, false); !housed {
		t.Error("it was not spent on one that it can")
	}
	x, housed := withoutIPv6(t, record.ThirdRules, true)
	if r, _ := x.seating.Relay(keyOf("relay", 20)); !housed || r.Carrier != 1 {
		t.Error("the third rules have changed")
	}
}

// This does not compile if the two differ.
var _ = [1]int{}[message.AvoidIPv6-seating.NoIPv6]

// Members that know nothing of families accept any bytes after the events.
func TestNoFamilyIsAnError(t *testing.T) {
	events := control.Events{{Carrier: 1}, {Change: control.Gone}, {Carrier: 1}}
	plain := wire.Marshal(&events)
	events[2].IPv6 = true
	told := wire.Marshal(&events)
	if !bytes.Equal(told, append(bytes.Clone(plain), 0, 0, 6)) {
		t.Fatal("the families do not follow the events")
	}
	for _, rest := range []string{"", "\x06", "\xff\x06", "\x00\x00\x07\x06"} {
		if err := wire.UnmarshalPrefix(append(bytes.Clone(plain), rest...), new(control.Events)); err != nil {
			t.Errorf("%q: %v", rest, err)
		}
	}
}
