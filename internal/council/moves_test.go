package council

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// readyToMove returns a council of four that can give homes, and the relay of its first client.
func readyToMove(t *testing.T) (*world, record.Key) {
	p := testParams()
	p.Lease = 20 * time.Minute // so that none ends during the test
	w := newWorld(t, 4, p)
	g := w.found(7, 40, clients(100))
	w.keepReporting(seedOf("portal", 0))
	w.home(w.members[0], w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
	return w, g.Relays[g.Homes[0]]
}

// leaving returns the first client's request to move.
func (w *world) leaving(l message.Leaving) *message.HomeRequest {
	spare, from := seedOf("spare", 0), new(seedOf("client", 0).Signer())
	q := w.homeRequest(spare, w.voucher(spare.Signer().Key()), from)
	q.SetLeaving(l)
	q.Sign(w.network.ID(), spare.Signer(), from)
	return q
}

// moves asks some members at once, and reports whether any gave a home.
func (w *world) moves(q *message.HomeRequest, members ...*testMember) (moved bool) {
	results := make(chan bool)
	for _, m := range members {
		go func() {
			reply, err := w.askOnce(m, q)
			results <- err == nil && reply.Status == message.OK
		}()
	}
	for range members {
		moved = <-results || moved
	}
	return moved
}

// The client's complaints were lost, so it has not heard of the relay that its home now has.
func TestAMoveTriesTheSuccessorFirst(t *testing.T) {
	for name, leaving := range map[string]func(relay record.Key) message.Leaving{
		"until it has tried it": func(r record.Key) message.Leaving {
			return message.Leaving{Tried: []message.ShortKey{message.Short(r)}}
		},
		"unless it is unusable": func(record.Key) message.Leaving { return message.Leaving{Insists: true} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w, relay := readyToMove(t)
				w.register(seedOf("portal", 0), relay)
				for _, m := range w.members[:4] {
					w.await("it is told of the relay", func() bool {
						reply, _ := w.askOnce(m, w.leaving(message.Leaving{Time: time.Now(), Tried: []message.ShortKey{{1}}}))
						return strings.Contains(reply.Reason, "has a new relay")
					})
				}
				w.await("the move", func() bool {
					l := leaving(relay)
					l.Time = time.Now()
					return w.moves(w.leaving(l), w.members[:4]...)
				})
			})
		})
	}
}

// The others may have heard a reason to put it off.
func TestOneMemberCannotSpendAMove(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, relay := readyToMove(t)
		move := func() *message.HomeRequest {
			return w.leaving(message.Leaving{Time: time.Now(), Tried: []message.ShortKey{message.Short(relay)}})
		}
		if q := move(); w.moves(q, w.members[0]) || w.members[0].ordered(q) {
			t.Fatal("one member was enough")
		}
		w.await("the move", func() bool { return w.moves(move(), w.members[:2]...) })
	})
}

// It was held up by a partition, or a gateway replays it.
func TestAMoveThatWasGivenUpIsNotSpent(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, _ := readyToMove(t)
		q := w.leaving(message.Leaving{Time: time.Now().Add(-45 * time.Second), Insists: true})
		if w.moves(q, w.members[:4]...) {
			t.Fatal("the voucher was spent")
		}
		w.expect(w.members[0], q, message.WrongEpoch)
	})
}

// The client's relay came back, so it gave the move up. That arrives 15 s late, and looks like one from a slow line.
func TestAMoveThatWasJustGivenUpIsNotSpent(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 323, "the voucher was spent")
	fakeclock.Run(t, func(t *testing.T) {
		w, relay := readyToMove(t)
		w.register(seedOf("portal", 0), relay)
		q := w.leaving(message.Leaving{Time: time.Now().Add(-15 * time.Second), Tried: []message.ShortKey{message.Short(relay)}})
		for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
			if w.moves(q, w.members[:4]...) {
				t.Fatal("the voucher was spent")
			}
		}
	})
}

func TestASweepKeepsAPortalsWord(t *testing.T) {
	for _, word := range []relayInfo{{undecided: time.Now()}, {turnedAway: time.Now()}} {
		var c relayCache
		c.update(record.Key{}, func(r *relayInfo) { *r = word })
		c.expire(time.Now(), time.Minute)
		if got := c.get(record.Key{}); got.undecided != word.undecided || got.turnedAway != word.turnedAway {
			t.Error("it is forgotten")
		}
	}
}

// The members have restarted, and so have no copy of the relay's registration. Or it is hostile, and has none.
func TestAMoveWaitsForASuccessorWhoseCopyIsLost(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, _ := readyToMove(t)
		moves := func() bool { return w.moves(w.leaving(message.Leaving{Time: time.Now()}), w.members[:4]...) }
		began := time.Now()
		for !moves() && time.Since(began) < maxPutOff {
			time.Sleep(time.Second)
		}
		// On a busy machine the portal can seem silent, and its relays may then be left.
		if took := time.Since(began); took < 3*time.Second {
			t.Fatalf("the voucher was spent after %v", took)
		}
		w.await("the move", moves)
	})
}

func TestAnInvitedMoveThatWasGivenUpIsNotSpent(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, _ := readyToMove(t)
		move := func(age time.Duration) *message.HomeRequest {
			identity, given := seedOf("spare", 0), new(seedOf("given", 0).Signer())
			q := w.homeRequest(identity, w.voucher(given.Key()), given)
			q.SetLeaving(message.Leaving{Time: time.Now().Add(-age)})
			q.Sign(w.network.ID(), identity.Signer(), given)
			return q
		}
		if w.moves(move(45*time.Second), w.members[:4]...) {
			t.Fatal("the voucher was spent")
		}
		w.expect(w.members[0], move(45*time.Second), message.WrongEpoch)
		w.await("the move", func() bool { return w.moves(move(0), w.members[:4]...) })
	})
}

// The client's relay has just been reported dead. A move that is paid with a spare would wait.
func TestAnInvitedMoveIsPutOffToo(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, relay := readyToMove(t)
		w.report(w.members[0], seedOf("portal", 0), control.Event{Change: control.Gone, Relay: relay, Asked: true})
		identity, given := seedOf("spare", 0), seedOf("given", 0).Signer()
		move := func(insists bool) *message.HomeRequest {
			q := w.homeRequest(identity, w.voucher(given.Key()), nil)
			q.SetLeaving(message.Leaving{Time: time.Now(), Insists: insists})
			q.SetGift(w.network.ID(), given, identity.Signer().Key())
			q.Sign(w.network.ID(), identity.Signer(), new(seedOf("client", 0).Signer()))
			return q
		}
		w.await("an answer", func() bool {
			if w.moves(move(false), w.members[:4]...) {
				t.Fatal("the invitation was spent")
			}
			reply, _ := w.askOnce(w.members[0], move(false))
			return strings.Contains(reply.Reason, "has a new relay") || strings.Contains(reply.Reason, "in trouble")
		})
		w.await("the move", func() bool { return w.moves(move(true), w.members[:4]...) })
	})
}

// Every portal's disk is full, so the relay that the client has not tried cannot register. Its move insists.
func TestNoMoveIsSpentWhileNoPortalSaves(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		p := testParams()
		p.Lease = 20 * time.Minute // so that none ends during the test
		w := newWorld(t, 1, p)
		w.unwatched = true
		w.found(7, 40, clients(100))
		m, checkpoints := w.members[0], map[uint16][]byte{}
		stop := w.playPortal(checkpoints, m)
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
		w.keepReporting(seedOf("portal", 0))
		move := func() *message.HomeRequest { return w.leaving(message.Leaving{Time: time.Now(), Insists: true}) }
		isKept := func(when string) {
			if q := move(); w.moves(q, m) || m.ordered(q) {
				t.Fatal("the voucher was spent", when)
			}
		}
		stop()
		time.Sleep(returnWait + time.Second)
		isKept("while no portal saved")

		defer w.playPortal(checkpoints, m)()
		w.home(m, w.homeRequest(seedOf("newcomer", 1), w.voucher(keyOf("newcomer", 1)), nil))
		mended := time.Now()
		isKept("before the client could hear of its successor")

		time.Sleep(time.Until(mended.Add(resumeWait))) // This one is hostile, and never registers.
		w.await("the move", func() bool { return w.moves(move(), m) })
	})
}

// A portal that is back from an old disk says that it has yet to decide on a relay which it has already reported gone.
func TestARelayThatIsAlreadyGonePutsOffNoMove(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, spare, relay := w.members[0], seedOf("portal", 0), seedOf("spare", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so the council is able to give homes
		move := w.homeRequest(spare, w.voucher(spare.Signer().Key()), new(seedOf("client", 0).Signer()))
		w.report(m, portal, control.Event{Change: control.Gone, Relay: relay, Asked: true})
		for began := time.Now(); time.Since(began) < undecidedLife/3; time.Sleep(100 * time.Millisecond) {
			w.get(m, w.signed(portal, &control.Report{Undecided: []record.Key{relay}}), nil)
			if reply, err := w.askOnce(m, move); err == nil && reply.Status == message.OK {
				return
			}
		}
		t.Error("the move was put off for a decision that had been made")
	})
}

// An offer that is made to one member alone is never spent, so it can be made again and again.
func TestRepeatedOffersCrowdOutNoConsent(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		s := must(state.New(*newWorld(t, 4, testParams()).network.Roster()))
		m := &member{consents: make(outbox[record.Key], outboxSize)}
		want := clients(state.MaxSightings + 10)
		for range outboxSize - len(want) {
			m.consents.add(want[0])
		}
		for _, voucher := range want {
			m.consents.add(voucher)
		}
		for part := range slices.Chunk(want, state.MaxSightings) {
			if got := m.takeConsents(s, 1); !slices.Equal(got, part) {
				t.Fatalf("a report has %d consents, which are not the next %d that differ", len(got), len(part))
			}
		}
	})
}
