package state

import (
	"testing"

	"example.com/hopscotch/internal/seating"
)

func TestATrialEndsOnceAnHonestMemberMustHaveDoubtedIt(t *testing.T) {
	x := newTable(t)
	var home seating.HomeID
	for i := 0; x.seating.ToDoubt(home) == 0; i++ {
		if home, _ = x.seating.Redeem(seating.Redemption{Identity: keyOf("throng", i)}); i > 100 {
			t.Fatal("no trial has begun")
		}
	}
	doubt := func(r *MemberReport) { r.Wanted = []seating.HomeID{home, home} }
	if x.say(doubt, 4, 4); x.seating.ToDoubt(home) == 0 {
		t.Fatal("one member's word was enough")
	}
	x.State = must(Load(x.network, x.saved()))
	if x.say(doubt, 1); x.seating.ToDoubt(home) != 0 {
		t.Error("that of two was not")
	}
}
