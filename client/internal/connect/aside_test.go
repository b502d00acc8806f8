package connect_test

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// refusedInvitation returns a good invitation. The council then declines it, or every voucher, and does not say why.
func (w *world) refusedInvitation(status message.Status, every bool) record.Invitation {
	friend := w.open(new(disk), 0)
	i, err := friend.Invite(w.context(), 1)
	if err != nil {
		w.t.Fatal(err)
	}
	friend.Close()
	w.with(func() {
		w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
			var q message.HomeRequest
			if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher != nil && (every || q.Voucher.Key == i.Voucher.Key) {
				return message.Decline(status, "malformed")
			}
			return reply
		}
	})
	return i
}

func TestAnInvitationOutlastsACouncilThatCannotReadTheRequest(t *testing.T) {
	t.Parallel()
	for _, status := range []message.Status{message.Refused, message.Unknown} {
		fakeclock.Run(t, func(t *testing.T) {
			w := newWorld(t)
			s := w.openInvited(w.refusedInvitation(status, true), new(disk))
			if s.Connect(w.context()); s.Status().Spares != 1 || s.Status().Invitation != "" {
				t.Fatalf("after status %d: %+v", status, s.Status())
			}
			w.with(func() { w.member = nil })
			w.dial(s) // It may solve no puzzle.
		})
	}
}

func TestAClientIsNotStuckOnAVoucherThatIsRefusedForNoReason(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, d := newWorld(t), new(disk)
		i := w.refusedInvitation(message.Refused, false)
		s := w.openConfig(connect.Config{Link: &i.Link, Invitation: &i}, d, 0)
		w.dial(s)
		s.Close()
		if saved, _ := wallet.Decode(d.saved); len(saved.Spares) == 0 || saved.Spares[0].Voucher.Key != i.Voucher.Key {
			t.Error("the invitation is gone")
		}
	})
}

func TestACouncilThatRefusesEveryVoucherCostsOnePuzzle(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		i := w.refusedInvitation(message.Refused, true)
		s := w.openConfig(connect.Config{Link: &i.Link, Invitation: &i}, new(disk), 0)
		s.Connect(w.context())
		if time.Sleep(3 * time.Minute); s.Status().Spares != 2 {
			t.Errorf("got %+v, want the invitation and one more spare", s.Status())
		}
	})
}
