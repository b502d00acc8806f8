package gateway

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/rpc"
)

// A gateway learns that its listed address works only from those who call it. Each member makes a deposit every few seconds,
// and each portal calls while it lacks the council.

// unreachedAfter is the time without a call after which a gateway counts as out of reach.
const unreachedAfter = 3 * directory.DepositAtLeast

var (
	errUnreached = errors.New("nobody has reached this gateway lately: see that the roster lists it, that its port and its front are open, and that members or portals are up")
	errNoMembers = errors.New("the council's members are running, but have not reached this gateway lately, and may be waiting for it: see that the host in its URL resolves, and leads here from their machines")
)

// A moment is when something last happened. It is safe for concurrent use.
type moment struct{ at atomic.Pointer[time.Time] }

func (m *moment) note() { m.at.Store(new(time.Now())) }

func (m *moment) within(d time.Duration) bool {
	at := m.at.Load()
	return at != nil && time.Since(*at) < d
}

// callers is what a gateway knows of who reaches it.
type callers struct {
	called       moment // by anyone, with a well-formed request
	crowded      moment // so that a caller was turned away
	councilUpFor func() time.Duration
	depositors   func(within time.Duration) int
}

// check fails if the gateway's listed address seems not to work.
func (c *callers) check(roster *record.Roster) error {
	switch {
	case c.crowded.within(unreachedAfter): // A flood may keep members out, but it has arrived.
		return nil
	case !c.called.within(unreachedAfter):
		return errUnreached
	// One caller proves little, since it may be on this machine. A threshold of members include enough honest ones.
	case c.councilUpFor() > unreachedAfter && c.depositors(unreachedAfter) < roster.HonestAmong():
		return errNoMembers
	}
	return nil
}

// clientsFronts returns the fronts of the gateway that has a key, unless clients come as the members do. It must then try them itself.
func clientsFronts(n *record.Network, key record.Key) []record.Gateway {
	own, listed := n.Roster().GatewayByKey(key)
	if !listed {
		return nil
	}
	fronts := n.FrontsOf(own)
	if own.Front == "" && slices.ContainsFunc(fronts, func(f record.Gateway) bool { return f.Front == "" && f.URL == own.URL && f.Addr == own.Addr }) {
		return nil
	}
	return fronts
}

// A gateway judges its way to the nodes by pings of its own: what clients' batches meet with, the clients can choose.
// It counts rounds rather than time, so that a pause is no fault of that way.
const pingNodesEvery, roundsOfPatience = 10 * time.Second, 6

var errNoNodes = errors.New("most nodes have not answered for a minute, so lookups through this gateway fail. The outage may be theirs: " +
	"if they are up, let this machine reach them all; if they are down, keep this gateway running")

// watchNodes pings some nodes now and then, until ctx ends.
func (g *gateway) watchNodes(ctx context.Context, cfg Config) {
	client := rpc.NewClient(g.network, rpc.PoolConfig{Dial: cfg.Host.Dial, MaxConns: 2 * rpc.Sampled}) // which clients cannot fill
	defer client.Close()
	for host.Sleep(ctx, pingNodesEvery) {
		// Without a directory, or in a flood, it can tell nothing.
		table := g.mirror.Table(g.network.Params().EpochAt(g.clock.Now()))
		if table == nil || client.MostAnswer(ctx, table.Directory().Nodes) {
			g.unanswered.Store(0)
		} else if !g.callers.crowded.within(pingNodesEvery) {
			g.unanswered.Add(1)
		}
	}
}

func (g *gateway) checkNodes() error {
	if g.unanswered.Load() >= roundsOfPatience {
		return errNoNodes
	}
	if g.missesShard.Load() {
		return errNoShard
	}
	return nil
}

var errNoCouncil = errors.New("too few members have answered for a minute, so nobody gets a home or a move through this gateway. The outage may be theirs: " +
	"if the council is up, let this machine reach every member; if it is down, keep this gateway running, since lookups go on")

func (g *gateway) checkCouncil() error {
	if g.drafts.CouncilLostFor() > time.Minute && !g.callers.crowded.within(unreachedAfter) {
		return errNoCouncil
	}
	return nil
}
