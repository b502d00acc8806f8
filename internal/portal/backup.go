package portal

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/grants"
	"example.com/hopscotch/internal/portal/members"
	"example.com/hopscotch/internal/server/blocklog"
	"example.com/hopscotch/internal/uplink"
)

// While the council is down, a lost cache must come from somewhere else. A portal gives
// gateways its directories, and each relay backups of its own grants.

const (
	// supplyEvery is how often a portal that lacks the council asks each gateway what it has.
	supplyEvery = 5 * time.Second
	// backupGather lets the members' answers for all epochs go in one message.
	backupGather = time.Second
)

// supplyGateways runs until ctx ends. No gateway waits for another.
func (p *portal) supplyGateways(ctx context.Context) {
	var underWay sync.Map
	log := blocklog.Reader{Network: p.Network, Log: p.blocks, Checkpoint: func(member uint16) (blocklog.Checkpoint, error) {
		return p.blocks.ReadCheckpoint(member, members.CheckpointFile(p.dataDir(), member))
	}}
	for host.Sleep(ctx, supplyEvery) {
		if p.hasQuorum() {
			continue
		}
		for _, g := range p.Network.Roster().Gateways {
			if _, busy := underWay.LoadOrStore(g, true); !busy {
				p.tasks.Go(func() {
					defer underWay.Delete(g)
					_ = p.mirror.Supply(ctx, g, p.signer)        // or else in the next round
					_ = p.mirror.OfferLog(ctx, g, p.signer, log) // likewise
				})
			}
		}
	}
}

// backUpGrants keeps the relay's backups current for as long as the uplink lasts.
func (a *attachment) backUpGrants(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.tasks.Go(func() {
		<-a.uplink.Done()
		cancel()
	})
	for !a.grants.Informed() && a.uplink.Recall(ctx, a.restoreGrants) != nil && host.Sleep(ctx, time.Second) {
	}
	var sent grants.Sent
	// A member can change what is granted at will, while it is needed for a threshold.
	often := rate.NewLimiter(rate.Every(a.Network.Params().Lease/4), 8)
	for host.Sleep(ctx, a.uplink.Pace(backupGather)) {
		if held, sure := a.grantsToBackUp(); sure && sent.Update(held) && often.Wait(ctx) == nil {
			_ = a.uplink.Call(ctx, uplink.BackUp, new(a.grants.Seal(a.relay.key, held)), nil) // If it fails, so will the uplink.
		}
		host.Await(ctx, a.Network.Params().Lease, a.grantsChanged, nil)
	}
}

// grantsToBackUp returns the relay's usable grants. It is not sure of them
// while the relay may hold better ones, from before this portal last heard of it.
func (a *attachment) grantsToBackUp() (held []grants.Grant, sure bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.relay
	held = a.grants.Usable(r.key, grants.All)
	current := r.confirmed() || r.dropped || a.alone(r) && len(held) > 0
	return held, current && !a.grants.Withholds(r.key, math.MaxUint32)
}

// restoreGrants takes back one backup, and reports whether to read another.
func (a *attachment) restoreGrants(backup []byte) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.relay
	if r.dropped || !a.grants.Restore(r.key, backup, a.council.Answered()) {
		return false
	}
	host.Wake(r.grantsChanged)
	host.Wake(r.statusChanged)
	return true
}
