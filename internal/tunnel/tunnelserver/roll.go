package tunnelserver

import (
	"sync"

	"example.com/hopscotch/internal/tunnel/resumable"
)

// A Roll lists the connections that come through one relay. The zero Roll is ready, and is safe for concurrent use.
type Roll struct{ conns sync.Map }

// Call pings them all, so that the relay can see which are alive. It returns their number.
func (r *Roll) Call() (n int) {
	for conn := range r.conns.Range {
		conn.(*resumable.Conn).Ping()
		n++
	}
	return n
}
