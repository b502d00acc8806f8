package portal

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/drain"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/portal/load"
	"example.com/hopscotch/internal/portal/siblings"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// This file tells package load what the portal sees, and asks the relays that it names to try a sibling.
const (
	shedWait = 5 * time.Second // for a relay to do so
	roomWait = 2 * time.Second // for a sibling to say whether it has room
	// diskPatience keeps a passing fault of the disk from moving any relay.
	diskPatience = 15 * time.Second
)

func (p *portal) watchLoad(ctx context.Context) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	var self load.Portal
	var room chan bool // nil unless the siblings are being asked
	var asked time.Time
	listed, counted := len(p.peers.Siblings()), 0
	for host.Sleep(ctx, load.ReviewEvery) {
		select {
		case found := <-room:
			if room = nil; !found {
				self.RoomSince = time.Time{}
			} else if self.RoomSince.IsZero() {
				self.RoomSince = time.Now()
			}
			self.SiblingUnheard = !found && slices.ContainsFunc(p.peers.Siblings(), func(s siblings.Sibling) bool { return !s.Heard() })
		default:
		}
		all, before := p.peers.Siblings(), listed
		if listed = len(all); listed > before {
			self.Grown = time.Now()
		}
		needsRoom := p.reviewLoad(&self, random)
		if !needsRoom {
			self.RoomSince, self.SiblingUnheard = time.Time{}, false
		}
		linked, every := len(slices.DeleteFunc(all, func(s siblings.Sibling) bool { return !s.Passes || !s.Link.Open() })), load.CensusEvery(listed)
		if linked != counted { // The share is then of the wrong whole.
			every /= 10
		}
		if room == nil && (needsRoom || time.Since(asked) >= every) {
			room, asked, counted = p.takeCensus(), time.Now(), linked
		}
	}
}

// takeCensus finds whether a sibling has room, and then what this portal's share is.
func (p *portal) takeCensus() chan bool {
	room := make(chan bool, 1)
	var found sync.Once
	p.spawn(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, roomWait)
		defer cancel()
		own := int(p.uplinks.Held())
		ready, theirs := siblings.Census(ctx, p.peers.Siblings(), control.MaxRelays, func() { found.Do(func() { room <- true }) })
		found.Do(func() { room <- false })
		p.peers.Offer() // Relays must know a sibling before they are sent to it.
		p.mu.Lock()
		defer p.mu.Unlock()
		// A stolen sibling that claimed to be empty would otherwise be sent every relay.
		p.share = load.Share(max(own+theirs, int(p.uplinks.Held())+p.council.LiveElsewhere()), ready)
	})
	return room
}

func (p *portal) reviewLoad(self *load.Portal, random *rand.Rand) (needsRoom bool) {
	refused, pressed, full := p.tunnels.Pressure()
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	self.Full, self.DiskFails, self.Quorum = full, p.diskFails(now), p.conditions.quorum
	self.Sole, self.Lacking = len(p.Network.Roster().Portals) == 1, p.lacking(now)
	self.Draining, self.Share = p.draining, p.share
	self.Strained, self.Late = p.strainedFor(), p.liveness.Delay() > liveness.TickEvery/5
	var attached []load.Relay
	// A sibling that drains offers no room, but takes back a relay that cannot be served here.
	mayReturn := map[record.Key]bool{}
	for _, r := range p.relays {
		if r.contact != nil && self.Quorum && now.Sub(r.drained) < uplink.MayReturn {
			mayReturn[r.contact.Public] = true
		}
	}
	unheard := p.calls.Unheard(func(public record.Key) bool { return self.Quorum && p.share > 0 || mayReturn[public] })
	for _, r := range p.relays {
		if r.uplink != nil {
			cramped := full && refused[string(r.key[:])]
			if r.contact != nil && (unheard[r.contact.Public] || cramped && mayReturn[r.contact.Public]) {
				r.askToMove(now)
			}
			attached = append(attached, load.Relay{
				Key: r.key, Enrolled: r.enrolledHere(), InService: (len(pressed) > 0 || self.Strained > 0) && p.inService(r),
				Refused: refused[string(r.key[:])], Pressed: pressed[string(r.key[:])],
				Waiting: self.DiskFails && p.grants.OnlyWithheld(r.key), Neglected: p.liveness.Neglects(r.key), Shed: r.shed,
			})
		}
	}
	if p.share == 0 || len(attached) <= p.share {
		self.Fair = now
	}
	plan := load.Review(now, *self, attached, random)
	if plan.Overloaded && !p.overloaded {
		p.Log.Warn("the portal is overloaded, and tells clients to wait; raise its limits, or add a portal")
	}
	p.overloaded, p.crowded = plan.Overloaded, plan.Crowded
	for _, key := range plan.Shed {
		p.relays[key].askToMove(now)
		p.relays[key].surplus, p.relays[key].crowd = plan.Surplus, uint32(len(attached))
	}
	return plan.NeedsRoom
}

func (r *relay) askToMove(now time.Time) {
	if load.MayShed(now, r.shed) {
		r.shed, r.surplus = now, false
		host.Wake(r.statusChanged)
	}
}

// diskFails reports whether the disk's fault is more than a passing one. A write that
// counts as hung has had its time already. The caller holds p.mu.
func (p *portal) diskFails(now time.Time) bool {
	if p.disk.Check() == nil || p.diskWorked.IsZero() {
		p.diskWorked = now
	}
	return p.disk.Hung() || now.Sub(p.diskWorked) > diskPatience
}

// noteStrain has the council told at once that the portal has become short of processors.
func (p *portal) noteStrain(strained bool) {
	if !strained {
		p.strained.Store(nil)
	} else if p.strained.Load() == nil {
		p.Log.Warn("the portal is short of processors, so its relays may move to others; give it more, or add a portal")
		p.strained.Store(new(time.Now()))
		host.Wake(p.outbox.news)
	}
}

func (p *portal) isStrained() bool { return p.strained.Load() != nil }

func (p *portal) strainedFor() time.Duration {
	if since := p.strained.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// isFit reports whether the portal could serve one more relay. The caller holds p.mu.
func (p *portal) isFit() bool {
	return !p.crowded && !p.isStrained() && p.conditions.quorum && p.disk.Check() == nil && p.lacking(time.Now()) <= load.CutOffAfter
}

func (p *portal) offersRoom() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isFit() && !p.draining && p.uplinks.Held() < int64(p.MaxRelays)
}

// hasItsShare reports whether a relay that has another portal should stay there. The caller holds p.mu.
// One from a portal that is more crowded still may come, since it will try only two, and this one can pass another on.
func (p *portal) hasItsShare(crowd uint32) bool {
	return p.share > 0 && p.uplinks.Held() >= max(int64(p.share), int64(crowd)-1)
}

func (p *portal) watchDrain(ctx context.Context) {
	drain.Watch(ctx, p.Dir, func(draining bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if draining != p.draining {
			p.Log.Info("the operator has begun or ended a drain", "draining", draining)
		}
		p.draining = draining
	}, p.leftToDrain)
}

// leftToDrain counts a relay until the council has it at a sibling, since till then only this portal can speak for it.
func (p *portal) leftToDrain() drain.Left {
	left := drain.Left{Connections: p.tunnels.Unfinished()}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.relays {
		if r.uplink != nil || r.enrolledHere() {
			left.Relays++
		}
	}
	if !p.conditions.quorum {
		left.Obstacle = "it cannot reach the council, without which no sibling has its relays' grants"
	} else if p.share == 0 {
		left.Obstacle = "no other portal of yours is up and has room"
	}
	return left
}

// handsOver reports whether the portal drains, and a sibling can take its place.
func (p *portal) handsOver() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.draining && p.share > 0
}
