package mux

import "time"

const (
	// FirstWindow is each stream's window until its reader sets another.
	FirstWindow = 256 << 10
	// MaxWindow is enough for 300 Mbit/s at 200 ms.
	MaxWindow = 8 << 20
	minWindow = 2 * Reserve
	// A window that is read within harmless is no queue to speak of, and a smaller one would cost processor time.
	harmless = 25 * time.Millisecond
	// slowCredit is how often a slow reader shows its sender that it still reads.
	slowCredit = time.Minute
	// Reserve is what a stream may always have unread, so that stalled streams cannot stop it.
	Reserve = 16 << 10
)

// A window is how far a sender may run ahead of a reader. One that is too small leaves the line idle.
// One that is too large is a queue, and at a relay a call waits in that behind a download. So it grows
// when the reader waits for a sender that waits for it, and shrinks when bytes stand unread.
type window struct {
	size    int
	largest int       // so far. Bytes that were sent under that may still arrive
	read    int       // in this round, which lasts for size bytes
	began   time.Time // that round
	spare   int       // the least that a read in this round has left unread
}

func newWindow() window {
	return window{size: FirstWindow, largest: FirstWindow, spare: MaxWindow, began: time.Now()}
}

// stepOf is how much is queued, read or credited at a time: little on a slow line, and much on a fast one.
func stepOf(window int) int { return window / 8 }

func (w *window) resize(size int) (changed bool) {
	size = min(max(size, minWindow), MaxWindow)
	changed = size != w.size
	*w = window{size: size, largest: max(w.largest, size), spare: MaxWindow, began: time.Now()}
	return changed
}

// noteRead gives up what has stood unread for a whole round, but for a quarter of the window.
func (w *window) noteRead(n, unread int) (changed bool) {
	w.read, w.spare = w.read+n, min(w.spare, unread)
	if w.read < w.size {
		return false
	}
	if time.Since(w.began) < harmless {
		w.spare = 0
	}
	return w.resize(w.size - max(0, w.spare-w.size/4))
}

// beyondReserve is what so many unread bytes of one stream take of [Limits.Shared].
func beyondReserve(unread int) int { return max(0, unread-Reserve) }

// weightOf is what a sender counts for them. That is more, since a stream that is behind also costs
// its reader the reserve, a buffer and goroutines. So the more such streams, the fewer bytes they get.
func weightOf(unread int) int {
	if unread < Reserve {
		return 0
	}
	return unread + Reserve
}

// share is the most that a stream may have unread, when the others leave so much of [Limits.Shared].
// It leaves a quarter of that in turn, so that a few stalled streams do not slow the next.
func share(left int) int { return Reserve + left/4*3 }
