package seating

import (
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// Only someone inside the border can tell that a relay is blocked. So the ledger notes who has lately been sent to each
// relay, for tried.go, and who has paid to leave it.
// A Sybil can add to either count, but only for a voucher, and only for a relay that it has then been shown.

// throng is how many people it takes to try a relay.
const throng = 4

// comings are the times at which the last few people came to a relay and went, oldest first. Zero is never.
type comings struct {
	sent [throng]int64
	left [3]int64 // of those who paid, and blamed the home
}

// note adds the present time to a list in comings.
func (s *State) note(times []int64) {
	if s.rules >= Revision4Rules {
		copy(times, times[1:])
		times[len(times)-1] = s.now
	}
}

// within reports whether a time is less than d ago.
func (s *State) within(at int64, d time.Duration) bool {
	return at != 0 && s.now-at < d.Milliseconds()
}

// thronged reports whether enough people have just been sent to a relay to try it.
func (s *State) thronged(r *relay) bool { return s.within(r.sent[0], timing.Settle) }
