package seating

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/testbed/tier"
)

// A witness judges a State by what a council would sign, and by the reports that
// it was given. It runs a twin that is now and then restored from a snapshot.
type witness struct {
	s, twin    *State
	relays     int
	identities []Key
	homeOf     map[Key]HomeID

	down    map[Key]bool // by the last report
	granted map[seatName]Key
	knew    map[HomeID][]Key
	closed  map[HomeID]bool
	refills map[HomeID][]int64 // when each successor came
	retired map[HomeID]bool

	wasLive  map[Key]bool // at the last check; absent if the relay was not known
	returned map[Key]bool // to a home that held it, at an address that has had another key
}

type seatName struct {
	home   HomeID
	epoch  uint64
	number int
}

func (w *witness) both(do func(*State)) {
	do(w.s)
	do(w.twin)
}

func (w *witness) anyRelay(t *rapid.T) RelayStatus {
	// Relays in service matter most, so they are drawn more often.
	all := slices.Collect(w.s.Relays())
	all = append(all, slices.DeleteFunc(slices.Clone(all), func(r RelayStatus) bool { return r.Users == 0 })...)
	if len(all) == 0 {
		t.Skip()
	}
	return rapid.SampledFrom(all).Draw(t, "relay")
}

func (w *witness) actions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"": w.check,
		"advance": func(t *rapid.T) {
			step := rapid.SampledFrom([]time.Duration{
				-time.Second, time.Second, time.Minute, time.Hour, testEpoch - 5*time.Minute, testEpoch, 3 * testEpoch, 40 * testEpoch,
			}).Draw(t, "step")
			now, heard := w.s.now+step.Milliseconds(), rapid.IntRange(1, 2).Draw(t, "portals heard")
			w.both(func(s *State) {
				s.Advance(now, key('s', int(now)))
				for _, p := range portals[:heard] {
					s.Heard(p)
				}
			})
		},
		"enrol": func(t *rapid.T) {
			r := testRelay(w.relays)
			r.MaxUsers = rapid.SampledFrom([]int{0, 0, 2}).Draw(t, "cap")
			r.Carrier = rapid.SampledFrom([]Carrier{1, 1, 2, reach.Punched, reach.Punched}).Draw(t, "carrier")
			r.PartTime = rapid.Bool().Draw(t, "part-time")
			w.relays++
			w.both(func(s *State) { _ = s.Enrol(r) })
		},
		"enrol a neighbour": func(t *rapid.T) {
			r, near := testRelay(w.relays), w.anyRelay(t)
			r.WidePrefix = near.WidePrefix
			if rapid.Bool().Draw(t, "same address") {
				r.Tags = near.Tags
			}
			w.relays++
			w.both(func(s *State) { _ = s.Enrol(r) })
		},
		"gone": func(t *rapid.T) {
			r, how := w.anyRelay(t), rapid.IntRange(0, 3).Draw(t, "how")
			w.down[r.Key] = true
			w.both(func(s *State) {
				switch how {
				case 2:
					_ = s.Withdraw(r.Key, r.Portal)
				case 3:
					s.Missed(r.Key)
					_ = s.GiveUp(r.Key, r.Portal)
				default:
					_ = s.Gone(r.Key, r.Portal, how == 1)
				}
			})
		},
		"attach": func(t *rapid.T) {
			r, portal := w.anyRelay(t), rapid.SampledFrom(portals).Draw(t, "portal")
			w.both(func(s *State) { w.down[r.Key] = errors.Is(s.Attach(r.Key, portal, testOperator), ErrCrowded) })
			if r.Homes > 0 && w.down[r.Key] {
				t.Fatal("a live relay that a home holds counts as gone")
			}
		},
		"redeem": w.redeem,
		"prepare": func(t *rapid.T) {
			homes := rapid.IntRange(1, 10).Draw(t, "homes")
			w.both(func(s *State) { s.Prepare(homes) })
		},
		"refill": func(t *rapid.T) {
			home := w.homeOf[rapid.SampledFrom(w.identities).Draw(t, "who")]
			w.both(func(s *State) { s.Refill(home) })
		},
		"restore": func(t *rapid.T) {
			var err error
			if w.twin, err = Restore(w.s.set, w.twin.Snapshot()); err != nil {
				t.Fatal(err)
			}
		},
	}
}

func (w *witness) redeem(t *rapid.T) {
	v := Redemption{Identity: key('i', len(w.identities)), From: rapid.SampledFrom(w.identities).Draw(t, "from"), Effort: rapid.SampledFrom([]int{1, 1, 1, 16, 256}).Draw(t, "effort")}
	v.Avoid = rapid.SampledFrom([][]Carrier{nil, nil, {1}, {2, 1}, {NoPunch}}).Draw(t, "avoid")
	v.Blame = rapid.SampledFrom([]Blame{BlameHome, BlameRelay}).Draw(t, "blame")
	if rapid.IntRange(0, 4).Draw(t, "again") == 0 {
		v.Identity = rapid.SampledFrom(w.identities[1:]).Draw(t, "who")
	}
	leaving := w.s.homeLeft(v.From) != nil
	earlier, known := w.s.HomeOf(v.Identity)
	// A copy says whether an open home was to be had.
	spare, err := Restore(w.s.set, w.twin.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	rung := spare.laneOf(spare.RungOf(v), spare.wishOf(spare.homeLeft(v.From), v.Avoid))
	if spare.identities.Edit(shorten(v.Identity)) == nil {
		spare.lanes[rung].credit.repay(spare.VouchersPerHome(rung), spare.overdraft(rung), spare.now)
	}
	open := spare.widened(rung, spare.wishOf(spare.homeLeft(v.From), v.Avoid)).best > 0
	w.twin.Redeem(v)
	id, hint := w.s.Redeem(v)
	h, _ := w.s.Home(id)
	if w.closed[id] {
		longGone := func(r RelayStatus) bool {
			return r.State == Gone && w.s.now-w.s.relays.get(r.Key).goneAt >= time.Hour.Milliseconds()
		}
		h.Seated = slices.DeleteFunc(h.Seated, longGone)
	}
	switch {
	case known && (id != earlier || id != w.homeOf[v.Identity]):
		t.Fatal("one voucher bought two homes")
	case known:
	case (id == 0) != (hint > 0):
		t.Fatal("a refusal without a hint, or the reverse")
	case id == 0:
	case w.closed[id] && (open || w.retired[id]) || id == w.homeOf[v.From] && leaving:
		t.Fatal("an identity joined a closed home needlessly, or the one that it left")
	case len(h.Seated) != 1 || h.Seated[0].State == Gone:
		t.Fatalf("one puzzle bought %+v", h.Seated)
	case slices.Contains(v.Avoid, NoPunch) && h.Seated[0].Carrier == reach.Punched:
		t.Fatal("someone who cannot punch was placed behind NAT")
	default:
		w.identities, w.homeOf[v.Identity] = append(w.identities, v.Identity), id
	}
}

func (w *witness) check(t *rapid.T) {
	if err := errors.Join(w.s.audit(), w.twin.audit()); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(w.s.Snapshot(), w.twin.Snapshot()) {
		t.Fatal("a restored state went its own way")
	}
	w.checkAddresses(t)
	for r := range w.s.Relays() {
		for epoch := w.s.epoch; epoch <= w.s.epoch+w.s.set.Ahead; epoch++ {
			for _, seat := range w.s.Seats(r.Key, epoch) {
				w.checkSeat(t, r, epoch, seat)
			}
		}
	}
	for _, h := range w.s.homes.values {
		w.checkHome(t, h.id)
	}
}

// checkAddresses allows one live relay at an address. The only exception is one that
// has come back to a home, which P5 requires, and nothing new enrols beside that.
func (w *witness) checkAddresses(t *rapid.T) {
	live, counted := map[Key]int{}, map[Key]int{}
	for r := range w.s.Relays() {
		if r.State == Gone {
			continue
		}
		if was, known := w.wasLive[r.Key]; known && !was && r.Homes > 0 && len(w.s.addresses[r.Address]) > 1 {
			w.returned[r.Key] = true
		}
		if live[r.Address]++; !w.returned[r.Key] {
			counted[r.Address]++
		}
	}
	for r := range w.s.Relays() {
		if _, known := w.wasLive[r.Key]; counted[r.Address] > 1 || !known && live[r.Address] > 1 {
			t.Fatal("two live relays are at one address")
		}
		w.wasLive[r.Key] = r.State != Gone
	}
}

// checkSeat is P3: an epoch has K seats, and none is offered to two relays.
func (w *witness) checkSeat(t *rapid.T, r RelayStatus, epoch uint64, seat Seat) {
	name := seatName{seat.Home, epoch, seat.Number}
	if holder, taken := w.granted[name]; seat.Number >= K || taken && holder != r.Key {
		t.Fatalf("seat %+v was granted twice", name)
	}
	w.granted[name] = r.Key
}

// checkHome is P5: a home is given another relay only when all that it knew are
// gone, within its budget, and never once it is retired.
func (w *witness) checkHome(t *rapid.T, id HomeID) {
	h, _ := w.s.Home(id)
	for _, r := range h.Held {
		if slices.Contains(w.knew[id], r.Key) {
			continue
		}
		if len(w.knew[id]) > 0 {
			w.checkRefill(t, id)
		}
		w.knew[id] = append(w.knew[id], r.Key)
	}
	w.closed[id], w.retired[id] = w.closed[id] || !h.Open, h.Retired
}

func (w *witness) checkRefill(t *rapid.T, id HomeID) {
	if w.retired[id] {
		t.Fatal("a retired home was refilled")
	}
	for _, old := range w.knew[id] {
		// The second portal may have been lost, and heard again, within one action.
		if r, ok := w.s.Relay(old); ok && !w.down[old] && r.Portal == portals[0] && slices.Contains(w.s.homes.get(id).held, w.s.relays.get(old)) {
			t.Fatal("a home was refilled while one of its relays was alive")
		}
	}
	w.refills[id] = append(w.refills[id], w.s.now)
	b := w.s.set.Refills
	for i, since := range w.refills[id] {
		if int64(len(w.refills[id])-i) > b.Burst+b.Rate*(w.s.now-since)/b.Per.Milliseconds() {
			t.Fatal("a home went over its budget")
		}
	}
}

func TestPromises(t *testing.T) {
	tier.Slow(t)
	rapid.Check(t, func(rt *rapid.T) {
		relays, identities := rapid.IntRange(1, 24).Draw(rt, "relays"), rapid.IntRange(1, 12).Draw(rt, "identities")
		w := &witness{
			s: found(t, relays, identities).State, twin: found(t, relays, identities).State, relays: relays,
			identities: []Key{{}}, homeOf: map[Key]HomeID{}, down: map[Key]bool{},
			granted: map[seatName]Key{}, knew: map[HomeID][]Key{},
			closed: map[HomeID]bool{}, refills: map[HomeID][]int64{}, retired: map[HomeID]bool{},
			wasLive: map[Key]bool{}, returned: map[Key]bool{},
		}
		for i := range identities {
			w.identities = append(w.identities, key('i', i))
			w.homeOf[key('i', i)], _ = w.s.HomeOf(key('i', i))
		}
		// Short periods and budgets bring the rare paths within a short history.
		w.both(func(s *State) {
			s.set.Orphan, s.set.MinHome, s.set.Idle, s.set.Spent, s.set.Forget = 1, 3, 10, 100, 100
			s.set.Refills.Burst = 3
		})
		for range 4 {
			rt.Repeat(w.actions())
		}
	})
}
