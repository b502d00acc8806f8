package bundler

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// Await ends once only so few are lacking, or none has come in some looks.
	fewLacking, idleLooks = 32, 3
	lookEvery             = 5 * time.Millisecond
)

// Await returns once this member has been sent the newest moves of a proposed block, or they have stopped coming.
// One that is short of processors has yet to open many. It must do so anyway, and to verify them first would triple its work.
func (q *Queue) Await(entries [][]byte, patience time.Duration) {
	var lacking []message.ShortMove
	for _, raw := range entries[max(0, len(entries)-2):] { // Bundles come last, and the very last may be short.
		if e := new(state.Entry); wire.Unmarshal(raw, e) == nil {
			lacking = append(lacking, q.Unchecked(e.Bundle)...)
		}
	}
	for until, idle := time.Now().Add(patience), 0; len(lacking) > fewLacking && idle < idleLooks && time.Now().Before(until); idle++ {
		q.cfg.View(func(*state.State) {}) // None is taken while the last block is being applied.
		time.Sleep(lookEvery)
		before := len(lacking)
		if lacking = q.Unchecked(lacking); len(lacking) < before {
			idle = -1
		}
	}
}

// Unchecked removes from a proposed bundle the moves that this member has been sent too. It knows who sent those, and a signature could show no more.
func (q *Queue) Unchecked(bundle []message.ShortMove) []message.ShortMove {
	q.mu.RLock()
	defer q.mu.RUnlock()
	return slices.DeleteFunc(bundle, func(m message.ShortMove) bool {
		h := q.held[nameOf(&m)]
		return h != nil && h.stage < inBlock && h.move.Equal(&m)
	})
}
