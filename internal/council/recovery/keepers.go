package recovery

import (
	"math"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
)

// A member gives a witness a checkpoint only with the blocks up to it, unless a quorum have those already. So whoever
// shows a checkpoint holds all before it that others do not, and a restore that hears as many as a restart does can fetch
// all that anyone was told. In a large network only a few witnesses, the keepers, get the blocks. The rest follow with checkpoints alone.

const (
	// spareKeepers is how many there are beyond a quorum, so that nobody waits for the slowest.
	spareKeepers = 2
	// lateAfter is how long a keeper may take over what is wanted, before another witness may take its place.
	lateAfter = time.Second
	// lateEach is added to that for each byte that it is sent. Otherwise a busy member would send a wave's blocks to one witness after another.
	lateEach = time.Second / (2 << 20)
	// maxBackfill is how many saved blocks a keeper may have missed, and still be given them for one more copy.
	maxBackfill = 1024
)

// keepers has what each of them was last found to owe.
type keepers map[witness]debt

type debt struct {
	height int64
	since  time.Time
	had    int64 // when it was last sent a parcel
	sent   int   // the largest parcel since it had that
}

// keeps reports whether a witness that is in touch now is a keeper. It makes it one if a place is free, or another is late.
func (t *tally) keeps(w witness, now time.Time) bool {
	places := QuorumOf(len(t.witnesses)).Save + spareKeepers
	if len(t.witnesses) <= places {
		return true
	}
	owed, is := t.keepers[w]
	if is && t.heights[w] < owed.height {
		return true
	}
	for other, owed := range t.keepers {
		if !is && len(t.keepers) >= places && now.Sub(owed.since) > lateAfter {
			delete(t.keepers, other)
		}
	}
	if !is && len(t.keepers) >= places {
		return false
	}
	t.keepers[w] = debt{height: t.wanted, since: now}
	return true
}

// noteSent gives a keeper time for a parcel. Until it saves one, each repeats the last, and only what is new counts.
func (t *tally) noteSent(w witness, size int) {
	owed, is := t.keepers[w]
	if !is {
		return
	}
	if t.heights[w] > owed.had {
		owed.had, owed.sent = t.heights[w], 0
	}
	owed.since = owed.since.Add(time.Duration(max(0, size-owed.sent)) * lateEach)
	owed.sent = max(owed.sent, size)
	t.keepers[w] = owed
}

// A consignment is what a witness is given at once.
type consignment struct {
	era        uint32
	after      int64 // a height that the witness must have already, or 0
	height     int64
	parcel     control.Parcel
	checkpoint []byte
}

// consign returns what a witness should save next. That reaches what is saved, so that it is never a witness to less.
func (w *Witnesses) consign(who witness) (c consignment, _ error) {
	t := w.lock()
	roster, has, saved, keeper, remembers := t.roster, t.heights[who], t.saved, t.keeps(who, time.Now()), t.words[who] == sound
	want := t.wants[who]
	w.mu.Unlock()
	after, upTo := max(has, saved), max(has, saved)
	if keeper || !remembers {
		upTo = math.MaxInt64
	}
	if keeper && has >= saved-maxBackfill && w.Ledger.Reaches(has, saved) {
		after = has
	}
	stretch, err := w.Ledger.Stretch(after, upTo)
	if err == nil && stretch.Last < saved {
		stretch, err = w.Ledger.Stretch(saved, upTo)
	}
	if err != nil {
		return c, err
	}
	c = consignment{era: roster.Era, height: stretch.Last, checkpoint: stretch.Checkpoint}
	if has > saved {
		c.after = has
	}
	if !remembers && !w.isTip(stretch.Last) { // It may have saved more before this member started.
		c.checkpoint = markPartial(c.checkpoint)
	}
	c.parcel, err = w.seal(roster, stretch)
	size := len(c.parcel.Sealed)
	if stretch.Last > has { // Otherwise it saves nothing.
		c.parcel.Piece = w.piece(roster, want)
	}
	if c.parcel.Piece != nil {
		size += len(c.parcel.Piece.Sealed)
	}
	w.lock().noteSent(who, size)
	w.mu.Unlock()
	return c, err
}

// isTip reports whether this member can have given out no block after a height, even from a disk that it has lost.
func (w *Witnesses) isTip(height int64) bool {
	return w.Ledger.Ready() && height >= w.Ledger.Status().Height
}

func markPartial(checkpoint []byte) []byte {
	if len(checkpoint) == 0 {
		return nil
	}
	return append([]byte(partialMark), checkpoint...)
}
