package moves

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
)

func TestAMoveIsSpentOnlyWhileWhatWasSignedStillHolds(t *testing.T) {
	now, relay, successor := time.Unix(1e9, 0), record.Key{1}, record.Key{2}
	for name, c := range map[string]struct {
		home           Home
		block, vacancy Verdict
	}{
		"the relay is in service": {Home{Prospect: message.Seated, Relay: relay}, Spend, Stay},
		"a successor is":          {Home{Prospect: message.Seated, Relay: successor}, Stay, Stay},
		"a successor is due":      {Home{Prospect: message.Due}, Stay, Stay},
		"none will come":          {Home{Prospect: message.NoneWillCome}, Spend, Spend},
		"no portal is heard":      {Home{Prospect: message.Outage, Relay: relay}, Stay, Stay},
	} {
		for why, want := range map[message.Reason]Verdict{message.ForBlock: c.block, message.ForDoubt: c.block, message.ForVacancy: c.vacancy} {
			move := message.Move{Time: now, Relay: relay, Reason: why}
			if got := Judge(c.home, move, now.Add(timing.MoveLife)); got != want {
				t.Errorf("%s: a move for %v has the verdict %d, want %d", name, why, got, want)
			}
			for _, off := range []time.Duration{timing.MoveLife + 1, -timing.MoveLife - 1} {
				if Judge(c.home, move, now.Add(off)) != Expired {
					t.Errorf("%s: a move for %v stands %v from its time", name, why, off)
				}
			}
		}
	}
}

func TestAMoveForDoubtAtAPortalThatKeepsFailingGetsASuccessor(t *testing.T) {
	var relays []seating.Relay
	for i := range byte(40) {
		tag := record.Key{1 + i}
		relays = append(relays, seating.Relay{Key: tag, Portal: record.Key{i % 2}, Tags: seating.Tags{Address: tag, WidePrefix: tag}})
	}
	who := record.Key{1}
	s, err := seating.Found(seating.Defaults(0, 6*time.Hour, 13), 0, record.Hash{}, relays, []seating.Key{who})
	if err != nil {
		t.Fatal(err)
	}
	home := Of(s, who)
	for second := range timing.DoubtBound / time.Second {
		s.SetSilent(map[seating.Key]bool{home.Portal: second%10 < 4})
		s.Advance(s.Now()+1000, record.Hash{})
	}
	now := time.UnixMilli(s.Now())
	if Decide(s, who, message.Move{Time: now, Relay: home.Relay, Reason: message.ForBlock}, now) != Spend {
		t.Error("a blocked relay was replaced for nothing")
	}
	if Decide(s, who, message.Move{Time: now, Relay: home.Relay, Reason: message.ForDoubt}, now) != Stay || Of(s, who).Portal == home.Portal {
		t.Error("the move is spent, or the home is still at that portal")
	}
}
