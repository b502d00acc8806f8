package model

import (
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/seating"
)

// A ring is the baseline: identities and relays have places on a circle, and an
// identity is shown the next k relays. Each place counts as a home. There is no
// reserve, and no moves.
type ring struct {
	places []relayID // 0 where there is none
	where  map[relayID]int
	homes  map[identity]homeID
	dirty  []homeID
	rng    *rand.Rand

	period, nextDeal time.Duration // zero for a fixed ring
}

// ringK is how many relays the ring shows an identity. More would only give more away.
const ringK = 3

// placesPerRelay leaves room for the uneven gaps of a real hash ring.
const placesPerRelay = 8

func newRing(w *world, relays []seating.Relay, rotating bool) *ring {
	g := &ring{
		places: make([]relayID, placesPerRelay*len(relays)+ringK),
		where:  map[relayID]int{},
		homes:  map[identity]homeID{},
		rng:    w.rng,
	}
	if rotating {
		g.period, g.nextDeal = w.params.Epoch, w.params.Epoch
	}
	for _, r := range relays {
		g.alive(r)
	}
	return g
}

// advance deals a rotating ring afresh. The world rereads every home in each epoch.
func (g *ring) advance(now time.Duration, _ [32]byte) {
	if g.period == 0 || now < g.nextDeal {
		return
	}
	g.nextDeal += g.period
	g.rng.Shuffle(len(g.places), func(i, j int) { g.places[i], g.places[j] = g.places[j], g.places[i] })
	for i, r := range g.places {
		if r != 0 {
			g.where[r] = i
		}
	}
}

func (g *ring) alive(r seating.Relay) {
	id := relayOf(r.Key)
	if _, ok := g.where[id]; ok || len(g.where) == len(g.places) {
		return
	}
	i := g.rng.IntN(len(g.places))
	for g.places[i] != 0 {
		i = (i + 1) % len(g.places)
	}
	g.places[i], g.where[id] = id, i
	g.touch(i)
}

func (g *ring) gone(r seating.Relay, _, _ bool) {
	if i, ok := g.where[relayOf(r.Key)]; ok {
		delete(g.where, g.places[i])
		g.places[i] = 0
		g.touch(i)
	}
}

// touch marks the homes that see place i.
func (g *ring) touch(i int) {
	n := len(g.places)
	for back, passed := 0, 0; back < n; back++ {
		at := (i - back + n) % n
		if back > 0 && g.places[at] != 0 {
			if passed++; passed == ringK {
				return
			}
		}
		g.dirty = append(g.dirty, homeID(at+1))
	}
}

func (g *ring) seated(h homeID, to []relayID) []relayID {
	for i := 0; i < len(g.places) && len(to) < ringK; i++ {
		if r := g.places[(int(h)-1+i)%len(g.places)]; r != 0 {
			to = append(to, r)
		}
	}
	return to
}

func (g *ring) changed() []homeID {
	dirty := g.dirty
	g.dirty = nil
	return dirty
}

func (g *ring) checkIn(who identity) homeID {
	if g.homes[who] == 0 {
		g.homes[who] = homeID(1 + g.rng.IntN(len(g.places)))
	}
	return g.homes[who]
}

func (g *ring) redeem(who, _ identity, _ int, _ []seating.Carrier) (homeID, time.Duration) {
	return g.checkIn(who), 0
}

func (g *ring) heard(int)                             {}
func (g *ring) refill(homeID)                         {}
func (g *ring) relayState(relayID) seating.RelayState { return seating.Serving }
