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
// A question needs one place while it waits, and up to four at its end.
const placeSize = 4 << 10

// A Forwarder delivers batches. It is safe for concurrent use.
type Forwarder struct {
	// OnlyReads says that nodes are sent nothing but lookups, which are then withdrawn when their batch ends, as members'
	// requests are. Otherwise they are not, since a registration must reach even the replicas that nobody waits for.
	OnlyReads bool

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

	d := f.address(b)
	defer d.close()
	d.place = f.places.Take(d.awaited(), cancel)
	size := 0
	for _, r := range d.requests {
		size += len(r.Body)
	}
	if d.place == nil || !d.hold(size) {
		return f.allBusy(d.outcomes)
	}

	// A batch needs most of its answers, so busy servers must all shed the same batches.
	// The rank is drawn here, where the sender cannot choose it.
	answered := 0
	for r := range f.pool.Forward(ctx, uint16(rand.Uint32()), message.MaxSealedRequestReply, d.requests) {
		d.end(r)
		if r.Err != nil {
			continue
		}
		answered++
		if !d.hold(len(r.Reply)) {
			break
		}
		if answered == int(b.Want) && answered < len(d.requests) {
			defer time.AfterFunc(b.Linger, cancel).Stop()
		}
	}
	f.backlog.Served()
	return recipient.Gather(b, d.outcomes)
}

func (f *Forwarder) allBusy(outcomes []message.Outcome) *message.Delivered {
	hint := f.backlog.Hint()
	for i := range outcomes {
		outcomes[i] = message.Outcome{Delivery: message.Busy, RetryAfter: hint}
	}
	return &message.Delivered{Outcomes: outcomes}
}

// A delivery is a batch in progress.
type delivery struct {
	*Forwarder
	outcomes []message.Outcome
	requests []rpc.Request
	servers  []server // of those
	charged  int      // which of them has the place
	place    *quota.Claim
	size     int
}

type server struct {
	key   record.Key
	index int // in the batch
	ended bool
}

// address finds the servers of a batch. Those that cannot be asked have their outcomes at once.
func (f *Forwarder) address(b *message.Batch) *delivery {
	n := len(b.SealedRequests)
	d := &delivery{Forwarder: f, outcomes: make([]message.Outcome, n), requests: make([]rpc.Request, 0, n), servers: make([]server, 0, n)}
	for i, r := range b.SealedRequests {
		addr, isMember := f.find(b.Epoch, r.To)
		switch {
		case addr == "":
			d.outcomes[i].Delivery = message.Unlisted
		case f.waiting.Add(r.To, +1) > maxPerNode && !isMember:
			f.waiting.Add(r.To, -1)
			d.outcomes[i] = message.Outcome{Delivery: message.Busy, RetryAfter: admission.Hint()}
		default:
			d.requests = append(d.requests, rpc.Request{Addr: addr, Body: b.SealedRequest(i), Withdraw: isMember || f.OnlyReads, Hasty: isMember})
			d.servers = append(d.servers, server{key: r.To, index: i})
		}
	}
	return d
}

// find returns a server's address, if it is listed.
func (f *Forwarder) find(epoch uint32, key record.Key) (addr string, isMember bool) {
	if member, ok := f.network.Roster().MemberByKey(key); ok {
		return member.Addr, true
	}
	if table := f.tables(epoch); table != nil {
		node, _ := table.Node(key)
		return node.Addr, false
	}
	return "", false
}

// hold takes places for n more bytes, and reports whether there were any.
func (d *delivery) hold(n int) bool {
	more := (d.size+n)/placeSize - d.size/placeSize
	d.size += n
	return more == 0 || d.place.Grow(int64(more))
}

// awaited chooses the server that the batch is charged to: of those still to answer,
// the one with the fewest sealed requests waiting. So a batch is charged to an unresponsive
// server only once the others have answered, when cancelling it loses little.
func (d *delivery) awaited() quota.Owner {
	var key record.Key
	fewest := math.MaxInt
	for i, s := range d.servers {
		if s.ended {
			continue
		}
		if n := d.waiting.Add(s.key, 0); n < fewest {
			d.charged, key, fewest = i, s.key, n
		}
	}
	return quota.Owner{string(key[:])}
}

func (d *delivery) end(r rpc.Result) {
	s := &d.servers[r.Index]
	s.ended, d.outcomes[s.index] = true, outcome(r.Reply, r.Err)
	d.waiting.Add(s.key, -1)
	if r.Index == d.charged {
		d.place.Move(d.awaited())
	}
}

func (d *delivery) close() {
	for _, s := range d.servers {
		if !s.ended {
			d.waiting.Add(s.key, -1)
		}
	}
	if d.place != nil {
		d.place.Close()
	}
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
