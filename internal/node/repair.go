package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// askCopiesEvery leaves time for several tries within replica.Hold.
const askCopiesEvery = 2 * time.Second

// claimsAtOnce bounds the requests that a node has open at each member.
const claimsAtOnce = 4

// repair runs the replica's exchanges until ctx ends. The replica starts at
// most one for each peer of each shard.
func (n *node) repair(ctx context.Context) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	for ctx.Err() == nil {
		n.mu.Lock()
		due, pending := n.replica.Due(n.now())
		if n.clock.IsSet() && n.replica.Mend(n.now()) || n.replica.MendUntimed(n.now()) {
			host.Wake(n.toSave)
		}
		n.mu.Unlock()
		for _, x := range due {
			exchanges.Go(func() { n.exchange(ctx, x) })
		}
		wait := time.Second
		if pending {
			wait = replica.Tick
		}
		host.Await(ctx, wait, n.toSync, nil)
	}
}

func (n *node) exchange(ctx context.Context, x *replica.Exchange) {
	for more := true; more; {
		step, cancel := context.WithTimeout(ctx, replica.StepTimeout)
		reply, err := n.client.Ask(step, x.To, control.Sign(n.Network.ID(), n.signer, n.clock.Now(), x.Request))
		cancel()
		n.change(func(r *replica.Replica, now replica.Now) { more = r.Continue(x, reply, err, now) })
	}
}

// fetchCopies asks the council for its copies of each shard that is behind, until every member has given them or it has caught up.
func (n *node) fetchCopies(ctx context.Context) {
	unheard := map[*keyspace.Shard][]record.Peer{}
	for host.Sleep(ctx, askCopiesEvery) {
		n.mu.Lock()
		behind := n.replica.Behind(n.now())
		n.mu.Unlock()
		left := make([][]record.Peer, len(behind))
		var asks sync.WaitGroup
		for i, shard := range behind {
			members, asked := unheard[shard]
			if !asked {
				members = n.client.Council()
			}
			asks.Go(func() { left[i] = n.askCopies(ctx, shard, members) })
		}
		asks.Wait()
		clear(unheard)
		for i, shard := range behind {
			unheard[shard] = left[i]
		}
	}
}

// askCopies returns the members that did not give theirs.
func (n *node) askCopies(ctx context.Context, shard *keyspace.Shard, members []record.Peer) (left []record.Peer) {
	ctx, cancel := context.WithTimeout(ctx, replica.StepTimeout)
	defer cancel()
	left = slices.Clone(members)
	q := control.Sign(n.Network.ID(), n.signer, n.clock.Now(), &control.AskCopies{Epoch: shard.Epoch().Number(), Shard: shard.Index()})
	for a := range n.client.AskAll(ctx, members, q) {
		var copies control.Copies
		if a.Err != nil || a.Reply.Decode(&copies) != nil {
			continue
		}
		n.change(func(r *replica.Replica, now replica.Now) {
			if r.TakeCopies(copies.Records, now) == nil {
				left = slices.DeleteFunc(left, func(p record.Peer) bool { return p.Key == a.From.Key })
			}
		})
		host.Wake(n.toSync)
	}
	return left
}

// confirmClaims asks the council about the relays that have given their word, until ctx ends.
func (n *node) confirmClaims(ctx context.Context) {
	for host.Await(ctx, time.Hour, n.toClaim, nil) {
		n.mu.Lock()
		claims := n.replica.Claims()
		n.mu.Unlock()
		for some := range slices.Chunk(claims, claimsAtOnce) {
			var asks sync.WaitGroup
			for _, q := range some {
				asks.Go(func() { n.askSole(ctx, q) })
			}
			asks.Wait()
		}
		host.Sleep(ctx, replica.Tick) // so that no relay can have the council asked without pause
	}
}

// askSole opens the regions that a threshold of members find sole. It waits for no member that cannot change the outcome.
func (n *node) askSole(ctx context.Context, q *control.AskSole) {
	ctx, cancel := context.WithTimeout(ctx, replica.StepTimeout)
	defer cancel()
	roster := n.Network.Roster()
	var members []record.Peer
	for _, m := range roster.Members {
		members = append(members, m.Peer)
	}
	votes, threshold, unheard := make([]int, len(q.Grants)), int(roster.Threshold), len(members)
	for a := range n.client.AskAll(ctx, members, control.Sign(n.Network.ID(), n.signer, n.clock.Now(), q)) {
		var sole control.Sole
		if unheard--; a.Err != nil || a.Reply.Decode(&sole) != nil || len(sole) != len(votes) {
			sole = nil
		}
		for i, yes := range sole {
			if !yes {
				continue
			}
			if votes[i]++; votes[i] == threshold {
				n.change(func(r *replica.Replica, _ replica.Now) { r.Confirm(q.Grants[i]) })
			}
		}
		if !slices.ContainsFunc(votes, func(v int) bool { return v < threshold && v+unheard >= threshold }) {
			return
		}
	}
}
