package council

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// offerAt returns a founding client's complaint of a relay, with a voucher.
func (w *world) offerAt(client int, relay record.Key, failed time.Time) *message.HomeRequest {
	spare := seedOf("spare", client)
	q := w.homeRequest(spare, w.voucher(spare.Signer().Key()), nil)
	q.Complaint = &message.Complaint{Time: failed, Tried: []record.Key{relay}}
	q.Sign(w.network.ID(), spare.Signer(), new(seedOf("client", client).Signer()))
	return q
}

// responsive is a portal's word on one relay. It stands in for all that it would send in a while.
func responsive(relay record.Key, since time.Time, while time.Duration) *control.Report {
	return &control.Report{Responsive: []control.ResponsiveRelay{{Relay: relay, Since: since, Heard: time.Now().Add(while)}}}
}

func TestAVoucherIsSpentOnlyIfTheRelayWasResponsiveWhenTheClientFailed(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, relay := w.members[0], seedOf("portal", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so the council is able to give homes
		expect := func(what string, q *message.HomeRequest, want message.CheckResult) {
			var d message.Decision
			if w.get(m, q, &d); d.Result != want {
				t.Errorf("%s: got result %d, want %d", what, d.Result, want)
			}
		}

		w.get(m, w.signed(portal, responsive(relay, time.Now().Add(time.Minute), 20*time.Second)), nil)
		expect("the client's clock is ahead", w.offerAt(0, relay, time.Now().Add(90*time.Second)), message.Alive)

		// The relay was away while the client dialled it. The complaint is late, or a gateway replays it.
		back := time.Now().Add(-5 * time.Second)
		w.get(m, w.signed(portal, responsive(relay, back, time.Minute)), nil)
		for range 2 {
			expect("the relay has come back since", w.offerAt(0, relay, back.Add(-10*time.Millisecond)), message.Alive)
		}
		expect("there is no offer", w.complaint(0, relay), message.Blocked)
		hasty := w.complaint(0, relay)
		hasty.Complaint.Hasty = true
		hasty.Sign(w.network.ID(), seedOf("client", 0).Signer(), nil)
		expect("it is hasty, and nobody has left", hasty, message.Alive)
		expect("the relay was responsive", w.offerAt(0, relay, back.Add(10*time.Millisecond)), message.HasHome)
		expect("it is hasty, and someone has left", hasty, message.Alive)
	})
}

// A client dials again as soon as its first complaint is answered. If that were before the portal's next
// handshake, one short outage of the port could fail both rounds of dials, and be seen by nobody else.
func TestAFirstComplaintIsAnsweredOnlyAfterAHandshake(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, relay := w.members[0], seedOf("portal", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		since := time.Now().Add(-time.Minute)
		word := responsive(relay, since, time.Minute)
		word.Responsive[0].PortAge = time.Minute + time.Second
		w.get(m, w.signed(portal, word), nil)
		first := w.complaint(0, relay)
		first.Complaint.Hasty = true
		first.Sign(w.network.ID(), seedOf("client", 0).Signer(), nil)
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so the member is ready
		if reply, _ := w.askOnce(m, first); reply.Status == message.OK {
			t.Fatal("the complaint was answered")
		}
		word = responsive(relay, since, 2*time.Minute)
		word.Responsive[0].PortAge = time.Minute
		w.get(m, w.signed(portal, word), nil)
		var d message.Decision
		if w.get(m, first, &d); d.Result != message.Alive {
			t.Errorf("after a new handshake the result is %d", d.Result)
		}
	})
}

func TestAnOfferIsSpentOnceTwoOfFourMembersFindABlock(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		g := w.found(7, 40, clients(100))
		portal, relay := seedOf("portal", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		w.home(w.members[0], w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so the council is able to give homes
		offer := w.offerAt(0, relay, time.Now())
		findsABlock := func(m *testMember) (moved bool) {
			var d message.Decision
			w.get(m, w.signed(portal, responsive(relay, time.Now().Add(-time.Hour), time.Minute)), nil)
			reply, err := w.askOnce(m, offer)
			return err == nil && reply.Decode(&d) == nil && d.Result == message.HasHome
		}
		if findsABlock(w.members[0]) || w.members[0].ordered(offer) {
			t.Fatal("one member was enough")
		}
		w.await("the move", func() bool { return findsABlock(w.members[1]) || findsABlock(w.members[0]) })
	})
}

// The relay was responsive until a moment ago, and may have died since.
func TestAnOldWordSettlesNoComplaint(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, relay := w.members[0], seedOf("portal", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		w.get(m, w.signed(portal, responsive(relay, time.Now().Add(-time.Minute), -2*freshness)), nil)
		if reply, _ := w.askOnce(m, w.offerAt(0, relay, time.Now())); reply.Status == message.OK {
			t.Error("the complaint was settled")
		}
	})
}

// The relay answers its pings, but its port may have been shut since the portal's last handshake there.
func TestAnOldHandshakeCostsNoVoucher(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, relay := w.members[0], seedOf("portal", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so the council is able to give homes
		since := time.Now().Add(-time.Minute)
		word := responsive(relay, since, time.Minute)
		word.Responsive[0].PortAge = time.Minute + time.Second
		w.get(m, w.signed(portal, word), nil)
		offer := w.offerAt(0, relay, time.Now())
		if reply, _ := w.askOnce(m, offer); reply.Status == message.OK || m.ordered(offer) {
			t.Fatal("the complaint was settled")
		}
		word = responsive(relay, since, 2*time.Minute)
		word.Responsive[0].PortAge = time.Minute
		w.get(m, w.signed(portal, word), nil)
		var d message.Decision
		if w.get(m, offer, &d); d.Result != message.HasHome {
			t.Errorf("after a new handshake the result is %d", d.Result)
		}
	})
}

// Only the complainant's signature is checked at first. That must not earn it the home of another identity.
func TestAComplaintCannotFetchAnothersHome(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		q := w.complaint(0, g.Relays[g.Homes[0]])
		thief := seedOf("client", 0).Signer()
		q.Identity, q.From, q.ReplyKey = keyOf("client", 99), new(thief.Key()), replyBox.Key()
		body := wire.Marshal(q)
		body = body[:len(body)-1-len(q.Signature)]
		q.FromSignature = new(thief.Sign(record.Statement(w.network.ID(), "home request", wire.Func(func(c *wire.Codec) { c.Fixed(body) }))))
		if err := q.VerifyComplainant(w.network.ID()); err != nil {
			t.Fatal("the test's own signature is wrong")
		}
		w.expect(w.members[0], q, message.Refused)
	})
}

// The relay may only be restarting, and so may the whole reserve.
func TestAHomeIsNotVacantTheMomentItsRelayGoes(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, relay := w.members[0], seedOf("portal", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		var reserve []control.Event
		for i := range 40 {
			if key := keyOf("relay", i); !slices.Contains(slices.Collect(maps.Values(g.Relays)), key) {
				reserve = append(reserve, control.Event{Change: control.Gone, Relay: key})
			}
		}
		w.report(m, portal, reserve...)
		began := time.Now()
		w.report(m, portal, control.Event{Change: control.Gone, Relay: relay, Asked: true})
		var d message.Decision
		w.get(m, w.offerAt(0, relay, began), &d)
		if d.Result != message.HasHome && d.Result != message.Vacant || time.Since(began) < restartWait {
			t.Errorf("result %d after %v", d.Result, time.Since(began))
		}
	})
}

// A voucher that was given away is no identity, and can never be spent. If it could be
// offered again and again, one puzzle would buy any number of entries in the ledger.
func TestAnOfferThatWasGivenAwayStaysOutOfTheLedger(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, relay := w.members[0], seedOf("portal", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		spare := seedOf("spare", 0).Signer()
		invited := w.homeRequest(seedOf("friend", 0), w.voucher(spare.Key()), &spare)
		if w.home(m, invited); !m.ordered(invited) {
			t.Fatal("the test cannot see the ledger")
		}
		w.get(m, w.signed(portal, responsive(relay, time.Now().Add(-time.Minute), time.Minute)), nil)
		var d message.Decision
		offer := w.offerAt(0, relay, time.Now())
		if w.get(m, offer, &d); d.Result != message.Blocked || m.ordered(offer) {
			t.Errorf("the result was %d, and ordered is %v", d.Result, m.ordered(offer))
		}
	})
}

func TestAnOverloadedPortalsWaitCostsNoVoucher(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, relay := w.members[0], seedOf("portal", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		w.get(m, w.signed(portal, responsive(relay, time.Now().Add(-time.Minute), time.Minute)), nil)
		result := func(by record.Seed, q *message.HomeRequest) message.CheckResult {
			var d message.Decision
			w.get(m, w.signed(by, &control.Report{TurnedAway: []record.Key{relay}}), nil)
			w.get(m, q, &d)
			return d.Result
		}
		if got := result(seedOf("portal", 1), w.complaint(0, relay)); got != message.Blocked {
			t.Errorf("on another portal's word, the result is %d", got)
		}
		if got := result(portal, w.offerAt(0, relay, time.Now())); got != message.Stalled {
			t.Errorf("on its own portal's word, the result is %d", got)
		}
	})
}

// The client's complaints were lost, so at its deadline it asks for a move.
func TestAMoveFromAnOverloadedPortalCostsNoVoucher(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, spare := w.members[0], seedOf("portal", 0), seedOf("spare", 0)
		w.keepReporting(portal)
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so the council is able to give homes
		move := w.homeRequest(spare, w.voucher(spare.Signer().Key()), new(seedOf("client", 0).Signer()))
		reported := time.Now()
		w.get(m, w.signed(portal, &control.Report{TurnedAway: []record.Key{g.Relays[g.Homes[0]]}}), nil)
		if w.home(m, move); time.Since(reported) < turnedAwayLife {
			t.Error("the voucher was spent while the portal's word stood")
		}
	})
}

// The portal is starved, or its sibling is down, so it finds the relay gone only after the client has begun to move.
func TestAMoveThatALateDecisionOvertakesCostsNoVoucher(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(100))
		m, portal, spare, relay := w.members[0], seedOf("portal", 0), seedOf("spare", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so the council is able to give homes
		move := w.homeRequest(spare, w.voucher(spare.Signer().Key()), new(seedOf("client", 0).Signer()))
		reported := time.Now()
		w.get(m, w.signed(portal, &control.Report{Undecided: []record.Key{relay}}), nil)
		w.report(m, portal, control.Event{Change: control.Gone, Relay: relay, Asked: true})
		if w.home(m, move); time.Since(reported) < undecidedLife {
			t.Error("the voucher was spent before the client could learn of the successor")
		}
	})
}

// The relay is blocked or dead, but its portal's word is renewed without end: the portal lies, or a censor keeps it overloaded.
func TestAPortalsWordPutsOffAMoveOnlyForAWhile(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, clients(200))
		m, portal := w.members[0], seedOf("portal", 0)
		w.keepReporting(portal)
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so the council is able to give homes
		relay := []record.Key{g.Relays[g.Homes[0]]}
		var people []int
		for i, home := range g.Homes {
			if home == g.Homes[0] {
				people = append(people, i)
			}
		}
		// putOff has the portal give its word, and one of the home's people ask to move. Only a lapsed word lets it off early.
		putOff := func(word *control.Report, person int, full []record.Key) (did, lapsed bool) {
			spare, from := seedOf("spare", person), new(seedOf("client", people[person]).Signer())
			move := w.homeRequest(spare, w.voucher(spare.Signer().Key()), from)
			move.SetFull(full)
			move.Sign(w.network.ID(), spare.Signer(), from)
			for {
				said := time.Now()
				w.get(m, w.signed(portal, word), nil)
				reply, err := w.askOnce(m, move)
				if did := err == nil && strings.Contains(reply.Reason, "in trouble"); did || err == nil && reply.Status == message.OK {
					return did, time.Since(said) >= turnedAwayLife
				} else if err == nil && reply.Status != message.Retry {
					t.Fatal(reply.Reason)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		overloaded, undecided := &control.Report{TurnedAway: relay}, &control.Report{Undecided: relay}
		full := [][]record.Key{relay, nil, relay}
		var left [3]bool
		for person := range left {
			did, lapsed := putOff(overloaded, person, full[person])
			if left[person] = !did; !did && !lapsed {
				t.Error("a first move was not put off")
			}
		}
		time.Sleep(time.Minute)
		if did, _ := putOff(undecided, 2, relay); did {
			t.Error("after a minute, an undecided portal still keeps its relay's people")
		}
		if did, _ := putOff(overloaded, 1, nil); did {
			t.Error("after a minute, an overloaded portal still keeps someone whom it has not refused")
		}
		if did, lapsed := putOff(overloaded, 0, relay); !did && !lapsed && !left[0] {
			t.Error("someone whom it does refuse has paid")
		}
	})
}
