package portal

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/internal/host"
)

// A portal that reaches too few members, or too few nodes, still carries its users' traffic. But its relays drop
// out of lookups. So it tells its operator, and sends them to a sibling if that shows the fault to be its own.
const (
	// It pings a few nodes at random, so that it knows even while it has no relays.
	pingNodesEvery = 10 * time.Second
	// cutOffAfter is how long either may be out of reach before the portal looks for a sibling. One must then have room
	// for as long again. That is longer than two portals differ in seeing an outage begin or end, so none moves a relay.
	cutOffAfter   = 30 * time.Second
	reachPatience = 2 * cutOffAfter
	// A sibling that cannot be asked may be well, since the question leaves from the same egress. So after tryAnywayAfter
	// the relays ask it themselves. If it shares the outage it is cut off by then, and refuses them.
	tryAnywayAfter = cutOffAfter + pingNodesEvery + 5*time.Second
)

// reach says when the portal last had each, or else started. It is guarded by portal.mu.
type reach struct {
	quorum time.Time // of the council
	nodes  time.Time // a majority of those that it pinged
}

// lacking returns for how long the portal has been without one or the other.
func (r reach) lacking(now time.Time) time.Duration { return max(now.Sub(r.quorum), now.Sub(r.nodes)) }

func (r reach) cutOff(now time.Time) bool { return r.lacking(now) > cutOffAfter }

func (p *portal) watchNodes(ctx context.Context) {
	for host.Sleep(ctx, pingNodesEvery) {
		if p.mostNodesAnswer(ctx) {
			p.mu.Lock()
			p.reach.nodes = time.Now()
			p.mu.Unlock()
		}
	}
}

func (p *portal) mostNodesAnswer(ctx context.Context) bool {
	p.mu.Lock()
	epoch := p.conditions.present
	p.mu.Unlock()
	table := p.mirror.Table(epoch)
	// The check of its directories tells of a missing one. The pings avoid the forwarder, whose places relays can fill.
	return table == nil || p.client.MostAnswer(ctx, table.Directory().Nodes)
}

func (p *portal) checkNodes() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.reach.nodes) > reachPatience {
		return errors.New("most nodes have not answered for a minute, so its relays cannot register: if the nodes are up, let the egress reach them all; if they are down, keep this portal running")
	}
	return nil
}

func (p *portal) checkCouncil() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.reach.quorum) > reachPatience {
		return errors.New("too few members have answered for a minute, so its relays get no new seats: if the council is up, let the egress reach every member; if it is down, keep this portal running")
	}
	return nil
}

// checkRelays fails if the portal has had relays for a minute, and heard none on an uplink.
func (p *portal) checkRelays() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.relays {
		switch long := time.Since(r.heardOnUplink) > reachPatience; {
		case r.heard(), r.enrolledHere() && !long:
			return nil
		case r.enrolledHere():
			err = errors.New("none of its relays has been heard for a minute, so it carries no traffic: let them reach the ingress and the enroller; if they have all died, keep this portal running")
		}
	}
	return err
}
