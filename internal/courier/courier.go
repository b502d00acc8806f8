// Package courier passes a batch of parcels on, for a gateway's clients and a
// portal's relays.
//
// It trusts nothing in a batch: parcels go only to council members and to the
// nodes in a signed directory, at their listed addresses, and nothing of the
// sender goes with them.
package courier

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/hopscotch/internal/atlas"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/rpc"
)

const (
	// maxPerNode bounds the parcels awaiting one node, so that a slow or
	// hot row holds up its own batches and no others.
	maxPerNode = 256
	busyHint   = time.Second
)

// A Courier delivers batches. It is safe for concurrent use; the caller bounds
// how many it has in hand.
type Courier struct {
	network *record.Network
	tables  atlas.Tables
	pool    *rpc.Pool

	mu      sync.Mutex
	waiting map[record.Key]int
}

// New returns a Courier that reaches the members of network and the nodes in tables.
func New(network *record.Network, tables atlas.Tables, pool *rpc.Pool) *Courier {
	return &Courier{network: network, tables: tables, pool: pool, waiting: make(map[record.Key]int)}
}

// Deliver sends each parcel and returns when the batch says to, or ctx ends.
// A Want of zero means all, and a Deadline of zero the longest allowed.
func (c *Courier) Deliver(ctx context.Context, b *message.Batch) *message.Delivered {
	deadline := b.Deadline
	if deadline <= 0 || deadline > message.MaxDeadline {
		deadline = message.MaxDeadline
	}
	ctx, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()

	outcomes := make([]message.Outcome, len(b.Parcels))
	fates := make(chan message.Fate, len(b.Parcels))
	for i, parcel := range b.Parcels {
		go func() {
			outcomes[i] = c.send(ctx, b.Epoch, parcel)
			fates <- outcomes[i].Fate
		}()
	}
	answered := 0
	for range b.Parcels {
		if <-fates != message.Answered {
			continue
		}
		if answered++; answered == int(b.Want) {
			defer time.AfterFunc(b.Linger, cancel).Stop()
		}
	}
	return &message.Delivered{Outcomes: outcomes}
}

func (c *Courier) send(ctx context.Context, epoch uint32, p message.Addressed) message.Outcome {
	if member, ok := c.network.Roster().MemberByKey(p.To); ok {
		return outcome(c.pool.CallSmall(ctx, member.Addr, p.Parcel, message.MaxParcelReply))
	}
	table := c.tables(epoch)
	if table == nil {
		return message.Outcome{Fate: message.Unlisted}
	}
	node, ok := table.Node(p.To)
	if !ok {
		return message.Outcome{Fate: message.Unlisted}
	}
	defer c.count(p.To, -1)
	if c.count(p.To, +1) > maxPerNode {
		return message.Outcome{Fate: message.Busy, RetryAfter: busyHint}
	}
	return outcome(c.pool.CallSmall(ctx, node.Addr, p.Parcel, message.MaxParcelReply))
}

func (c *Courier) count(node record.Key, change int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.waiting[node] + change
	if c.waiting[node] = n; n == 0 {
		delete(c.waiting, node)
	}
	return n
}

func outcome(reply []byte, err error) message.Outcome {
	if busy, ok := errors.AsType[*rpc.BusyError](err); ok {
		return message.Outcome{Fate: message.Busy, RetryAfter: busy.RetryAfter}
	}
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return message.Outcome{Fate: message.Late}
	case err != nil:
		return message.Outcome{Fate: message.Unreachable}
	}
	return message.Outcome{Fate: message.Answered, Reply: reply}
}
