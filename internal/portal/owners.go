package portal

import (
	"sync"

	"example.com/hopscotch/internal/proto/record"
)

// maxOwners bounds the private relays whose homes are remembered. Each has cost a puzzle.
const maxOwners = 1 << 16

// owners holds each private relay to one home. Homes are free to make, and each takes a
// place at its replicas. An honest relay's key changes with its home. The zero value is ready to use.
type owners struct {
	mu sync.Mutex
	of map[record.Key]record.Key
}

// bind reports whether owner is the first that a relay has named.
func (o *owners) bind(relay, owner record.Key) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if first, ok := o.of[relay]; ok {
		return first == owner
	}
	if o.of == nil || len(o.of) >= maxOwners {
		o.of = map[record.Key]record.Key{}
	}
	o.of[relay] = owner
	return true
}
