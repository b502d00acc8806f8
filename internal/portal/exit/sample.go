package exit

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	sampleSize = 16
	// One in leastShare of them must still work. An exit that has lost its upstream may keep a few: its provider's own, or a cache's.
	leastShare = 4
)

// A sample holds a few of the sites, or of the names, that have ever worked for clients. It is kept in memory, with no
// user and no time. Each user offers one between two looks, so nobody can crowd out the others' by trying more.
// Its zero value is empty.
type sample struct {
	mu      sync.Mutex
	offered map[string]string // by user
	offers  int               // in all
	kept    []string
}

func (s *sample) offer(user quota.Owner, worked string) {
	key := strings.Join(user, "/")
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offered == nil {
		s.offered = map[string]string{}
	}
	if len(s.offered) < maxCensus {
		s.offered[key] = worked
	}
}

func (s *sample) has(worked string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.kept, worked)
}

// draw forgets who has offered what, and returns the sample. Every offer so far has the same chance of a place.
func (s *sample) draw() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, worked := range s.offered {
		s.offers++
		switch place := rand.IntN(s.offers); {
		case slices.Contains(s.kept, worked):
		case len(s.kept) < sampleSize:
			s.kept = append(s.kept, worked)
		case place < sampleSize:
			s.kept[place] = worked
		}
	}
	clear(s.offered)
	return slices.Clone(s.kept)
}
