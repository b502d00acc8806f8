package tunnel

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// A Fate is what has become of the other end of a connection, whatever it has left to be read.
type Fate uint8

const (
	Unknown Fate = iota // the connection cannot tell
	Present             // it is there, or will soon be found not to be
	Left                // it finished sending, and is gone
	Failed              // it is gone, and had not finished
)

// Gone reports whether that end is known to read no more.
func (f Fate) Gone() bool { return f == Left || f == Failed }

// FateOf asks conn, if that can tell.
func FateOf(conn net.Conn) Fate {
	if c, ok := conn.(interface{ Fate() Fate }); ok {
		return c.Fate()
	}
	return Unknown
}

const (
	// stallCheck is how often a [Watch] looks at its source.
	stallCheck = 5 * time.Second
	// leftStall is how long the bytes of a source that has [Left] may stand still. They are whole, so they are worth a wait.
	// A slow reader seems to stand still too, since windows open by hundreds of kilobytes. Linux gives a closed socket some minutes.
	leftStall = time.Hour
)

// outlasts reports whether bytes that have stood still for so long are no longer worth keeping.
func outlasts(stall time.Duration, source Fate) bool {
	return source == Failed || source == Left && stall >= leftStall
}

// writerFor returns dst's Write, with a [Watch]'s care for the source. It sees even part of a write as progress.
func writerFor(dst, source net.Conn) func([]byte) (int, error) {
	if FateOf(source) == Unknown {
		if seesDisconnects {
			return dst.Write
		}
		// A socket on Windows can tell only once it has failed. No deadline is set, which there cancels a send.
		watch := NewWatch(source, func() { Abort(dst); Abort(source) })
		return func(p []byte) (int, error) {
			watch.Start()
			defer watch.Stop()
			return dst.Write(p)
		}
	}
	var taken int64
	stream, _ := dst.(interface{ Taken() int64 })
	return func(p []byte) (written int, _ error) {
		for moved := time.Now(); ; {
			dst.SetWriteDeadline(time.Now().Add(stallCheck))
			n, err := dst.Write(p[written:])
			if written += n; !errors.Is(err, os.ErrDeadlineExceeded) {
				return written, err
			}
			if n > 0 {
				moved = time.Now()
			} else if stream != nil && stream.Taken() > taken {
				moved, taken = time.Now(), stream.Taken()
			}
			if outlasts(time.Since(moved), FateOf(source)) {
				Abort(dst) // first, so that it cannot be given a clean end
				Abort(source)
				return written, err
			}
		}
	}
}

// A Watch looks after the source of a copy while that is not being read. A reset is
// otherwise seen only by a read, which never comes if the destination has stopped reading.
type Watch struct {
	source net.Conn
	giveUp func()

	mu    sync.Mutex
	timer *time.Timer
	since time.Time // zero while it is stopped
}

// NewWatch returns a Watch that is stopped. It calls giveUp if the copy stands still and the source is gone.
func NewWatch(source net.Conn, giveUp func()) *Watch { return &Watch{source: source, giveUp: giveUp} }

// Start says that the source is not being read, from now on.
func (w *Watch) Start() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.since = time.Now(); w.timer == nil {
		w.timer = time.AfterFunc(stallCheck, w.check)
	} else {
		w.timer.Reset(stallCheck)
	}
}

// Stop says that the source is being read again, or is no longer of interest.
func (w *Watch) Stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.since = (time.Time{}); w.timer != nil {
		w.timer.Stop()
	}
}

func (w *Watch) check() {
	fate := FateOf(w.source)
	w.mu.Lock()
	stalled := !w.since.IsZero()
	abandoned := stalled && outlasts(time.Since(w.since), fate)
	if stalled && !abandoned {
		w.timer.Reset(stallCheck)
	}
	w.mu.Unlock()
	if abandoned {
		w.giveUp()
	}
}
