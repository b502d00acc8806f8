package resumable

import "time"

const (
	// maxLag leaves time for a packet to be lost several times over.
	maxLag = 1200 * time.Millisecond
	// These bound what a lag allows, at first and at least.
	firstAhead, leastAhead = 2 << 20, 2 * ackEvery
)

// A lag keeps no more in flight than the line delivers in maxLag. Most relays take
// less anyway. But a web server, or a kernel other than Linux, would queue a whole [Window].
type lag struct {
	limit int
	rate  float64 // bytes a second that the line has lately shown
	// One frame at a time is timed: where it ends, the bytes in flight with it, and when it was sent.
	end   uint64
	ahead int
	at    time.Time
}

func (l *lag) sent(end uint64, ahead int) {
	if l.ahead == 0 && ahead >= l.limit/4 {
		l.end, l.ahead, l.at = end, ahead, time.Now()
	}
}

func (l *lag) acked(offset uint64) {
	if l.ahead > 0 && offset >= l.end {
		l.rate = float64(l.ahead) / (1 + time.Since(l.at)).Seconds()
		l.limit, l.ahead = int(min(max(l.rate*maxLag.Seconds(), float64(l.limit/2), leastAhead), Window)), 0
	}
}
