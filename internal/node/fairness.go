package node

import (
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
)

const (
	// lookupBudget is how many lookups a second a node serves to anyone. That
	// is at most about 30 Mbit/s of a volunteer's line.
	lookupBudget = 2000
	// regionShare is how many a second each region gets even beyond it.
	regionShare = 100

	maxRegions = 4096
	maxHint    = 20 * time.Second
)

// fairness refuses lookups for the most popular regions, to protect the node's other
// regions and its bandwidth. It does so only once the node is over its budget.
// Otherwise one hostile client could cheaply use up its whole home's share.
type fairness struct {
	second    time.Duration
	total     int
	perRegion map[keyspace.RegionSecret]int // in this second
}

// admit counts a lookup, and returns zero or how long the client should wait.
func (f *fairness) admit(region keyspace.RegionSecret, now time.Duration) time.Duration {
	if second := now.Truncate(time.Second); second != f.second || f.perRegion == nil {
		*f = fairness{second: second, perRegion: make(map[keyspace.RegionSecret]int)}
	}
	f.total++
	count, ok := f.perRegion[region]
	if ok || len(f.perRegion) < maxRegions {
		f.perRegion[region]++
	}
	if f.total <= lookupBudget || count < regionShare {
		return 0
	}
	// Spread those turned away over the time it would take to serve them.
	backlog := time.Duration(f.total) * time.Second / lookupBudget
	return time.Second + rand.N(min(2*backlog, maxHint))
}
