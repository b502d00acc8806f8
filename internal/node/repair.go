package node

import (
	"context"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message/control"
)

// repair runs the replica's exchanges until ctx ends. The replica starts at
// most one for each peer of each shard.
func (n *node) repair(ctx context.Context) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	for ctx.Err() == nil {
		n.mu.Lock()
		due, pending := n.replica.Due(n.now())
		if n.clock.IsSet() && n.replica.Mend(n.now()) {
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
