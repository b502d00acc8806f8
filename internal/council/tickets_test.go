package council

import (
	"cmp"
	"context"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// ticketRequest returns a founding client's, for its spare.
func (w *world) ticketRequest(client int) *ticket.Request {
	from, spare := seedOf("client", client).Signer(), seedOf("spare", client).Signer()
	arming := message.NewArming(w.network.ID(), spare, *w.voucher(spare.Key()), from.Key(), time.Now())
	return ticket.NewRequest(w.network.ID(), arming, replyBox.Key(), from, spare)
}

func (w *world) ticketFrom(m *testMember, client int) ticket.Held {
	w.t.Helper()
	reply := w.ask(m, w.ticketRequest(client))
	held, err := ticket.Unseal(w.network.ID(), replyBox, m.Key, reply.Body)
	if err != nil {
		w.t.Fatalf("member %d gave no ticket: %+v", m.ID, reply)
	}
	return held
}

func (w *world) shortMove(client int, m message.Move) *message.ShortMove {
	m.Time = cmp.Or(m.Time, time.Now())
	return message.NewShortMove(w.network.ID(), seedOf("client", client).Signer(), keyOf("spare", client), m, nil)
}

// askUnder asks under a ticket, until the member gives something other than a hint.
func (w *world) askUnder(m *testMember, held ticket.Held, q message.Request) (reply message.Reply) {
	w.t.Helper()
	w.await("a request under a ticket is answered", func() bool {
		var b message.Batch
		key := ticket.Seal(&b, q, ticket.Set{held})[0]
		sealed, err := w.client.Call(w.t.Context(), m.Addr, b.SealedRequest(0))
		if err == nil {
			reply, err = key.Open(sealed)
		}
		return err == nil && reply.Status != message.Retry
	})
	return reply
}

// homeUnder returns a member's verified answer to a short move.
func (w *world) homeUnder(m *testMember, held ticket.Held, q *message.ShortMove) record.Home {
	w.t.Helper()
	var d message.Decision
	if err := w.askUnder(m, held, q).Decode(&d); err != nil || d.Result != message.HasHome {
		w.t.Fatalf("member %d gave no home: %v, result %d", m.ID, err, d.Result)
	}
	if !d.Sharing.Verify(d.Home.Name().Statement(w.network.ID()), bls.Partial{Member: m.ID, Value: bls.Signature(d.Part)}) {
		w.t.Errorf("member %d did not give its part of the home's key", m.ID)
	}
	return d.Home
}

func TestAShortMoveBuysOneHomeHoweverItIsAskedFor(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, relay := readyToMove(t, 4)
		var tickets ticket.Set
		for _, m := range w.members[:4] {
			tickets = append(tickets, w.ticketFrom(m, 0))
		}
		w.members[3].wipe()
		q := w.shortMove(0, message.Move{Relay: relay})
		home := w.homeUnder(w.members[0], tickets[0], q)
		w.start(w.members[3])
		for i, m := range w.members[:4] {
			if w.homeUnder(m, tickets[i], q) != home || w.home(m, w.move(0, message.Move{Relay: relay})) != home {
				t.Errorf("member %d gave another home", m.ID)
			}
		}
	})
}

func TestAHomesLastAnswerIsGivenAgainOnlyForAMoveThatIsSaved(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, _ := readyToMove(t, 4)
		m := w.members[0]
		var tickets ticket.Set
		var moves []*message.ShortMove
		for client := range 2 {
			var s message.Standing
			w.get(m, w.question(client, record.Key{}), &s)
			tickets, moves = append(tickets, w.ticketFrom(m, client)), append(moves, w.shortMove(client, message.Move{Relay: s.Relay}))
		}
		isToldAtOnce := func(client int) bool {
			var b message.Batch
			key := ticket.Seal(&b, moves[client], tickets[client:client+1])[0]
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			sealed, _ := w.client.Call(ctx, m.Addr, b.SealedRequest(0))
			reply, err := key.Open(sealed)
			return err == nil && reply.Status == message.OK
		}
		home, q := w.homeUnder(m, tickets[0], moves[0]), &message.Question{Time: time.Now()}
		q.Sign(w.network.ID(), seedOf("spare", 0).Signer())
		var s message.Standing
		w.get(m, q, &s)
		w.register(seedOf("portal", 0), s.Relay)
		w.homeUnder(m, tickets[0], moves[0])

		w.refusing.Store(true)
		if first, again, housemate := isToldAtOnce(1), isToldAtOnce(1), isToldAtOnce(0); first || again || !housemate {
			t.Errorf("before the save it is told: %v, and when it asks again: %v. A housemate whose move is saved is told: %v", first, again, housemate)
		}
		w.refusing.Store(false)
		if w.homeUnder(m, tickets[1], moves[1]) != home {
			t.Error("the two are no housemates")
		}
	})
}

// Client 1 is a hostile member's, which sees client 0's requests and has a ticket of its own.
func TestATicketGivesNothingOfAnotherPersons(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, relay := readyToMove(t, 1)
		m, thief := w.members[0], seedOf("client", 1)
		forwarded := w.ask(m, w.ticketRequest(0))
		if _, err := ticket.Unseal(w.network.ID(), thief.Box(), m.Key, forwarded.Body); err == nil || forwarded.Status != message.OK {
			t.Errorf("a forwarded request got %+v, which opens with %v", forwarded, err)
		}
		diverted := w.ticketRequest(0)
		diverted.ReplyKey = thief.Box().Key()
		w.expect(m, diverted, message.Refused)

		own, seen := w.ticketFrom(m, 1), w.shortMove(0, message.Move{Relay: relay})
		steal := func() {
			for _, q := range []*message.ShortMove{seen, message.NewShortMove(w.network.ID(), thief.Signer(), keyOf("spare", 0), seen.Move(relay), nil)} {
				if reply := w.askUnder(m, own, q); reply.Status != message.Refused {
					t.Errorf("got %+v", reply)
				}
			}
		}
		steal()
		if w.standing(m, "it answers", prospectIs(message.Seated)).Left {
			t.Error("the thief moved the client")
		}
		w.homeUnder(m, w.ticketFrom(m, 0), seen)
		steal()
	})
}

// Whoever has a key can sign for its negative, which shares its row in the ledger. So client 1 can get a ticket for a spare that will have no home.
func TestAMoverWhoseTicketHasNoHomeSpoilsNobodyElsesAnswer(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, _ := readyToMove(t, 1)
		m, negative := w.members[0], keyOf("spare", 1)
		negative[len(negative)-1] ^= 0x80
		var tickets ticket.Set
		for client := range 20 {
			tickets = append(tickets, w.ticketFrom(m, client))
		}
		tickets[1] = ticket.NewIssuer(w.network.ID(), m.seed).Issue(keyOf("client", 1), negative)
		var wg sync.WaitGroup
		for client := range tickets {
			wg.Go(func() {
				var s message.Standing
				w.get(m, w.question(client, record.Key{}), &s)
				var b message.Batch
				key := ticket.Seal(&b, w.shortMove(client, message.Move{Relay: s.Relay}), tickets[client:client+1])[0]
				sealed, _ := w.client.Call(t.Context(), m.Addr, b.SealedRequest(0))
				reply, err := key.Open(sealed)
				if err != nil || (reply.Status == message.OK) == (client == 1) {
					t.Errorf("client %d got %+v, %v", client, reply, err)
				}
			})
		}
		wg.Wait()
	})
}

func TestAShortMoveIsCheckedAsAnyOtherAndItsRefusalCostsNoVoucher(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, relay := readyToMove(t, 1)
		m := w.members[0]
		unarmed := ticket.NewIssuer(w.network.ID(), m.seed).Issue(keyOf("client", 0), keyOf("spare", 0))
		if reply := w.askUnder(m, unarmed, w.shortMove(0, message.Move{Relay: relay})); reply.Status != message.Refused || reply.IsWorthless() {
			t.Errorf("unarmed: got %+v", reply)
		}
		held := w.ticketFrom(m, 0)
		if reply := w.askUnder(m, held, w.shortMove(0, message.Move{Time: time.Now().Add(-timing.MoveLife - time.Second), Relay: relay})); reply.Status != message.WrongEpoch {
			t.Errorf("stale: got %+v", reply)
		}
		var d message.Decision
		if err := w.askUnder(m, held, w.shortMove(0, message.Move{Relay: keyOf("predecessor", 0)})).Decode(&d); d.Result != message.Stay {
			t.Errorf("from another relay: got %d, %v", d.Result, err)
		}
		forged := w.shortMove(0, message.Move{Relay: relay})
		forged.Signature[0]++
		if reply := w.askUnder(m, held, forged); reply.Status != message.Refused || reply.IsWorthless() {
			t.Errorf("forged: got %+v", reply)
		}
		if reply := w.askUnder(m, held, (&message.Question{Time: time.Now().Add(-time.Hour)}).Unsigned()); reply.Status != message.WrongEpoch {
			t.Errorf("an old question: got %+v", reply)
		}
		w.home(m, w.move(0, message.Move{Relay: relay}))
	})
}

func TestAHeldQuestionIsAnsweredAtItsNewsOrItsTime(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, relay := readyToMove(t, 4)
		m, portal := w.members[0], seedOf("portal", 0)
		held, known := w.ticketFrom(m, 0), new(w.standing(m, "it is seated", prospectIs(message.Seated))).Summary()
		// hold asks under a ticket and with a signature, while something happens.
		hold := func(what string, need time.Time, meanwhile func(), wanted func(message.Standing) bool) {
			q := &message.Question{Time: time.Now(), Have: relay, Need: need, Hold: &message.Hold{For: 4 * time.Second, Known: known, Serving: true}}
			q.Sign(w.network.ID(), seedOf("client", 0).Signer())
			var wg sync.WaitGroup
			var answered [2]time.Time
			for i, ask := range []func() message.Reply{func() message.Reply { return w.askUnder(m, held, q.Unsigned()) }, func() message.Reply { return w.ask(m, q) }} {
				wg.Go(func() {
					var s message.Standing
					if err := ask().Decode(&s); err != nil || !wanted(s) {
						t.Errorf("%s: got %+v, %v", what, s, err)
					}
					answered[i] = time.Now()
				})
			}
			meanwhile()
			due := time.Now()
			wg.Wait()
			for _, at := range answered {
				if at.Sub(due).Abs() > 100*time.Millisecond {
					t.Errorf("%s: it was answered %v after that", what, at.Sub(due))
				}
			}
		}
		say := func() {
			claim := fact.Claim{Relay: relay, State: fact.Serving, Said: time.Now(), Heard: time.Now()}
			w.get(m, w.signed(portal, &control.Report{Facts: []fact.Signed{claim.Sign(w.network.ID(), portal.Signer())}}), nil)
		}
		hold("its time ends", time.Time{}, func() { say(); time.Sleep(4 * time.Second) }, func(s message.Standing) bool { return s.Fact != nil })
		need := time.Now().Add(2 * time.Second)
		hold("the fact comes", need, func() {
			time.Sleep(time.Second)
			say()
			time.Sleep(1500 * time.Millisecond)
			say()
		}, func(s message.Standing) bool { return s.Fact.Claim.Heard.After(need) })

		w.report(m, portal, control.Event{Change: control.Gone, Relay: relay})
		next := w.standing(m, "there is a successor", prospectIs(message.Seated)).Relay
		var s message.Standing
		hold("the successor registers", time.Time{}, func() {
			time.Sleep(time.Second)
			w.register(portal, next)
		}, func(got message.Standing) bool { return got.Relay == next && len(got.Record) > 0 })
		if w.askUnder(m, held, w.question(0, next).Unsigned()).Decode(&s); len(s.Record) > 0 || s.Relay != next {
			t.Errorf("a client that has the successor got %+v", s)
		}
	})
}

// Bug 4004: a restore has only what the witnesses have saved.
func TestNoTicketIsGivenUntilTheWitnessesHaveItsArming(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, _ := readyToMove(t, 1)
		m, saving := w.members[0], w.vault.Load()
		w.ticketFrom(m, 0)
		w.takeNoDeposits()
		if reply, answered := w.answersWithin(20*time.Second, m, w.ticketRequest(1)); answered {
			t.Errorf("it is answered, with status %v", reply.Status)
		}
		w.vault.Store(saving)
		w.ticketFrom(m, 1)
	})
}
