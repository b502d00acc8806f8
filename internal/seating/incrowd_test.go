package seating

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/reach"
)

func TestACrowdIsPlacedExactlyAsItsPeopleWouldBeOneByOne(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		relays, people := make([]Relay, []int{12, 60, 700}[seed%3]), make([]Key, 300)
		for i := range relays {
			relays[i] = testRelay(i)
			relays[i].MaxUsers = []int{0, 0, 40, 70}[random.IntN(4)]
			relays[i].Carrier = []Carrier{1, 1, 2, reach.Punched}[random.IntN(4)]
		}
		for i := range people {
			people[i] = key('i', i)
		}
		var twins [2]*State
		for i := range twins {
			var err error
			if twins[i], err = Found(testSettings(), 0, key('s', 0), relays, people); err != nil {
				t.Fatal(err)
			}
		}
		crowded, plain := twins[0], twins[1]
		for block := range 12 {
			now, dead := plain.now+random.Int64N(4*time.Second.Milliseconds()), relays[random.IntN(len(relays))]
			silent := map[Key]bool{portals[0]: random.IntN(5) == 0}
			for _, s := range twins {
				s.SetSilent(silent)
				s.Advance(now, key('s', block))
				_ = s.Gone(dead.Key, dead.Portal, false)
			}
			crowded.InCrowd(func() {
				for range 400 {
					recent := people[len(people)-1-random.IntN([]int{100, len(people)}[random.IntN(2)]):]
					v := Redemption{Identity: key('i', len(people)), From: recent[0], Effort: []int{1, 1, 1, 16, 256}[random.IntN(5)], Blame: Blame(random.IntN(2))}
					v.Avoid = [][]Carrier{nil, nil, nil, {1}, {2, 1}, {NoPunch}}[random.IntN(6)]
					if random.IntN(4) > 0 { // Otherwise few homes would stay unblamed.
						v.From = Key{}
					}
					people = append(people, v.Identity)
					var homes [2]HomeID
					for i, s := range twins {
						left, _ := s.HomeOf(v.From)
						s.Refill(left)
						homes[i], _ = s.Redeem(v)
					}
					if homes[0] != homes[1] {
						t.Fatalf("seed %d: person %d got home %d, and alone would get %d", seed, len(people), homes[0], homes[1])
					}
				}
			})
		}
		if plain.users < 600 || !bytes.Equal(crowded.Snapshot(), plain.Snapshot()) {
			t.Fatalf("seed %d: the states differ, or only %d were placed", seed, plain.users)
		}
	}
}
