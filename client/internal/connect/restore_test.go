package connect_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// The client last ran while the network's time was a year ahead, and a restore has set that back.
func TestAClientChecksInAfterTheTimeWasSetBack(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		d.edit(t, func(saved *wallet.Wallet) { saved.Identity.CheckedIn += 4 * 365 })
		var checkedIn atomic.Bool
		w.with(func() {
			w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				var q message.HomeRequest
				if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher == nil && w.homes[q.Identity] == 1 {
					checkedIn.Store(true)
				}
				return reply
			}
		})
		w.dial(w.open(d, 0))
		w.eventually("a check-in", checkedIn.Load)
	})
}

func TestAClientGetsSparesAfterTheTimeWasSetBack(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		d.edit(t, func(saved *wallet.Wallet) { saved.SpareDue = time.Now().AddDate(1, 0, 0) })
		s := w.open(d, 0)
		w.dial(s)
		s.Close()
		// This run knows the time from its start, so the test need not wait for it to look again.
		s = w.open(d, 0)
		w.dial(s)
		w.eventually("a spare to be due within an epoch", func() bool {
			saved, _ := d.Load()
			kept, err := wallet.Decode(saved)
			return err == nil && time.Until(kept.SpareDue) < w.council.Params().Epoch
		})
	})
}

func TestSparesThatARestoreVoidedAreNotCounted(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.withOneSpare()
		next := *w.council.Roster()
		next.Version, next.Era = 1, 1
		next.Signatures = w.council.Votes(next.Statement(w.council.ID()))
		d.edit(t, func(saved *wallet.Wallet) { saved.Rosters = append(saved.Rosters, next) })
		if n := w.open(d, 0).Status().Spares; n != 0 {
			t.Errorf("the status shows %d spares", n)
		}
	})
}
