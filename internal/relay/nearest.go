package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/relay/choice"
	"example.com/hopscotch/internal/uplink"
)

// This file has a relay's moves from a portal that still works. Package choice says where to.
const (
	// A round trip is the least of so many connections. If two differ by over maxSpread the
	// machine was busy, and all are measured again later, but only so many times.
	tripSamples, maxSpread, maxRepeats = 3, 10 * time.Millisecond, 2
	// A move that the relay wants is tried ever more seldom, between these. So is measuring a portal that is silent.
	firstWish, lastWish = time.Minute, time.Hour
	// siblingEvery bounds how often a portal can have its relay try the others.
	siblingEvery = 30 * time.Second
)

func (r *relay) ranking() choice.Ranking {
	saved := r.saved.read()
	return choice.Rank(r.Seed, saved.Portals, slices.Concat(r.Link.Enrollers, saved.Siblings), saved.Trips)
}

func (in *instance) notePortals(portals []uplink.Portal) {
	if !slices.Equal(portals, in.saved.read().Portals) {
		in.saved.update(func(s *savedState) { s.Portals = portals })
		host.Wake(in.portalsChanged)
	}
}

// measurePortals finds the round trip to each of the relay's few. It does so only once, since enrollers are public, and may be watched.
func (in *instance) measurePortals(ctx context.Context) {
	repeats := 0
	for retry := (backoff{firstWish}); ctx.Err() == nil; host.Await(ctx, retry.next(lastWish), in.portalsChanged, nil) {
		own, known := in.ranking().Own, in.saved.read().Trips
		if len(own) < 2 || in.Enroller != "" {
			continue
		}
		trips, noisy := in.tripsTo(ctx, own, known)
		if noisy && repeats < maxRepeats {
			repeats++
			continue
		}
		if ctx.Err() == nil && !maps.Equal(trips, known) {
			in.saved.update(func(s *savedState) { s.Trips = trips })
			host.Wake(in.measured)
		}
	}
}

// tripsTo gives zero for an enroller that does not answer. It times TCP's handshake, which a busy portal's kernel
// answers as soon as an idle one's. All begin at once, so that a queue on the volunteer's line favours none.
func (r *relay) tripsTo(ctx context.Context, enrollers []string, known choice.Trips) (trips choice.Trips, noisy bool) {
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	trips = choice.Trips{}
	for _, enroller := range enrollers {
		trips[enroller] = known[enroller]
	}
	var mu sync.Mutex
	var dials sync.WaitGroup
	for _, enroller := range slices.Repeat(enrollers, tripSamples) {
		if known[enroller] > 0 {
			continue
		}
		dials.Go(func() {
			began := time.Now()
			conn, err := r.Host.Dial(ctx, enroller)
			if took := max(time.Since(began), 1); err == nil {
				defer conn.Close()
				mu.Lock()
				defer mu.Unlock()
				least := cmp.Or(trips[enroller], took)
				trips[enroller], noisy = min(least, took), noisy || (took-least).Abs() > maxSpread
			}
		})
	}
	dials.Wait()
	return trips, noisy
}

// seekNearer moves to a better portal, or back to the ingress from a detour, but only while no client would notice, and the council has been heard.
func (a *attacher) seekNearer(ctx context.Context) {
	select {
	case <-a.measured:
		a.wishAt, a.wishes = time.Time{}, backoff{firstWish}
	default:
	}
	if time.Now().Before(a.wishAt) || a.meter.clients.Held() > 0 || !a.knownToPortal.Load() {
		return
	}
	a.wishAt = time.Now().Add(a.wishes.next(lastWish))
	if a.onDetour {
		a.attach(ctx, nil, []portalAddr{a.portal}, uplink.Attach{})
	}
	a.moveToFirst(ctx, a.ranking().Better(a.present()), uplink.Attach{IfSpare: true, Optional: true})
}

// leaveIfAsked tries other portals, if this one has asked for that.
func (a *attacher) leaveIfAsked(ctx context.Context) {
	asked := a.askedToLeave.Swap(nil)
	if asked != nil && !a.trySiblings(ctx, asked) && !asked.Surplus && !asked.Draining {
		a.undoDrain(ctx)
	}
}

func (a *attacher) trySiblings(ctx context.Context, asked *uplink.Status) (moved bool) {
	if time.Now().Before(a.siblingAt) {
		return false
	}
	if a.evictions++; asked.Surplus { // A sibling can cause that, by claiming to be empty.
		a.evictions = 0
	}
	a.siblingAt = time.Now().Add(siblingEvery)
	siblings := a.ranking().Instead(a.present(), a.evictions)
	if asked.Draining {
		siblings = slices.DeleteFunc(siblings, a.drained.isUnfit)
	}
	if moved = a.moveToFirst(ctx, siblings, uplink.Attach{IfSpare: true, Optional: asked.Surplus, Crowd: asked.Crowd, Drained: asked.Draining}); moved {
		a.evictions, a.wishAt = 0, time.Now().Add(lastWish)
	}
	return moved
}

// present returns the enroller of the relay's portal, as that is listed. A link may have another name for it.
func (a *attacher) present() string {
	for _, p := range a.saved.read().Portals {
		if p.Key == a.portalKey {
			return p.Enroller
		}
	}
	return a.portal.enroller
}

// moveToFirst attaches to the first of these that will have the relay. If none will, it stays.
func (a *attacher) moveToFirst(ctx context.Context, enrollers []string, terms uplink.Attach) (moved bool) {
	return slices.ContainsFunc(enrollers, func(enroller string) bool {
		ways := []portalAddr{{enroller: enroller}}
		if a.onDetour { // It may be cut off from that ingress too.
			ways = append(ways, portalAddr{enroller: enroller, detour: true})
		}
		return enroller != a.portal.enroller && a.uplink.Silence() < a.silenceLimit && a.attach(ctx, nil, ways, terms) == nil
	})
}
