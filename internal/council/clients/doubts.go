package clients

import (
	"maps"
	"sync"

	"example.com/hopscotch/internal/seating"
)

// doubts counts the people who are cut off in each home that is on trial, so that nobody who must move again is sent there.
type doubts struct {
	mu     sync.Mutex
	people map[seating.HomeID]int
}

// add counts one more, and reports whether that makes enough. It then begins again, in case the member's report is lost.
func (d *doubts) add(home seating.HomeID, enough int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.people == nil {
		d.people = map[seating.HomeID]int{}
	}
	if d.people[home]++; d.people[home] < enough {
		return false
	}
	delete(d.people, home)
	return true
}

// keepTo forgets the homes whose trials have ended.
func (d *doubts) keepTo(s *seating.State) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.people, func(home seating.HomeID, _ int) bool { return s.ToDoubt(home) == 0 })
}
