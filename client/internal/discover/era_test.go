package discover

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// The client has two restores that its member lacks. It gives them up only for a later one.
func TestAClientDoesNotWaitForALostEra(t *testing.T) {
	for name, later := range map[string]bool{"the member was restored since": true, "it is only behind": false} {
		w := newWorld(t, 1, 1)
		restore := func(next record.Roster, at time.Time) record.Roster {
			next.Version++
			next.Era, next.EraName = next.NewEra(at)
			next.Signatures = w.Votes(next.Statement(w.ID()))
			return next
		}
		for range 2 {
			if err := w.Extend(restore(*w.Roster(), time.Now())); err != nil {
				t.Fatal(err)
			}
		}
		rosters, want := w.Rosters(0), w.Roster().Era
		if later {
			rosters[1] = restore(rosters[0], time.Now().Add(time.Hour))
			want = rosters[1].Era
		}
		live, err := record.NewNetwork(rosters[0], rosters[1])
		if err != nil {
			t.Fatal(err)
		}
		w.reply = func(req *message.RawRequest) message.Reply {
			var q message.AskUpdate
			reply := message.Answer(nil)
			if req.Kind == message.KindUpdate && req.Decode(&q) == nil {
				reply = message.Answer(&message.Update{Rosters: live.Lacked(q.Roster, q.Era)})
			}
			reply.Roster = 1
			return reply
		}
		// The first tries may run out of time on a busy machine.
		for try := 0; try < 5 && w.Roster().Version == 2; try++ {
			w.client.Challenge(t.Context())
		}
		if era := w.Roster().Era; era != want {
			t.Errorf("%s: the client solves its puzzle for era %d", name, era)
		}
	}
}
