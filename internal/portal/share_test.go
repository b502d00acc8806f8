package portal

import (
	"testing"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

func TestSiblingsRelaysAreCountedWithoutTrustingASiblingOrAMember(t *testing.T) {
	p := &portal{threshold: 3, members: []*member{{}, {}, {}, {}}}
	say := func(all bool, states ...control.RelayState) {
		changes := &control.Changes{All: all}
		for i, state := range states {
			changes.Relays = append(changes.Relays, control.RelayStatus{Relay: record.Key{byte(i)}, RelayState: state})
		}
		for _, m := range p.members[1:] {
			m.take(changes)
		}
	}
	expect := func(want int) {
		t.Helper()
		for _, lie := range []int{0, 1000} {
			if p.members[0].elsewhere = lie; p.liveElsewhere() != want {
				t.Errorf("with a member that says %d, it counts %d, not %d", lie, p.liveElsewhere(), want)
			}
		}
	}
	away, here, gone := control.RelayState{State: message.Reserve}, control.RelayState{State: message.Reserve, Here: true}, control.RelayState{State: message.Reserve, Gone: true}
	say(true, away, away, away, away, here, gone)
	expect(4)
	say(false, here, gone, control.RelayState{}, away, away)
	expect(2)
	say(true, away)
	expect(1)
}

func TestAPortalAtItsShareTakesARelayFromAMoreCrowdedOne(t *testing.T) {
	p := &portal{share: 2, uplinks: quota.NewPool(10)}
	for range p.share {
		p.uplinks.Take(quota.Owner{"a relay"}, func() {})
	}
	for crowd, takes := range map[uint32]bool{0: false, 3: false, 4: true, 6: true} {
		if p.hasItsShare(crowd) == takes {
			t.Errorf("with 2 relays, it takes one from a portal that has %d: %v", crowd, !takes)
		}
	}
}
