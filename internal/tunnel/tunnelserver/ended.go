package tunnelserver

import (
	"crypto/rand"
	"time"

	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/resumable"
)

// generationSize is how many sessions end in one generation, unless they take under helloTimeout.
const generationSize = 1 << 14

// endedSessions remembers the IDs of the sessions that ended in this generation and the last. A client whose first
// Hello may have been lost asks again, and opening its session a second time would repeat its requests.
type endedSessions struct{ newer, older generation }

type generation struct {
	tag   tunnel.Generation
	began time.Time
	ids   map[resumable.SessionID]bool
}

func newGeneration() generation {
	g := generation{began: time.Now(), ids: map[resumable.SessionID]bool{}}
	rand.Read(g.tag[:])
	return g
}

// add keeps an ID for at least as long as its first Hello could still arrive.
func (e *endedSessions) add(id resumable.SessionID) {
	if len(e.newer.ids) >= generationSize && time.Since(e.newer.began) > helloTimeout {
		e.older, e.newer = e.newer, newGeneration()
	}
	e.newer.ids[id] = true
}

// mayOpen reports whether it is certain that the session which h names has not ended here.
func (e *endedSessions) mayOpen(h resumable.Hello) bool {
	tag := tunnel.Generation(h.Session[:]) // of the time before the session's first Hello
	recent := h.Turn == 0 || h.Received == 0 && (tag == e.newer.tag || tag == e.older.tag)
	return recent && !e.newer.ids[h.Session] && !e.older.ids[h.Session]
}
