package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/relay/choice"
	"example.com/hopscotch/internal/uplink"
)

// This file has a relay's moves from a portal that still works. Package choice says where to.
const (
	// A round trip is the least of so many connections, tripGap apart.
	tripSamples, tripGap = 8, 250 * time.Millisecond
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
	for retry := (backoff{firstWish}); ctx.Err() == nil; host.Await(ctx, retry.next(lastWish), in.portalsChanged, nil) {
		own, known, trips := in.ranking().Own, in.saved.read().Trips, choice.Trips{}
		if len(own) < 2 || in.Enroller != "" {
			continue
		}
		for _, enroller := range own {
			if trips[enroller] = known[enroller]; trips[enroller] == 0 {
				trips[enroller] = in.tripTo(ctx, enroller)
			}
		}
		if ctx.Err() == nil && !maps.Equal(trips, known) {
			in.saved.update(func(s *savedState) { s.Trips = trips })
			host.Wake(in.measured)
		}
	}
}

// tripTo returns zero if the enroller does not answer. It times TCP's handshake, which a busy
// portal's kernel answers as soon as an idle one's, and which does not say that this is a relay.
func (r *relay) tripTo(ctx context.Context, enroller string) (least time.Duration) {
	for range tripSamples {
		dialling, cancel := context.WithTimeout(ctx, attachTimeout)
		began := time.Now()
		conn, err := r.Host.Dial(dialling, enroller)
		took := max(time.Since(began), 1)
		if cancel(); err != nil {
			return 0
		}
		conn.Close()
		least = min(cmp.Or(least, took), took)
		host.Sleep(ctx, randomFraction(tripGap, 0.5, 1.5))
	}
	return least
}

// seekNearer moves to a better portal, but only while no client would notice, and the council has been heard.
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
	a.moveToFirst(ctx, a.ranking().Better(a.present()), uplink.Attach{IfSpare: true, Optional: true})
}

// leaveIfAsked tries other portals, if this one has asked for that.
func (a *attacher) leaveIfAsked(ctx context.Context) {
	asked := a.askedToLeave.Swap(nil)
	if asked == nil || time.Now().Before(a.siblingAt) {
		return
	}
	if a.evictions++; asked.Surplus { // A sibling can cause that, by claiming to be empty.
		a.evictions = 0
	}
	a.siblingAt = time.Now().Add(siblingEvery)
	if a.moveToFirst(ctx, a.ranking().Instead(a.present(), a.evictions), uplink.Attach{IfSpare: true, Optional: asked.Surplus}) {
		a.evictions, a.wishAt = 0, time.Now().Add(lastWish)
	}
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
		return enroller != a.portal.enroller && a.uplink.Silence() < a.silenceLimit && a.attach(ctx, nil, []portalAddr{{enroller: enroller}}, terms) == nil
	})
}
