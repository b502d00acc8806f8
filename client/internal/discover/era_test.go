package discover

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// The client is in era 2, and its member has era 1. Either way that puts the client's voucher off.
func TestAClientDoesNotWaitForALostEra(t *testing.T) {
	for name, c := range map[string]struct {
		vouch message.Reply
		era   uint32
	}{
		"the member serves":      {message.Decline(message.Refused, "no puzzle"), 1},
		"it is only catching up": {message.Later(time.Second, "not ready"), 2},
	} {
		w := newWorld(t, 1, 1)
		for range 2 {
			next := *w.Roster()
			next.Version, next.Era, next.Origin = next.Version+1, next.Era+1, record.Hash{1}
			next.Signatures = w.Votes(next.Statement(w.ID()))
			if err := w.Extend(next); err != nil {
				t.Fatal(err)
			}
		}
		live := w.Rosters(0)[:2]
		w.reply = func(req *message.RawRequest) message.Reply {
			var q message.AskUpdate
			reply := message.Later(time.Second, "this member has not heard of that era")
			if req.Kind == message.KindVouch {
				reply = c.vouch
			} else if req.Kind == message.KindUpdate && req.Decode(&q) == nil {
				reply = message.Answer(&message.Update{Rosters: live[q.Roster:]})
			}
			reply.Roster = 1
			return reply
		}
		// The first tries may run out of time on a busy machine.
		for try := 0; try < 5 && w.Roster().Era == 2; try++ {
			w.redeem(t)
		}
		if era := w.Roster().Era; era != c.era {
			t.Errorf("%s: the client is in era %d", name, era)
		}
	}
}
