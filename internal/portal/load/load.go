// Package load decides when a portal is overloaded, and which of its relays should try a sibling:
// those whose clients it turns away or keeps waiting, those beyond its fair share, or all of them if it drains, cannot save or cannot reach the network.
//
// It has no network, disk, clock or lock. It trusts no single relay, since a hostile
// one can have its own clients refused by taking all of its share.
package load

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

const (
	// ReviewEvery is how often to call Review. Each time one in shedShare of the relays that should move is asked
	// to, and at least one. None is asked again within shedAgain, by when a relay is willing to try again.
	ReviewEvery = 500 * time.Millisecond
	shedShare   = 100
	shedAgain   = 35 * time.Second

	// CutOffAfter is how long the council or the nodes may be out of reach before the portal looks for a sibling. One must then have
	// room for as long again. That is longer than two portals differ in seeing an outage begin or end, so none moves a relay.
	CutOffAfter = 30 * time.Second
	// A sibling that cannot be asked may be well, since the question leaves from the same egress. So after tryAnywayAfter
	// the relays ask it themselves. If it shares the outage it is cut off by then, and refuses them.
	tryAnywayAfter = CutOffAfter * 3 / 2

	// A portal that stays strained for strainPatience has more relays than it can bear. A wave's own strain is over by then.
	strainPatience = 10 * time.Second

	// A surplus is shed once it has lasted for evenOutAfter, so that a sibling which keeps failing,
	// or a round of restarts, moves no relay to and fro. After a portal has been added there is no such wait.
	evenOutAfter = 10 * time.Minute
)

// CensusEvery returns how often to count so many siblings' relays, unless the plan needs room. That is at most one call a second.
func CensusEvery(siblings int) time.Duration { return time.Duration(max(10, siblings)) * time.Second }

// Share returns the most relays that a portal should have, when it and so many siblings that have room share these.
// It is an eighth over the mean, which lets most relays have their nearest portal. It is 0, for no limit, if none has room.
func Share(relays, siblings int) int {
	if siblings == 0 {
		return 0
	}
	return relays/(siblings+1)*9/8 + 1
}

// A Portal is the state of the portal and its siblings.
type Portal struct {
	Full      bool          // a limit on sessions or sockets is nearly reached
	DiskFails bool          // so it uses no new grant
	Draining  bool          // its operator wants it empty
	Quorum    bool          // of the council
	Sole      bool          // the network has no other
	Lacking   time.Duration // for which it has been without the council, or without the nodes
	Strained  time.Duration // for which it has been short of processors
	Late      bool          // so are its timers, which one relay's flood of handshakes cannot bring about

	Share int       // as of the last census
	Fair  time.Time // when it last had no more than that
	Grown time.Time // when the roster last gained a sibling

	RoomSince      time.Time // since when some sibling has had room; zero if none has
	SiblingUnheard bool      // none has said that it has, but one is out of reach
}

// A Relay is one that is attached.
type Relay struct {
	Key       record.Key
	Enrolled  bool      // at this portal
	InService bool      // it has a home
	Refused   bool      // one of its clients has lately been turned away
	Pressed   bool      // or would be among the next
	Waiting   bool      // all of its grants wait for the disk
	Neglected bool      // its people wait for a fact, which the portal is too strained to give
	Shed      time.Time // when it was last asked to move
}

// A Plan is what the portal should do.
type Plan struct {
	Overloaded bool
	Crowded    bool // it is, or would be with a few more clients, so it wants no more relays
	NeedsRoom  bool // ask the siblings whether they have any
	Shed       []record.Key
	Surplus    bool // they are asked only to even out the load
}

// Review makes a plan.
func Review(now time.Time, p Portal, relays []Relay, random *rand.Rand) (plan Plan) {
	only := func(keep func(Relay) bool) []Relay {
		return slices.DeleteFunc(slices.Clone(relays), func(r Relay) bool { return !keep(r) })
	}
	shed := func(some []Relay) {
		n := 1 + len(some)/shedShare
		for _, i := range random.Perm(len(some)) {
			if r := some[i]; n > 0 && MayShed(now, r.Shed) && !slices.Contains(plan.Shed, r.Key) {
				plan.Shed, n = append(plan.Shed, r.Key), n-1
			}
		}
	}
	inService := len(only(func(r Relay) bool { return r.InService }))
	pressed := len(only(func(r Relay) bool { return r.InService && r.Pressed }))
	turnedAway := only(func(r Relay) bool { return r.InService && r.Refused })
	// A relay can choose a portal that has no others, unless there is only one.
	widespread := (inService > 1 || p.Sole) && 3*(pressed-1) >= inService-1
	plan.Overloaded = widespread && len(turnedAway) > 0
	plan.Crowded = widespread && p.Full || plan.Overloaded
	cutOff, room := p.Lacking > CutOffAfter, !p.RoomSince.IsZero()
	surplus := p.Share > 0 && len(relays) > p.Share && (now.Sub(p.Fair) > evenOutAfter || now.Sub(p.Grown) < evenOutAfter)
	overburdened := p.Late && p.Strained > strainPatience
	plan.NeedsRoom = len(turnedAway) > 0 || p.DiskFails || cutOff || p.Draining || overburdened

	// Such a relay is mostly blocked, so its move interrupts nobody. A sibling takes it only if it is fit itself.
	for _, r := range only(func(r Relay) bool { return r.Neglected && MayShed(now, r.Shed) }) {
		plan.Shed = append(plan.Shed, r.Key)
	}
	switch {
	case cutOff && room && now.Sub(p.RoomSince) > CutOffAfter, p.SiblingUnheard && p.Lacking > tryAnywayAfter:
		shed(relays)
	case !p.Quorum: // A sibling would not have the relays' grants.
	case room && p.Draining && p.Share > 0:
		shed(relays)
	case room && p.DiskFails:
		shed(only(func(r Relay) bool { return r.Enrolled && r.Waiting })) // So are their homes.
		shed(only(func(r Relay) bool { return r.Enrolled || r.InService && r.Refused }))
	case room && p.Full, plan.Overloaded: // A burst of handshakes at one relay passes, and a move would only add to it.
		shed(turnedAway)
	case room && overburdened:
		shed(only(func(r Relay) bool { return r.InService }))
	case surplus && p.Strained == 0:
		shed(only(func(r Relay) bool { return !r.Enrolled })) // This portal may have enrolled all that the council allows one.
		shed(relays)
		plan.Surplus, plan.Shed = true, plan.Shed[:min(len(plan.Shed), len(relays)-p.Share)]
	}
	return plan
}

// MayShed reports whether a relay may be asked to move, given when it last was.
func MayShed(now, last time.Time) bool { return now.Sub(last) > shedAgain }
