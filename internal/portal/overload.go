package portal

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A portal that is short of room or processors tells clients to wait. That is no fault of their
// relay's, so it asks the relay to try a sibling. It also tells the council, which then spends no
// voucher on leaving that relay.
//
// A hostile relay can have its own clients refused, by taking all of its share, and must not keep
// them by that. So the council is told only while a third of the other relays are pressed as well,
// and not of a relay that could have moved.
const (
	loadEvery = 500 * time.Millisecond
	// Each time one in shedShare of the relays that should move is asked to, and at least one. It has
	// shedWait to do so, and is not asked again for shedAgain, by when a relay is willing to try again.
	shedShare = 100
	shedWait  = 5 * time.Second
	shedAgain = 35 * time.Second
	// shedPatience is enough for a relay to be asked twice, and to move.
	shedPatience = 50 * time.Second
	// shedMemory is how long a relay that was asked is remembered, in case it leaves and comes back.
	shedMemory = 10 * time.Minute
	roomWait   = 2 * time.Second // for a sibling to say whether it has room
	// diskPatience keeps a passing fault of the disk from moving any relay.
	diskPatience = 15 * time.Second
)

// siblingRoom is what the siblings have just said of their room. It is empty while no relay needs any.
type siblingRoom struct {
	asking    bool
	some      bool      // one of them has room
	unheard   bool      // none has said so, but one is out of reach
	someSince time.Time // since when that is so
	allSince  time.Time // since when all have had; a relay tries one at random
}

// couldHaveMoved reports whether r has long been asked to move, while any sibling would have taken it.
func (p *portal) couldHaveMoved(r *relay, now time.Time) bool {
	long := func(since time.Time) bool { return !since.IsZero() && now.Sub(since) > shedPatience }
	return long(r.firstShed) && long(p.room.allSince)
}

// diskFails reports whether the disk's fault is more than a passing one. A write that
// counts as hung has had its time already. The caller holds p.mu.
func (p *portal) diskFails(now time.Time) bool {
	if p.disk.Check() == nil || p.diskWorked.IsZero() {
		p.diskWorked = now
	}
	return p.disk.Hung() || now.Sub(p.diskWorked) > diskPatience
}

// reviewLoad finds whether the portal is overloaded, and which relays' clients that turns away. The caller holds p.mu.
func (p *portal) reviewLoad(ctx context.Context, now time.Time) {
	refused, pressed, full := p.tunnels.Pressure()
	// A portal that cannot save uses no new grant, so all of its relays are better off elsewhere.
	diskFails, cutOff := p.diskFails(now), p.reach.cutOff(now)
	var attached, turnedAway, others []*relay
	inService, underPressure, remembers := 0, 0, false
	for _, r := range p.relays {
		if r.turnedAway = false; now.Sub(r.shed) > shedMemory {
			r.firstShed = time.Time{}
		}
		remembers = remembers || !r.firstShed.IsZero()
		if r.uplink == nil {
			continue
		}
		if cutOff {
			attached = append(attached, r)
		}
		serves := len(refused) > 0 && p.inService(r)
		if serves {
			inService++
		}
		if serves && pressed[string(r.key[:])] {
			underPressure++
		}
		if serves && refused[string(r.key[:])] {
			turnedAway = append(turnedAway, r)
		} else if diskFails && r.enrolledHere() {
			others = append(others, r)
		}
	}
	// A relay can choose a portal that has no others, unless there is only one.
	hasWitnesses := inService > 1 || len(p.Network.Roster().Portals) == 1
	overloaded := len(turnedAway) > 0 && hasWitnesses && 3*(underPressure-1) >= inService-1
	if overloaded && !p.overloaded {
		p.Log.Warn("the portal is overloaded, and tells clients to wait; raise its limits, or add a portal")
	}
	p.overloaded = overloaded
	for _, r := range turnedAway {
		r.turnedAway = overloaded && !p.couldHaveMoved(r, now)
	}
	switch {
	case p.room.asking:
	case len(turnedAway) > 0 || diskFails || cutOff || remembers:
		p.askForRoom(ctx)
	default:
		p.room = siblingRoom{}
	}
	switch {
	case cutOff && p.room.some && now.Sub(p.room.someSince) > cutOffAfter,
		p.room.unheard && p.reach.lacking(now) > tryAnywayAfter:
		shed(attached, now)
	case !p.conditions.quorum: // A sibling would not have the relays' grants.
	case p.room.some && (full || diskFails): // A burst of handshakes passes, and moves would only add to it.
		shed(slices.DeleteFunc(slices.Clone(others), func(r *relay) bool { return !p.onlyWithheld(r) }), now) // Their homes are waiting.
		shed(append(turnedAway, others...), now)
	case overloaded: // whatever the siblings have said, since an old one cannot say
		shed(turnedAway, now)
	}
}

// onlyWithheld reports whether r has grants, but none that it may use until the disk works. The caller holds p.mu.
func (p *portal) onlyWithheld(r *relay) bool {
	usable := func(g grant) bool { return g.inherited || p.enough(g.endorsements) }
	return slices.ContainsFunc(r.grants, p.stands) && !slices.ContainsFunc(r.grants, usable)
}

// shed asks a few of some relays to try a sibling.
func shed(relays []*relay, now time.Time) {
	toShed := 1 + len(relays)/shedShare
	for _, i := range rand.Perm(len(relays)) {
		if r := relays[i]; toShed > 0 && now.Sub(r.shed) > shedAgain {
			if r.shed, toShed = now, toShed-1; r.firstShed.IsZero() {
				r.firstShed = now
			}
			host.Wake(r.statusChanged)
		}
	}
}

// isSpare reports whether the portal would take a relay that has another. The caller holds p.mu.
func (p *portal) isSpare() bool {
	return !p.overloaded && p.conditions.quorum && p.disk.Check() == nil && !p.reach.cutOff(time.Now())
}

// askForRoom brings p.room up to date. A sibling that does not answer has none. The caller holds p.mu.
func (p *portal) askForRoom(ctx context.Context) {
	siblings := p.siblings()
	p.room.asking = true
	p.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, roomWait)
		defer cancel()
		said := make([]uplink.Spare, len(siblings))
		var asking sync.WaitGroup
		for i, sibling := range siblings {
			asking.Go(func() {
				var spare uplink.Spare
				if u := sibling.to.Load(); u.Silence() < uplink.Quiet && u.Call(ctx, uplink.Room, nil, &spare) == nil {
					said[i] = spare
				}
			})
		}
		asking.Wait()
		p.mu.Lock()
		defer p.mu.Unlock()
		if !p.room.some {
			p.room.someSince = time.Now()
		}
		p.room.asking, p.room.some = false, slices.Contains(said, true)
		p.room.unheard = !p.room.some && slices.ContainsFunc(siblings, func(s *peer) bool { return s.to.Load().Silence() >= uplink.Quiet })
		if !p.room.some || slices.Contains(said, false) {
			p.room.allSince = time.Time{}
		} else if p.room.allSince.IsZero() {
			p.room.allSince = time.Now()
		}
	})
}

// serveRoom tells a sibling whether the portal would take its relays.
func (p *portal) serveRoom(from record.Key, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	if listed, _ := p.Network.Roster().Portal(from); listed.Operator == p.operatorKey {
		uplink.Send(stream, new(uplink.Spare(p.offersRoom())))
	}
}

func (p *portal) offersRoom() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isSpare() && p.uplinks.Held() < int64(p.MaxRelays)
}
