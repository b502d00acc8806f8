package resumable

import (
	"cmp"
	"time"
)

const (
	// maxLag leaves time for a packet to be lost several times over.
	maxLag = 1200 * time.Millisecond
	// The best rate stands for bestLife. A frame that waited behind lost packets shows a lower one than the line has.
	bestLife = 4 * time.Second
	// These bound what a lag allows, at first and at least.
	firstAhead, leastAhead = 2 << 20, 2 * ackEvery
)

// A lag keeps no more in flight than the line delivers in maxLag. Most relays take
// less anyway. But a web server, or a kernel other than Linux, would queue a whole [Window].
type lag struct {
	limit int
	rate  float64   // bytes a second that the line has lately shown
	setAt time.Time // when limit was
	marks []mark    // frames that are being timed

	offset, end uint64    // how far bytes have been acknowledged, and sent
	since       time.Time // when that offset was, or when sending began again after it
}

func (l *lag) sent(end uint64, ahead int) {
	if l.offset >= l.end {
		l.since = time.Now()
	}
	l.end = end
	if ahead >= l.limit/4 && (len(l.marks) == 0 || end >= l.marks[len(l.marks)-1].end+uint64(l.limit/16)) {
		l.marks = append(l.marks, mark{acked: end - uint64(ahead), end: end, since: l.since, at: time.Now()})
	}
}

func (l *lag) acked(offset uint64) {
	if offset > l.offset {
		l.offset, l.since = offset, time.Now()
	}
	var m mark
	for ; len(l.marks) > 0 && l.marks[0].end <= offset; l.marks = l.marks[1:] {
		m = l.marks[0]
	}
	if m.at.IsZero() {
		return
	}
	// The bytes count from an acknowledgement, and so must the time. A small frame may be sent long after that.
	took := (1 + time.Since(m.since)).Seconds()
	l.rate, l.setAt = float64(m.end-m.acked)/took, cmp.Or(l.setAt, m.at)
	if limit := int(min(max(float64(offset-m.acked)/took*maxLag.Seconds(), leastAhead), Window)); limit >= l.limit {
		l.limit, l.setAt = limit, time.Now()
	} else if time.Since(l.setAt) > bestLife {
		l.limit = max(limit, l.limit-l.limit/16)
	}
}
