package relay

import (
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
)

// A clock takes the network's time from the replicas, who will judge the
// relay's leases by it, and from the portal while no replica has spoken lately.
type clock struct {
	*host.Clock

	mu         sync.Mutex
	trustUntil time.Time // the replicas' word stands until then
}

// fromPortal reports whether it moved the clock noticeably, as does fromReplicas.
func (c *clock) fromPortal(t time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().After(c.trustUntil) && c.set(t)
}

// fromReplicas takes the median of a row's answers, but only if a majority of
// the whole row is near it. Otherwise two liars among the first four to answer
// could choose the time.
func (c *clock) fromReplicas(times []time.Time, replicas int, p record.Params) bool {
	median, near := host.Median(times), 0
	for _, t := range times {
		if t.Sub(median).Abs() <= p.Slack()/2 {
			near++
		}
	}
	if near < keyspace.Majority(replicas) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trustUntil = time.Now().Add(p.Lease)
	return c.set(median)
}

func (c *clock) set(t time.Time) bool {
	jumped := t.Sub(c.Now()).Abs() > time.Second
	c.Set(t)
	return jumped
}
