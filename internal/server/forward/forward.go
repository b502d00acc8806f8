// Package forward delivers a batch of sealed requests, each to its own server, and collects
// the replies. Gateways do that for clients, and portals for relays.
//
// It trusts nothing in a batch: requests go only to council members and to the nodes in a
// signed directory, at their listed addresses. Nothing that identifies the sender goes with them.
package forward

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/recipient"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/rpc"
)

// maxPerNode bounds the sealed requests awaiting one node, so that a slow or
// hot shard holds up its own batches and no others.
const maxPerNode = 256

// placeSize is how many bytes of requests and replies a batch may hold for each place that it takes.
// An honest batch needs one place, or two.
const placeSize = 32 << 10

// A Forwarder delivers batches. It is safe for concurrent use.
type Forwarder struct {
	network *record.Network
	tables  directory.Tables
	pool    *rpc.Pool
	places  *quota.Pool               // for batches, shared by the server that each waits for
	waiting quota.Counter[record.Key] // sealed requests, by server
	backlog admission.Backlog         // of batches that got no place
}

// New returns a Forwarder that reaches the members of network and the nodes in tables.
// At most maxBatches are in progress, and a large one counts as several. Beyond that, it cancels batches that wait for
// the server with the most waiting, so that servers which never answer cannot hold every place.
func New(network *record.Network, tables directory.Tables, pool *rpc.Pool, maxBatches int) *Forwarder {
	return &Forwarder{network: network, tables: tables, pool: pool, places: quota.NewPool(int64(maxBatches))}
}

// Deliver sends each sealed request and returns when the batch says to, or ctx ends.
// A Want of zero means all, and a Deadline of zero the longest allowed.
func (f *Forwarder) Deliver(ctx context.Context, b *message.Batch) *message.Delivered {
	deadline := b.Deadline
	if deadline <= 0 || deadline > message.MaxDeadline {
		deadline = message.MaxDeadline
	}
	ctx, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()

	outcomes := make([]message.Outcome, len(b.SealedRequests))
	ended := make([]bool, len(b.SealedRequests))
	place := f.places.Take(f.awaited(b, ended), cancel)
	if place == nil {
		return f.allBusy(outcomes)
	}
	defer place.Close()
	size := 0
	hold := func(n int) bool {
		more := (size+n)/placeSize - size/placeSize
		size += n
		return more == 0 || place.Grow(int64(more))
	}
	for _, sealedRequest := range b.SealedRequests {
		if !hold(len(sealedRequest.SealedRequest) + len(b.SharedPayload)) {
			return f.allBusy(outcomes)
		}
	}

	// A batch needs most of its answers, so busy servers must all shed the same batches.
	// The rank is drawn here, where the sender cannot choose it.
	rank := uint16(rand.Uint32())
	endings := make(chan int, len(b.SealedRequests))
	for i, sealedRequest := range b.SealedRequests {
		sealedRequest.SealedRequest = b.SealedRequest(i)
		go func() {
			outcomes[i] = f.send(ctx, b.Epoch, rank, sealedRequest)
			endings <- i
		}()
	}
	answered := 0
	for range b.SealedRequests {
		i := <-endings
		ended[i] = true
		place.Move(f.awaited(b, ended))
		if outcomes[i].Delivery != message.Answered {
			continue
		}
		if !hold(len(outcomes[i].Reply)) {
			cancel()
		}
		answered++
		if answered == int(b.Want) {
			defer time.AfterFunc(b.Linger, cancel).Stop()
		}
	}
	f.backlog.Served()
	return recipient.Gather(b, outcomes)
}

func (f *Forwarder) allBusy(outcomes []message.Outcome) *message.Delivered {
	hint := f.backlog.Hint()
	for i := range outcomes {
		outcomes[i] = message.Outcome{Delivery: message.Busy, RetryAfter: hint}
	}
	return &message.Delivered{Outcomes: outcomes}
}

// awaited names the server that a batch is charged to: of those still to answer,
// the one with the fewest sealed requests waiting. So a batch is charged to an unresponsive
// server only once the others have answered, when cancelling it loses little.
func (f *Forwarder) awaited(b *message.Batch, ended []bool) quota.Owner {
	var server record.Key
	fewest := math.MaxInt
	for i, sealedRequest := range b.SealedRequests {
		if n := f.waiting.Add(sealedRequest.To, 0); !ended[i] && n < fewest {
			server, fewest = sealedRequest.To, n
		}
	}
	return quota.Owner{string(server[:])}
}

func (f *Forwarder) send(ctx context.Context, epoch uint32, rank uint16, p message.Addressed) message.Outcome {
	waiting := f.waiting.Add(p.To, +1)
	defer f.waiting.Add(p.To, -1)
	if member, ok := f.network.Roster().MemberByKey(p.To); ok {
		return outcome(f.pool.Consult(ctx, member.Addr, rank, p.SealedRequest, message.MaxSealedRequestReply))
	}
	table := f.tables(epoch)
	if table == nil {
		return message.Outcome{Delivery: message.Unlisted}
	}
	node, ok := table.Node(p.To)
	if !ok {
		return message.Outcome{Delivery: message.Unlisted}
	}
	if waiting > maxPerNode {
		return message.Outcome{Delivery: message.Busy, RetryAfter: admission.Hint()}
	}
	// A registration must reach even the replicas that nobody waits for, so this is never withdrawn.
	return outcome(f.pool.Forward(ctx, node.Addr, rank, p.SealedRequest, message.MaxSealedRequestReply))
}

func outcome(reply []byte, err error) message.Outcome {
	if busy, ok := errors.AsType[*rpc.BusyError](err); ok {
		return message.Outcome{Delivery: message.Busy, RetryAfter: busy.RetryAfter}
	}
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return message.Outcome{Delivery: message.Late}
	case err != nil:
		return message.Outcome{Delivery: message.Unreachable}
	}
	return message.Outcome{Delivery: message.Answered, Reply: reply}
}
