package moves

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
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
