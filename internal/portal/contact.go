package portal

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// A contact records the portal's round trips to the council. They leave from
// the egress as probes do, so while they go on unbroken, a probe that fails
// says something about the relay. A pause, a partition in either direction and
// a restart all show as a gap. It is safe for concurrent use.
type contact struct {
	mu      sync.Mutex
	since   time.Time // the end of the last gap
	last    time.Time
	members map[uint16]time.Time
}

func (c *contact) note(member uint16, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.last) > contactGap {
		c.since = now
	}
	if c.members == nil {
		c.members = make(map[uint16]time.Time)
	}
	c.last, c.members[member] = now, now
}

// unbroken returns the latest stretch of time that has no gap.
func (c *contact) unbroken() (since, until time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.since, c.last
}

// quorum reports whether enough members to commit a report have answered lately.
func (c *contact) quorum(roster *record.Roster, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	heard := 0
	for _, m := range roster.Members {
		if now.Sub(c.members[m.ID]) < quorumGap {
			heard++
		}
	}
	return heard >= int(roster.Threshold)
}

// ping does not wait for one answer before the next question, so that distance
// makes no gaps.
func (p *portal) ping(ctx context.Context, m *member) {
	var pings sync.WaitGroup
	defer pings.Wait()
	for wait := rand.N(pingEvery); sleep(ctx, wait); wait = pingEvery {
		pings.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 2*contactGap)
			defer cancel()
			if sent := time.Now(); p.client.Ping(ctx, m.Addr) == nil {
				m.lag.Note(time.Since(sent))
				p.contact.note(m.ID, time.Now())
			}
		})
	}
}

// ownLag returns how slow the portal's own link is: the lag of the median
// member, so that no few can change it. The caller holds p.mu.
func (p *portal) ownLag() time.Duration {
	lags := []time.Duration{0}
	for _, m := range p.members {
		lags = append(lags, m.lag.Worst())
	}
	slices.Sort(lags)
	return lags[len(lags)/2]
}

// findTime sets the clock by a row of nodes, if the council is not there to do it.
func (p *portal) findTime(ctx context.Context) {
	const farthest = 1000 // epochs by which the wall clock may be wrong
	for sleep(ctx, time.Second) && !p.clock.IsSet() {
		guess, _ := p.epochs()
		for off := range uint32(farthest) {
			if table := cmp.Or(p.atlas.Table(guess-off), p.atlas.Table(guess+off)); table != nil {
				row, _ := table.Proof(rand.N(table.Header().Rows))
				p.client.Poll(ctx, row.Replicas, &message.Ping{}, p.clock)
				break
			}
		}
	}
}
