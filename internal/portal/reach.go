package portal

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/portal/load"
)

// A portal that reaches too few members, or too few nodes, still carries its users' traffic. But its relays drop
// out of lookups. So it tells its operator, and sends them to a sibling if that shows the fault to be its own.
const (
	// It pings a few nodes at random, so that it knows even while it has no relays.
	pingNodesEvery = 10 * time.Second
	// It has a connection made to itself about this often, for the same reason.
	knockEvery = 15 * time.Second
	// reachPatience is how long any of these may fail before the operator is told.
	reachPatience = 2 * load.CutOffAfter
)

// reach says when the portal last had each, or else started. It is guarded by portal.mu.
type reach struct {
	quorum time.Time // of the council
	nodes  time.Time // a majority of those that it pinged
	relays time.Time // one on its uplink, unless it has none to hear
	doors  time.Time // no reason to think its ingress or its enroller shut
	shards time.Time // an answer from each that its relays write to
}

// lacking returns for how long the portal has been without one or the other.
func (r reach) lacking(now time.Time) time.Duration { return max(now.Sub(r.quorum), now.Sub(r.nodes)) }

func (r reach) cutOff(now time.Time) bool { return r.lacking(now) > load.CutOffAfter }

// lacking counts the name servers and the sites too, and the gateways, without which nobody can dial a relay behind NAT. The caller holds p.mu.
func (p *portal) lacking(now time.Time) time.Duration {
	return max(p.reach.lacking(now), p.calls.WithoutGateways(), p.exit.DeadFor())
}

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
	if time.Since(p.reach.shards) > reachPatience {
		return errors.New("no node of one shard has answered for a minute, so some of its relays cannot register: if the nodes are up, let the egress reach them all; if they are down, keep this portal running")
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

// watchDoors finds out whether relays can reach the portal. Those that are attached do not show that others could attach.
func (p *portal) watchDoors(ctx context.Context) {
	for host.Sleep(ctx, knockEvery/2+rand.N(knockEvery)) {
		found, fromOutside := p.knock(ctx)
		p.mu.Lock()
		if fromOutside && found == liveness.Passed || !fromOutside && p.uplinks.Held() > 0 {
			p.reach.doors = time.Now()
		}
		p.mu.Unlock()
	}
}

// doorsAreOpen reports whether the last knock, or a relay since, has found them so.
func (p *portal) doorsAreOpen() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.reach.doors) < 2*knockEvery
}

func (p *portal) checkRelays() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case time.Since(p.reach.relays) > reachPatience:
		return errors.New("none of its relays has been heard for a minute, so it carries no traffic: let them reach the ingress and the enroller; if they have all died, keep this portal running")
	case time.Since(p.reach.doors) > reachPatience:
		return errors.New("its ingress or its enroller has taken no connection from outside for a minute: if any relay is running, open both to the whole internet, and check --advertise and --advertise-enroller")
	}
	return nil
}
