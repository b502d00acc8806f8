package discover

import (
	"context"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

const (
	// maxRounds is how many batches one query may take. Each goes first to a different
	// gateway, in case the last one was withholding answers.
	maxRounds = 3

	// Once a gateway has enough replies it waits a little for more, in case some are false.
	// It cannot tell which are, so in the last round it is told to wait for every server.
	shortLinger = 10 * time.Millisecond
	longLinger  = 250 * time.Millisecond
	// ticketLinger is how long it waits for answers without which members that gave no ticket must be asked.
	ticketLinger = 500 * time.Millisecond
)

// A round is one request for several servers. What they share of the request,
// and of their replies, is sent only once.
type round struct {
	number  int // from 0
	request message.Request
	servers []record.Peer
	tickets ticket.Set    // if not nil, it goes under these, and every server has given one
	epoch   uint32        // whose directory lists them, if they are replicas
	want    int           // how many replies the gateway should wait for
	linger  time.Duration // and how long for more after those, if not as usual
	timing  timing
	// mayBeSilent says that the servers' silence is not to be held against the gateway.
	mayBeSilent bool
	// enough, if not nil, has it sent through every gateway at once, until that returns true.
	enough func() bool

	// Its outcome.
	bytes     int  // of the requests and their answers
	delivered bool // some gateway passed it on, and most of the servers were not said to be busy

	gatewayTimes []timebound.Sample // of the gateways that returned a genuine reply
}

// A replyKey opens one server's reply.
type replyKey interface {
	Open(sealed []byte) (message.Reply, error)
}

// seal fills a batch, and returns a key for each server. It is nil for one that cannot be asked.
func (r *round) seal(network record.Hash, b *message.Batch) []replyKey {
	keys := make([]replyKey, len(r.servers))
	if r.tickets == nil {
		for i, key := range b.Seal(network, r.request, r.servers) {
			if key != nil {
				keys[i] = key
			}
		}
		return keys
	}
	tickets := make(ticket.Set, len(r.servers))
	for i, server := range r.servers {
		tickets[i] = *r.tickets.From(server.Key)
	}
	for i, key := range ticket.Seal(b, r.request, tickets) {
		keys[i] = key
	}
	return keys
}

// sendRound tries gateways until one returns a genuine reply or, if the servers may be silent,
// until one says that it delivered the batch. It calls take for each genuine reply, with
// the index of its server and that server's time.
func (c *Client) sendRound(ctx context.Context, r *round, take func(int, message.Reply, timebound.Sample)) error {
	batch := &message.Batch{Epoch: r.epoch, Want: uint8(r.want), Linger: shortLinger, Deadline: r.timing.most}
	if r.number > 0 {
		batch.Linger = longLinger
	}
	if r.linger > 0 {
		batch.Linger = r.linger
	} else if r.number == maxRounds-1 {
		batch.Want = uint8(len(r.servers))
	}
	replyKeys := r.seal(c.network.ID(), batch)

	accept := func(a *attempt) error {
		r.bytes += a.bytes
		var d message.Delivered
		if err := a.reply.Decode(&d); err != nil {
			return err
		}
		genuine, failure, busy := false, errIncomplete, 0
		for i, outcome := range d.Outcomes[:min(len(d.Outcomes), len(replyKeys))] {
			if outcome.Delivery == message.Busy {
				busy, failure = busy+1, &gatewayhttp.BusyError{RetryAfter: outcome.RetryAfter}
			}
			if outcome.Delivery != message.Answered || replyKeys[i] == nil {
				continue
			}
			if reply, err := replyKeys[i].Open(d.Reply(i)); err == nil {
				genuine = true
				take(i, reply, a.sample(reply))
			}
		}
		if genuine {
			r.gatewayTimes = append(r.gatewayTimes, a.sample(a.reply))
		}
		// Any server can say at once that it is busy, so it takes most of them to end the query.
		r.delivered = r.delivered || 2*busy <= len(r.servers)
		if genuine || r.mayBeSilent && r.delivered {
			return nil
		}
		return failure
	}
	if r.enough == nil {
		c.gateways.promoteNth(r.number)
		return c.gateways.send(ctx, batch, r.timing, accept)
	}
	c.gateways.poll(ctx, batch, r.timing.most, func(a *attempt) bool {
		if a.err != nil || accept(a) != nil || !r.enough() {
			return true
		}
		c.gateways.promote(a.route.URL)
		return false
	})
	return nil
}
