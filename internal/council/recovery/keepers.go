package recovery

import (
	"math"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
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
	// A hostile witness could ask for those again in every poll. So each pays in time, lateEach for a byte and repeatEach for a block,
	// for what it is sent twice, and for a snapshot. It gets no more of either while it owes repeatCredit.
	repeatEach   = 10 * time.Millisecond
	repeatCredit = 30 * time.Second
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

// A tab is what a witness has been sent that it did not need for a save.
type tab struct {
	upTo int64     // the last saved block that it has been sent
	paid time.Time // when it will have paid for all
}

// with returns the tab after some blocks, of which those up to a height were saved already, and a piece of so many bytes.
func (t tab) with(s ledger.Stretch, saved int64, piece int, now time.Time) tab {
	cost := time.Duration(piece) * lateEach
	for _, block := range s.Blocks[:max(0, min(t.upTo, s.Last)-s.First+1)] {
		cost += repeatEach + time.Duration(len(block))*lateEach
	}
	return tab{max(t.upTo, min(saved, s.Last)), now.Add(max(0, t.paid.Sub(now)) + cost)}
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
	want, sent, inCredit := t.wants[who], t.tabs[who].upTo, time.Until(t.tabs[who].paid) < repeatCredit
	w.mu.Unlock()
	after, upTo := max(has, saved), max(has, saved)
	if keeper || !remembers {
		upTo = math.MaxInt64
	}
	if keeper && has >= saved-maxBackfill && (has >= sent || inCredit) && w.Ledger.Reaches(has, saved) {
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
	extra := 0
	if stretch.Last > has && inCredit { // Otherwise it saves nothing.
		extra = w.addPiece(&c.parcel, roster, want)
	}
	t = w.lock()
	defer w.mu.Unlock()
	t.noteSent(who, len(c.parcel.Sealed)+extra)
	if t.roster.SameEra(roster) {
		t.tabs[who] = t.tabs[who].with(stretch, saved, extra, time.Now())
	}
	return c, err
}

// addPiece adds to a parcel what a witness wants, if there is room for that, and returns its size.
func (w *Witnesses) addPiece(to *control.Parcel, roster *record.Roster, want *control.Place) int {
	p := w.piece(roster, want)
	if p == nil || len(to.Sealed)+len(p.Sealed) > control.MaxParcel {
		return 0
	}
	to.Piece = p
	return len(p.Sealed)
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
