package discover

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

// ask has the first two members of seven give one answer, and the rest another.
func ask(t *testing.T, answers func(w *world, r *recordtest.Relay) (lie, truth message.Standing)) (Standing, error) {
	w := newWorld(t, 7, 1)
	epoch, _ := w.table.Header().Verify(w.Network)
	r := w.Seat(home, 0, epoch.RegionSecret(recordtest.Home(home).Secret).Region(), 0, 1)
	lie, truth := answers(w, r)
	var answered atomic.Int32
	w.reply = func(*message.RawRequest) message.Reply {
		if answered.Add(1) <= 2 {
			return lie.Reply()
		}
		return truth.Reply()
	}
	return w.client.AskStanding(t.Context(), Question{
		Identity: &wallet.Identity{Seed: identity, Home: recordtest.Home(home), Key: w.HomeKey(home)},
		Known:    []wallet.Relay{{Key: r.Signer.Key(), Operator: w.Roster().Portals[0].Operator}},
	})
}

func TestLiarsAloneSettleNoStanding(t *testing.T) {
	for truth := range message.Prospects {
		for lie := range message.Prospects {
			got, err := ask(t, func(*world, *recordtest.Relay) (_, _ message.Standing) {
				return message.Standing{Prospect: lie, Left: true}, message.Standing{Prospect: truth}
			})
			if err != nil || !got.Agreed || got.Prospect != truth || got.Left {
				t.Errorf("liars say %v, and the rest %v: got %+v, %v", lie, truth, got, err)
			}
		}
	}
}

func TestOnlyTheNewestGenuineFactIsBelieved(t *testing.T) {
	now, portal := time.Now(), recordtest.Seed("portal").Signer()
	for name, c := range map[string]struct {
		signer     record.Signer
		said       time.Time
		otherRelay byte
		want       fact.State
	}{
		"control: it is genuine": {portal, now.Add(time.Second), 0, fact.Serving},
		"it is older":            {portal, now.Add(-time.Second), 0, fact.Unsure},
		"a member signed it":     {recordtest.MemberSeed(1).Signer(), now.Add(time.Second), 0, fact.Unsure},
		"it is of another relay": {portal, now.Add(time.Second), 1, fact.Unsure},
	} {
		got, err := ask(t, func(w *world, r *recordtest.Relay) (lie, truth message.Standing) {
			key := r.Signer.Key()
			serving := fact.Claim{Relay: key, State: fact.Serving, Said: c.said}
			serving.Relay[0] += c.otherRelay
			return message.Standing{Relay: key, Fact: new(serving.Sign(w.ID(), c.signer))},
				message.Standing{Relay: key, Fact: new(fact.Claim{Relay: key, Said: now}.Sign(w.ID(), portal))}
		})
		if err != nil || got.Fact.Relay() != got.Relay || got.Fact.State() != c.want {
			t.Errorf("%s: got %+v, %v", name, got.Fact, err)
		}
	}
}

func TestOnlyItsOwnRelayCanMakeARegistrationUnusable(t *testing.T) {
	for _, byRelay := range []bool{true, false} {
		got, err := ask(t, func(_ *world, r *recordtest.Relay) (lie, truth message.Standing) {
			truth = message.Standing{Relay: r.Signer.Key()}
			if r.Registration.Sealed.Contact[20]++; !byRelay {
				r.Signer = recordtest.MemberSeed(1).Signer()
			}
			return message.Standing{Relay: truth.Relay, Record: r.Register(time.Now().Add(5 * time.Minute))}, truth
		})
		if err != nil || len(got.Relays) > 0 || (len(got.Sealed) > 0) != byRelay {
			t.Errorf("spoilt by the relay, %v: got %+v, %v", byRelay, got, err)
		}
	}
}

// Saturated members drop a question once the gateway has the answers that it was told to wait for. The quickest
// third answer truly, but tell the portal nothing, and it watches a relay only if more than so many ask it to.
func TestARelayThatNobodyWatchesIsAskedAboutAtEnoughHonestMembers(t *testing.T) {
	for _, members := range []int{4, 7} {
		w := newWorld(t, members, 1)
		w.client.clock.Set(time.Now())
		relay, needed := record.Key{1}, int32(w.Roster().HonestAmong())
		var reached atomic.Int32 // the last member that was, in the order of their speed
		var watched atomic.Bool
		w.answer = func(_ recordtest.Council, member uint16) *message.Decision {
			reached.Store(int32(member))
			return new(message.Decision)
		}
		w.reply = func(*message.RawRequest) message.Reply {
			claim := fact.Claim{Relay: relay, Said: time.Now().Add(-time.Hour)} // from an earlier watch
			if watched.Load() {
				claim.Said = time.Now().Add(time.Hour) // so that it is fresh however slowly the test runs
			}
			return (&message.Standing{Relay: relay, Fact: new(claim.Sign(w.ID(), recordtest.Seed("portal").Signer()))}).Reply()
		}
		honestReached := func() int32 {
			_, err := w.client.AskStanding(t.Context(), Question{
				Identity: &wallet.Identity{Seed: identity, Home: recordtest.Home(home)}, Have: relay,
				Known: []wallet.Relay{{Key: relay, Operator: w.Roster().Portals[0].Operator}},
			})
			if err != nil {
				t.Fatal(err)
			}
			return reached.Load() - (needed - 1)
		}
		if honestReached(); honestReached() < needed {
			t.Errorf("of %d members, the second question too reached too few honest ones", members)
		}
		watched.Store(true)
		if honestReached(); honestReached() >= needed {
			t.Errorf("of %d members, as many are asked once the relay is watched", members)
		}
	}
}

func TestTwoMembersCannotPutOffTheHedgeOfAMove(t *testing.T) {
	for want, said := range map[time.Duration][]time.Duration{
		0:               {time.Hour, time.Hour, 0},
		time.Second:     {time.Hour, 0, time.Second, 0, 2 * time.Second},
		message.MaxHold: {time.Hour, time.Hour, time.Hour},
	} {
		tally := standingTally{honest: 3}
		for i, delay := range said {
			reply := new(message.Standing).Reply()
			reply.RetryAfter = delay
			tally.take(record.Member{ID: uint16(i)}, reply)
		}
		if got := tally.moveDelay(); got != want {
			t.Errorf("after %v it waits %v longer", said, got)
		}
	}
}
