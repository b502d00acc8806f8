package relay

import (
	"slices"
	"sync"
	"time"
)

// How much of the past a relay remembers.
const (
	day       = 24 * time.Hour
	keptHours = 48
	keptDays  = 30
)

// A period is what a relay did in one hour, or one day by UTC.
type period struct {
	Start  time.Time `json:"start"`
	People int64     `json:"people"` // the most at once
	Bytes  int64     `json:"bytes"`
}

// A series is the latest periods of one length, oldest first and with none missing.
type series []period

// advanced returns a copy of s that has n periods, and ends with the one that holds now.
func (s series) advanced(now time.Time, length time.Duration, n int) series {
	next := make(series, n)
	for i := range next {
		start := now.UTC().Truncate(length).Add(-time.Duration(n-1-i) * length)
		next[i].Start = start
		if old := slices.IndexFunc(s, func(p period) bool { return p.Start.Equal(start) }); old >= 0 {
			next[i] = s[old]
		}
	}
	return next
}

func (s series) last() *period { return &s[len(s)-1] }

// A history counts people and bytes over time. It holds an address only while that has a
// connection, so it cannot tell a person who returns from a new one. Only the days are
// saved, since on a quiet relay the hours would show when one person was online.
//
// It is safe for concurrent use.
type history struct {
	mu          sync.Mutex
	connections map[string]int // by address
	most        int64          // addresses at once, since the last update
	total       int64          // bytes, at the last update
	hours, days series
}

// arrive counts a connection from an address, until leave is called.
func (h *history) arrive(address string) (leave func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.connections[address]++
	h.most = max(h.most, int64(len(h.connections)))
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.connections[address]--; h.connections[address] == 0 {
			delete(h.connections, address)
		}
	}
}

// update adds all that has happened since the last update to the present hour and day, given
// the bytes carried since the relay started. It returns how many people are connected, and
// both series, which are never changed afterwards.
func (h *history) update(now time.Time, total int64) (people int64, hours, days series) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hours, h.days = h.hours.advanced(now, time.Hour, keptHours), h.days.advanced(now, day, keptDays)
	total = max(total, h.total) // Another caller may have read it later, and come first.
	for _, p := range []*period{h.hours.last(), h.days.last()} {
		p.People, p.Bytes = max(p.People, h.most), p.Bytes+total-h.total
	}
	h.most, h.total = int64(len(h.connections)), total
	return h.most, h.hours, h.days
}
