package discover

import (
	"context"
	"time"

	"example.com/hopscotch/internal/front"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/record"
)

const (
	// maxRounds is how many batches one question may take. Each goes first to a different
	// gateway, since it may have been the gateway that spoilt the last.
	maxRounds = 3

	// A gateway that has the answers wanted lingers for more, in case some are false.
	// In a late round it waits long enough that a liar's quick answer cannot end it.
	shortLinger = 10 * time.Millisecond
	longLinger  = 250 * time.Millisecond
)

// A round is a batch of sealed requests, and the keys that open their replies.
type round struct {
	number    int // from 0
	batch     message.Batch
	timing    timing
	replyKeys []*message.Receipt

	bytes     int  // of the posts and their answers
	delivered bool // some gateway passed it on, and no server was said to be busy
}

// add seals a request. A server with an unusable key is sent nothing, and so never answers.
func (r *round) add(network record.Hash, to record.Peer, request message.Request) {
	sealed, replyKey, _ := message.Seal(network, to.Box, request)
	r.batch.Parcels = append(r.batch.Parcels, message.Addressed{To: to.Key, Parcel: sealed})
	r.replyKeys = append(r.replyKeys, replyKey)
}

// send posts a round until some gateway brings a genuine reply. It gives take each of
// those, with the index of its request and what it says of the time.
func (g *Gateways) send(ctx context.Context, r *round, take func(int, message.Reply, timebound.Witness)) error {
	g.moveNth(r.number, first)
	r.batch.Deadline = r.timing.most
	return g.post(ctx, &r.batch, r.timing, func(x *try) error {
		r.bytes += x.bytes
		var d message.Delivered
		if err := x.reply.Decode(&d); err != nil {
			return err
		}
		genuine, failure := false, errLacking
		for i, outcome := range d.Outcomes[:min(len(d.Outcomes), len(r.replyKeys))] {
			if outcome.Fate == message.Busy {
				failure = &front.BusyError{RetryAfter: outcome.RetryAfter}
			}
			if outcome.Fate != message.Answered || r.replyKeys[i] == nil {
				continue
			}
			if reply, err := r.replyKeys[i].Open(d.Reply(i)); err == nil {
				genuine = true
				take(i, reply, timebound.Witness{Said: timebound.Exactly(reply.Time), Sent: x.sent, Received: x.received})
			}
		}
		r.delivered = r.delivered || failure == errLacking
		if genuine {
			return nil
		}
		return failure
	})
}
