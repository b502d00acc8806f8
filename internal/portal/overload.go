package portal

import (
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/host"
)

// A portal that is short of room or processors tells clients to wait. That is no fault of their
// relay's, so it tells the council, which then spends no voucher on leaving that relay. It also
// asks relays to try a sibling.
//
// A hostile relay can have its own clients refused, by taking all of its share, and must not keep
// them by that. So a refusal counts only while a third of the other relays are pressed as well.
const (
	loadEvery = 500 * time.Millisecond
	// Each time one in shedShare of the refused relays is asked to move, and at least one.
	// It has shedWait to do so, and is not asked again for shedAgain.
	shedShare = 100
	shedWait  = 5 * time.Second
	shedAgain = time.Minute
)

// reviewLoad finds whether the portal is overloaded, and which relays' clients that turns away. The caller holds p.mu.
func (p *portal) reviewLoad(now time.Time) {
	refused, pressed := p.tunnels.Pressure()
	var turnedAway []*relay
	inService, underPressure := 0, 0
	for _, r := range p.relays {
		if r.turnedAway = false; len(refused) == 0 || r.uplink == nil || !p.inService(r) {
			continue
		}
		inService++
		if pressed[string(r.key[:])] {
			underPressure++
		}
		if refused[string(r.key[:])] {
			turnedAway = append(turnedAway, r)
		}
	}
	// A relay can choose a portal that has no others, unless there is only one.
	hasWitnesses := inService > 1 || len(p.Network.Roster().Portals) == 1
	overloaded := len(turnedAway) > 0 && hasWitnesses && 3*(underPressure-1) >= inService-1
	if overloaded && !p.overloaded {
		p.Log.Warn("the portal is overloaded, and tells clients to wait; raise its limits, or add a portal")
	}
	if p.overloaded = overloaded; !overloaded {
		return
	}
	toShed := 1 + len(turnedAway)/shedShare
	for _, i := range rand.Perm(len(turnedAway)) {
		r := turnedAway[i]
		r.turnedAway = true
		// Without the council a sibling would not have the relay's grants.
		if toShed > 0 && p.conditions.quorum && now.Sub(r.shed) > shedAgain {
			r.shed, toShed = now, toShed-1
			host.Wake(r.statusChanged)
		}
	}
}
