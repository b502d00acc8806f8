package connect_test

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// blockedWithOldSpares returns the disk of a client whose relay is blocked, and
// whose spares are of the last epoch. This world's council refuses them.
func (w *world) blockedWithOldSpares() *disk {
	d := w.restarted()
	d.edit(w.t, func(saved *wallet.Wallet) {
		saved.Spares = nil
		for range ladder.Spares {
			seed := record.NewSeed()
			voucher := record.Voucher{Key: seed.Signer().Key(), Epoch: worldEpoch - 1}
			saved.Spares = append(saved.Spares, wallet.Spare{Seed: seed, Voucher: voucher})
		}
	})
	w.with(func() { w.blocked[w.relays[1][0].Contact.Addr.String()] = true })
	return d
}

func TestVoidSparesAreNotTried(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		signing   uint16 // members that declare a restore
		wantTried int
	}{
		"the council says so": {3, 0},
		"one member says so":  {1, ladder.Spares},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t)
				d, tried := w.blockedWithOldSpares(), map[record.Key]bool{}
				w.with(func() {
					next := *w.council.Roster()
					next.Version, next.Era = 1, 1
					next.Signatures = w.council.Votes(next.Statement(w.council.ID()))[:c.signing]
					if w.council.Extend(next) != nil {
						w.rumoured = []record.Roster{next}
					}
					w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
						var q message.HomeRequest
						isRedemption := req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher != nil
						if isRedemption && q.Voucher.Epoch < worldEpoch {
							tried[q.Identity] = true
						}
						return reply
					}
				})
				w.dial(w.open(d, 0))
				w.wantHomes(2)
				w.with(func() {
					if len(tried) != c.wantTried {
						t.Errorf("%d old spares were tried, want %d", len(tried), c.wantTried)
					}
				})
			})
		})
	}
}

func TestASuccessorThatComesDuringAPuzzleCostsNoVoucher(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		d.edit(t, func(saved *wallet.Wallet) { saved.Spares = nil })
		w.with(func() {
			w.blocked[w.relays[1][0].Contact.Addr.String()] = true
			// The relay dies after the decision, so only another check brings a successor.
			w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				if req.Kind != message.KindVouch {
					return reply
				}
				w.relays[1][0].dead = true
				return message.Later(time.Second, "")
			}
		})
		w.dial(w.open(d, 0))
		w.wantHomes(1)
	})
}

// The relay comes back just as the client offers a voucher, and no answer to that arrives.
func TestAClientLearnsThatItsVoucherWasSpent(t *testing.T) {
	t.Parallel()
	for name, spent := range map[string]bool{"it was spent": true, "it was not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t)
				d := w.restarted()
				invitation, err := w.open(new(disk), 0).Invite(w.context(), 1)
				if err != nil {
					t.Fatal(err)
				}
				offer := wallet.Spare{Seed: invitation.Seed, Voucher: invitation.Voucher}
				var old wallet.Identity
				d.edit(t, func(saved *wallet.Wallet) { old, saved.Spares = *saved.Identity, []wallet.Spare{offer} })
				var asked bool
				w.with(func() {
					addr := w.relays[1][0].Contact.Addr.String()
					w.blocked[addr] = true
					w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
						var q message.HomeRequest
						if req.Kind != message.KindHome || req.Decode(&q) != nil || q.Identity != offer.Voucher.Key {
							return reply
						}
						if q.Voucher == nil {
							asked = true
							return reply
						}
						if w.blocked[addr] = false; !spent {
							delete(w.homes, q.Identity)
						}
						return message.NoHomeYet(time.Minute)
					}
				})
				conn := w.dial(w.open(d, 0))
				want := old.Seed
				if spent {
					want = offer.Seed
				}
				for end := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
					w.echo(conn)
					raw, _ := d.Load()
					saved, _ := wallet.Decode(raw)
					var done bool
					w.with(func() { done = asked })
					if done && saved.Identity.Seed == want && len(saved.Relays) > 0 && saved.Took(offer.Voucher.Key) != spent {
						return
					}
					if time.Now().After(end) {
						t.Fatalf("it has home %d, %d relays and %d spares; asked: %v", saved.Identity.Home.ID, len(saved.Relays), len(saved.Spares), done)
					}
				}
			})
		})
	}
}

// An offer was spent just before the app was closed, and the wallet has no note of it. None of format 1 has.
func TestAnOfferThatWasNeverNotedGivesItsHome(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d, inviter := w.restarted(), w.open(new(disk), 0)
		var spares []wallet.Spare
		for range ladder.Spares {
			invitation, err := inviter.Invite(w.context(), 1)
			if err != nil {
				t.Fatal(err)
			}
			spares = append(spares, wallet.Spare{Seed: invitation.Seed, Voucher: invitation.Voucher})
		}
		d.edit(t, func(saved *wallet.Wallet) { saved.Spares = spares })
		for _, spent := range spares {
			w.with(func() {
				w.blocked[w.relays[1][0].Contact.Addr.String()], w.homes[spent.Voucher.Key] = true, 3
				w.seat(3)
				w.member = amending(func(s *message.Standing) { s.Left = true })
			})
			w.dial(w.open(&disk{saved: d.saved}, 0))
			w.wantHomes(3)
			w.with(func() { delete(w.homes, spent.Voucher.Key) })
		}
	})
}

// A move was made just before a crash, and at first the check-ins that would find it get no answer.
func TestAFailedCheckInCostsNoSecondVoucher(t *testing.T) {
	t.Parallel()
	for name, noted := range map[string]bool{"the offer was not noted": false, "a costlier spare is now preferred": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t)
				d, inviter := w.restarted(), w.open(new(disk), 0)
				var spares []wallet.Spare
				for _, effort := range []int{ladder.Effort(ladder.Movers + 1), 1} {
					invitation, err := inviter.Invite(w.context(), effort)
					if err != nil {
						t.Fatal(err)
					}
					spares = append(spares, wallet.Spare{Seed: invitation.Seed, Voucher: invitation.Voucher})
				}
				spent, other := spares[0].Voucher.Key, spares[1].Voucher.Key
				if noted {
					spent, other = other, spent
				}
				d.edit(t, func(saved *wallet.Wallet) {
					if saved.Spares = spares; noted {
						saved.Offered = spent
						saved.Climb.PutOff(worldEpoch, 1)
					}
				})
				answers, left := time.Now().Add(20*time.Second), amending(func(s *message.Standing) { s.Left = !noted })
				w.with(func() {
					w.blocked[w.relays[1][0].Contact.Addr.String()], w.homes[spent] = true, 3
					w.seat(3)
					w.member = func(id uint16, req *message.RawRequest, reply message.Reply) message.Reply {
						var q message.HomeRequest
						if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher == nil && q.Identity == spent && time.Now().Before(answers) {
							return message.Later(time.Second, "")
						}
						return left(id, req, reply)
					}
				})
				w.dial(w.open(d, 0))
				w.with(func() {
					if w.homes[other] != 0 {
						t.Error("it paid a second voucher")
					}
				})
			})
		})
	}
}

// A move was sent just before a restart, and a gateway may still pass it on. The client now prefers a costlier spare.
func TestNoOtherVoucherIsSpentWhileAMoveCanStillBeMade(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 5680, "it paid with another voucher")
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d, inviter := w.restarted(), w.open(new(disk), 0)
		var spares []wallet.Spare
		for _, effort := range []int{1, ladder.Effort(ladder.FirstCostly)} {
			invitation, err := inviter.Invite(w.context(), effort)
			if err != nil {
				t.Fatal(err)
			}
			spares = append(spares, wallet.Spare{Seed: invitation.Seed, Voucher: invitation.Voucher})
		}
		d.edit(t, func(saved *wallet.Wallet) {
			saved.Spares, saved.Offered = spares, spares[0].Voucher.Key
			saved.Climb.PutOff(worldEpoch, 1)
		})
		w.with(func() { w.blocked[w.relays[1][0].Contact.Addr.String()] = true })
		sent := time.Now()
		w.dial(w.open(d, 0))
		w.with(func() {
			if w.homes[spares[1].Voucher.Key] != 0 && time.Since(sent) < timing.MoveLife {
				t.Errorf("it paid with another voucher %v after the first was sent", time.Since(sent))
			}
		})
	})
}
