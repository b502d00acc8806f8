package council

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// question returns a founding client's.
func (w *world) question(client int, have record.Key) *message.Question {
	q := &message.Question{Time: time.Now(), Have: have}
	q.Sign(w.network.ID(), seedOf("client", client).Signer())
	return q
}

// standing asks how the first client's home stands, until the answer is as wanted.
func (w *world) standing(m *testMember, what string, wanted func(message.Standing) bool) (s message.Standing) {
	w.t.Helper()
	w.await(what, func() bool {
		s = message.Standing{}
		w.get(m, w.question(0, record.Key{}), &s)
		return wanted(s)
	})
	return s
}

func prospectIs(p message.Prospect) func(message.Standing) bool {
	return func(s message.Standing) bool { return s.Prospect == p }
}

func TestAQuestionStartsAWatchAndFetchesTheNewestFact(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, relay := readyToMove(t, 1)
		m, portal, sibling := w.members[0], seedOf("portal", 0), seedOf("portal", 1)
		if s := w.standing(m, "the home is seated", prospectIs(message.Seated)); s.Relay != relay || s.Fact != nil || s.Left {
			t.Fatalf("crying wolf gave %+v", s)
		}
		var changes control.Changes
		if w.get(m, w.signed(portal, &control.Poll{}), &changes); !slices.Contains(changes.Asked, control.Asked{Relay: relay}) {
			t.Error("the portal was not asked")
		}
		said := time.Now()
		say := func(by record.Seed, st fact.State, at time.Time) {
			signed := fact.Claim{Relay: relay, State: st, Said: at}.Sign(w.network.ID(), by.Signer())
			w.get(m, w.signed(by, &control.Report{Facts: []fact.Signed{signed}}), nil)
		}
		s := w.standing(m, "the newest fact of the relay's own portal is given", func(s message.Standing) bool {
			say(portal, fact.Unsure, said)
			say(portal, fact.Serving, said.Add(-time.Second))
			say(sibling, fact.Serving, said.Add(time.Second))
			return s.Fact != nil && s.Fact.Claim.State == fact.Unsure
		})
		if _, err := s.Fact.Verify(w.network, relay, keyOf("operator", 0)); err != nil {
			t.Error(err)
		}
	})
}

func TestOnlyAHomesOwnPeopleAreToldHowItStands(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, _ := readyToMove(t, 1)
		m := w.members[0]
		stolen := w.question(0, record.Key{})
		stolen.Identity = keyOf("client", 99)
		w.expect(m, stolen, message.Refused)
		w.expect(m, w.question(100, record.Key{}), message.Unknown)

		replayed := &message.Question{Time: time.Now().Add(-time.Hour)}
		replayed.Sign(w.network.ID(), seedOf("client", 0).Signer())
		w.expect(m, replayed, message.WrongEpoch)

		guess := w.move(0, message.Move{Relay: keyOf("another", 0)})
		guess.From = new(keyOf("client", 99))
		w.expect(m, guess, message.Refused)
	})
}

func TestAQuestionBringsADeadRelaysSuccessorAtOnce(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, relay := readyToMove(t, 4)
		m, portal := w.members[1], seedOf("portal", 0)
		w.report(m, portal, control.Event{Change: control.Gone, Relay: relay})
		next := w.standing(m, "there is a successor", func(s message.Standing) bool {
			if s.Prospect == message.NoneWillCome || s.Relay == relay {
				t.Fatalf("a dead relay gave %+v", s)
			}
			return s.Prospect == message.Seated
		}).Relay
		raw := w.register(portal, next)
		w.standing(m, "its registration is given", func(s message.Standing) bool { return bytes.Equal(s.Record, raw) })
		var s message.Standing
		if w.get(m, w.question(0, next), &s); len(s.Record) > 0 {
			t.Error("a registration was sent to a client that has it")
		}
	})
}

// The relay may only be restarting, and so may all the others.
func TestAHomeIsNotVacantTheMomentItsRelayGoes(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, residents(100))
		m, portal, relay := w.members[0], seedOf("portal", 0), g.Relays[g.Homes[0]]
		w.keepReporting(portal)
		var reserve []control.Event
		for i := range 40 {
			if key := keyOf("relay", i); key != relay {
				reserve = append(reserve, control.Event{Change: control.Gone, Relay: key})
			}
		}
		w.report(m, portal, reserve...)
		began := time.Now()
		w.report(m, portal, control.Event{Change: control.Gone, Relay: relay, Asked: true})
		// A report that was signed just before the event may date it.
		if w.standing(m, "none will come", prospectIs(message.NoneWillCome)); time.Since(began) < timing.RestartWait-time.Second {
			t.Errorf("the home was vacant after %v", time.Since(began))
		}
	})
}

// The relay's portal is dead, and its sibling has been stolen.
func TestASilentPortalIsNoEvidence(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		g := w.found(7, 40, residents(100))
		m, relay, sibling := w.members[0], g.Relays[g.Homes[0]], seedOf("portal", 1)
		for _, change := range []control.Change{control.Attached, control.Gone, control.GivenUp} {
			w.report(m, sibling, control.Event{Change: change, Relay: relay, Asked: true})
		}
		w.standing(m, "there is an outage", prospectIs(message.Outage))
		w.expectStay(m, w.move(0, message.Move{Relay: relay, Reason: message.ForDoubt}))

		w.keepReporting(sibling)
		if s := w.standing(m, "the sibling is heard", prospectIs(message.Seated)); s.Relay != relay || s.Fact != nil {
			t.Errorf("got %+v", s)
		}
	})
}

func TestAFirstQuestionIsToldFromAHeldOneUnopened(t *testing.T) {
	for _, hold := range []*message.Hold{nil, {}} {
		sealed, _, err := message.Seal(record.Hash{}, record.NewSeed().Box().Key(), &message.Question{Time: time.Now(), Hold: hold})
		if err != nil || (len(sealed) == firstQuestionSize) != (hold == nil) {
			t.Errorf("with the hold %v it has %d bytes, and a first one should have %d: %v", hold, len(sealed), firstQuestionSize, err)
		}
	}
}
