package connect_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// shortLives has the vouchers of epoch 0 lapse longer before the world begins than any outage that the council believes unaided.
func shortLives(p *record.Params) { p.VoucherLife, p.Ahead = 2, 2 }

// sparesOf returns n vouchers of an epoch. They have no signatures, so the council calls them worthless.
func sparesOf(epoch uint32, n int) (spares []wallet.Spare) {
	for range n {
		seed := record.NewSeed()
		spares = append(spares, wallet.Spare{Seed: seed, Voucher: record.Voucher{Key: seed.Signer().Key(), Epoch: epoch, Effort: puzzle.Cheap.Effort}})
	}
	return spares
}

// blockedWith returns the disk of a client that has these spares, and whose relay is blocked.
func (w *world) blockedWith(spares []wallet.Spare) *disk {
	d := w.restarted()
	d.edit(w.t, func(saved *wallet.Wallet) { saved.Spares, saved.SpareDue = spares, time.Now().Add(time.Hour) })
	w.with(func() { w.blocked[w.relays[1][0].Contact.Addr.String()] = true })
	return d
}

// Bug 4356. The council has been down for longer than a voucher lasts, and counts none of that.
func TestASpareThatLapsedLongAgoIsOfferedBeforeAPuzzle(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, shortLives)
		d := w.blockedWith(sparesOf(0, 1))
		w.with(func() {
			w.member = func(id uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				var q message.HomeRequest
				if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher != nil {
					return message.Answer(w.redeem(id, &q))
				}
				return reply
			}
		})
		w.dial(w.openConfig(connect.Config{PuzzleCap: 1}, d, 0))
	})
}

func TestExpiredSparesGoOnlyAsTheyAreRefusedAndDelayNoPuzzle(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, shortLives)
		d := w.blockedWith(sparesOf(0, 12))
		s, began := w.open(d, 0), time.Now()
		w.dial(s)
		took := time.Since(began)
		s.Close()
		if saved, _ := wallet.Decode(d.saved); len(saved.Spares) != 11 || took > 15*time.Second {
			t.Errorf("it has kept %d spares, and took %v", len(saved.Spares), took)
		}
	})
}

func TestASeventeenthSparePushesOutOnlyOneThatHasLapsed(t *testing.T) {
	t.Parallel()
	for lapsed := range 2 {
		fakeclock.Run(t, func(t *testing.T) {
			w := newWorld(t, shortLives)
			d, good := w.restarted(), sparesOf(worldEpoch, wallet.UsualSpares-lapsed)
			d.edit(t, func(saved *wallet.Wallet) { saved.Spares = slices.Concat(good, sparesOf(0, lapsed)) })
			s := w.open(d, 0)
			w.dial(s)
			if _, err := s.Invite(w.context(), 1); err != nil {
				t.Fatal(err)
			}
			s.Close()
			saved, _ := wallet.Decode(d.saved)
			if !slices.EqualFunc(saved.Spares, good, func(a, b wallet.Spare) bool { return a.Seed == b.Seed }) {
				t.Errorf("with %d lapsed, it has %d spares, and not the %d good ones", lapsed, len(saved.Spares), len(good))
			}
		})
	}
}

// Bug 4051.
func TestAFriendIsNotGivenTheVoucherThatAMoveIsWaitingFor(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d, invited := w.blockedWith(nil), make(chan struct{})
		var solving atomic.Bool
		s := w.openConfig(connect.Config{Pace: func(context.Context) error { solving.Store(true); <-invited; return nil }}, d, 0)
		w.with(func() { w.vouched = nil })
		go s.Connect(w.context())
		w.eventually("the puzzle", solving.Load)
		time.AfterFunc(7*time.Second, func() { close(invited) })
		invitation, err := s.Invite(w.context(), 1)
		w.with(func() {
			if err != nil || invitation.Voucher.Key == w.vouched[0].Key {
				t.Errorf("the friend got the first voucher, or: %v", err)
			}
		})
		w.dial(s)
	})
}

func TestAFriendIsNotGivenADearerVoucherThanWasAskedFor(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		s := w.open(d, 0)
		w.dial(s)
		failDisk := func(err error) { d.Lock(); d.err = err; d.Unlock() }
		failDisk(context.Canceled)
		s.Invite(w.context(), 16) // This fails, and leaves its voucher as a spare.
		failDisk(nil)
		if i, err := s.Invite(w.context(), 1); err != nil || i.Voucher.Effort != puzzle.Cheap.Effort {
			t.Errorf("the friend got an effort of %d, or: %v", i.Voucher.Effort/puzzle.Cheap.Effort, err)
		}
	})
}
