package discover

import (
	"context"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

// Doubts are the times that gateways and portals gave, when no gateway brought the council's. They are nil if one did.
// It is safe for concurrent use.
type Doubts struct {
	mu    sync.Mutex
	times []timebound.Sample
}

// Add notes that it is at least as late as someone says.
func (d *Doubts) Add(sample timebound.Sample) {
	if d != nil && sample.Said.Known() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.times = append(d.times, sample)
	}
}

// CheckTime comes before a lookup whose relays will be returned, and not just dialled. A machine cannot tell that
// it was paused, so the council is asked the time however good the span looks. If the usual gateways
// bring no answer, all are tried, since any may be the only honest one.
func (c *Client) CheckTime(ctx context.Context) (doubts *Doubts, _ error) {
	// Connecting is outside the time limit, which a slow line or a useless tunnel would otherwise use up.
	if err := c.gateways.connect(ctx); err != nil {
		return nil, err
	}
	limit := min(line.Patience(c.Line().RTT()), maxPoll)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	usual, cancelUsual := context.WithTimeout(ctx, limit/2)
	defer cancelUsual()
	if c.askTime(usual) {
		return nil, nil
	}

	doubts = new(Doubts)
	roster := c.network.Roster()
	batch := &message.Batch{Want: uint8(roster.Threshold), Linger: longLinger, Deadline: time.Second}
	replyKeys := batch.Seal(c.network.ID(), &message.Ping{}, peers(roster.Members))
	c.gateways.poll(ctx, batch, batch.Deadline, func(a *attempt) bool {
		var d message.Delivered
		var times []timebound.Sample
		if a.err == nil && a.reply.Decode(&d) == nil {
			for i, outcome := range d.Outcomes[:min(len(d.Outcomes), len(replyKeys))] {
				if outcome.Delivery != message.Answered || replyKeys[i] == nil {
					continue
				}
				if reply, err := replyKeys[i].Open(d.Reply(i)); err == nil {
					times = append(times, a.sample(reply))
				}
			}
		}
		if c.syncClock(roster, times) {
			c.gateways.promote(a.route.gateway.URL)
			doubts = nil
			return false
		}
		doubts.Add(a.sample(a.reply))
		return true
	})
	return doubts, nil
}

// Apply passes on the outcome of a lookup, but refuses it if one of its leases has ended by any of the times.
func (d *Doubts) Apply(r Result, err error) (Result, error) {
	if d == nil {
		return r, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, sample := range d.times {
		said := sample.At(host.Steady())
		for _, relay := range r.Relays {
			if !said.Before(relay.Expires()) {
				r.Relays, r.Majority, r.Unsure = nil, false, true
				return r, &RetryError{lookup.DefaultHint, NoTime}
			}
		}
	}
	return r, err
}

func peers(members []record.Member) (list []record.Peer) {
	for _, m := range members {
		list = append(list, m.Peer)
	}
	return list
}
