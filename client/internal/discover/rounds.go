package discover

import (
	"context"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

const (
	// maxRounds is how many batches one question may take. Each goes first to a different
	// gateway, since it may have been the gateway that spoilt the last.
	maxRounds = 3

	// A gateway that has the answers wanted lingers for more, in case some are false.
	// After the first round it waits long enough that a liar's quick answer cannot end it.
	shortLinger = 10 * time.Millisecond
	longLinger  = 250 * time.Millisecond
)

// A round is one request for several servers. It crosses the line once, and so do
// the parts of their replies that are the same.
type round struct {
	number  int // from 0
	request message.Request
	servers []record.Peer
	epoch   uint32 // whose directory lists them, if they are replicas
	want    int    // replies worth waiting for
	timing  timing

	// Its outcome.
	bytes     int  // of the requests and their answers
	delivered bool // some gateway passed it on, and no server was said to be busy
}

// send requests a round: the first until some gateway brings a genuine reply, and a later
// one until some gateway has delivered it. It gives take each genuine reply, with the
// index of its server and what it says of the time.
func (c *Client) send(ctx context.Context, r *round, take func(int, message.Reply, timebound.Witness)) error {
	batch := &message.Batch{Epoch: r.epoch, Want: uint8(r.want), Linger: shortLinger, Deadline: r.timing.most}
	if r.number > 0 {
		batch.Linger = longLinger
	}
	replyKeys := batch.Seal(c.network.ID(), r.request, r.servers)

	c.gateways.moveNth(r.number, first)
	return c.gateways.post(ctx, batch, r.timing, func(x *try) error {
		r.bytes += x.bytes
		var d message.Delivered
		if err := x.reply.Decode(&d); err != nil {
			return err
		}
		genuine, failure := false, errLacking
		for i, outcome := range d.Outcomes[:min(len(d.Outcomes), len(replyKeys))] {
			if outcome.Delivery == message.Busy {
				failure = &gatewayhttp.BusyError{RetryAfter: outcome.RetryAfter}
			}
			if outcome.Delivery != message.Answered || replyKeys[i] == nil {
				continue
			}
			if reply, err := replyKeys[i].Open(d.Reply(i)); err == nil {
				genuine = true
				take(i, reply, timebound.Witness{Said: timebound.Exactly(reply.Time), Sent: x.sent, Received: x.received})
			}
		}
		r.delivered = r.delivered || failure == errLacking
		// Later rounds ask those who were silent, and most likely they still are.
		if genuine || r.number > 0 && r.delivered {
			return nil
		}
		return failure
	})
}
