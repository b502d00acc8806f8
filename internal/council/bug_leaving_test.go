package council

import (
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// readyToMove returns a council of four that can give homes, and the relay of its first client.
func readyToMove(t *testing.T) (*world, record.Key) {
	t.Parallel()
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
func TestBugAMoveLeavesASuccessorUntried(t *testing.T) {
	for name, leaving := range map[string]func(relay record.Key) message.Leaving{
		"until it has tried it": func(r record.Key) message.Leaving {
			return message.Leaving{Tried: []message.ShortKey{message.Short(r)}}
		},
		"unless it is unusable": func(record.Key) message.Leaving { return message.Leaving{Insists: true} },
	} {
		t.Run(name, func(t *testing.T) {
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
	}
}

// The others may have heard a reason to put it off.
func TestBugOneMemberSpendsAMove(t *testing.T) {
	w, relay := readyToMove(t)
	move := func() *message.HomeRequest {
		return w.leaving(message.Leaving{Time: time.Now(), Tried: []message.ShortKey{message.Short(relay)}})
	}
	if q := move(); w.moves(q, w.members[0]) || w.members[0].ordered(q) {
		t.Fatal("one member was enough")
	}
	w.await("the move", func() bool { return w.moves(move(), w.members[:2]...) })
}

// It was held up by a partition, or a gateway replays it.
func TestBugAMoveThatWasGivenUpIsSpent(t *testing.T) {
	w, _ := readyToMove(t)
	q := w.leaving(message.Leaving{Time: time.Now().Add(-45 * time.Second), Insists: true})
	if w.moves(q, w.members[:4]...) {
		t.Fatal("the voucher was spent")
	}
	w.expect(w.members[0], q, message.WrongEpoch)
}

// The client's relay came back, so it gave the move up. That arrives 15 s late, and looks like one from a slow line.
func TestBugAMoveThatWasJustGivenUpIsSpent(t *testing.T) {
	knownbug.Open(t, 323)
	w, relay := readyToMove(t)
	w.register(seedOf("portal", 0), relay)
	q := w.leaving(message.Leaving{Time: time.Now().Add(-15 * time.Second), Tried: []message.ShortKey{message.Short(relay)}})
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if w.moves(q, w.members[:4]...) {
			t.Fatal("the voucher was spent")
		}
	}
}

func TestBugASweepForgetsAPortalsWord(t *testing.T) {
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
func TestBugAMoveLeavesASuccessorWhoseCopyIsLost(t *testing.T) {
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
}

func TestBugAnInvitedMoveThatWasGivenUpIsSpent(t *testing.T) {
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
}

// The client's relay has just been reported dead. A move that is paid with a spare would wait.
func TestBugAnInvitedMoveIsNotPutOff(t *testing.T) {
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
}
