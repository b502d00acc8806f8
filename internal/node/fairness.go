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

// fairness sheds lookups for hot regions, and only while the node is busy, so
// that one member of a home cannot cheaply use up its share.
type fairness struct {
	second    time.Duration
	total     int
	perRegion map[keyspace.RegionSecret]int // in this second
}

// admit counts a lookup, and returns zero or how long the asker should wait.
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
