package blocklog

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// A witness cannot know how old the operators' backups are. So it drops a member's blocks only once it has a
// later snapshot from that member, which is as good as a backup. It asks for one when the member's share of its room runs low.
// So it does if its disk is new or a copy, or another witness has left, since those that have the earlier blocks may go in their turn.
// That should not wait for the council's next snapshot, so it takes the last one, with the blocks since.

const (
	snapshotFile = "snapshot" // in a member's folder; it has parcels too
	arrivingFile = "snapshot-arriving"
	rootedFile   = "rooted"       // a stamp: this disk has had a snapshot
	amongFile    = "rooted-among" // the witnesses that there were then

	// maxBytes bounds the logs of the present members. They aim at a quarter of that, or at half of the room that the disk has for them.
	maxBytes = 32 << 30
	// reviewEvery is for logs that grow slowly.
	reviewEvery = time.Hour
)

// ErrFull is the result of an Append for which there is no room.
var ErrFull = errors.New("a member's blocks have taken their share of the disk, and it has yet to give a snapshot in their place")

// A share is what one member has on the disk.
type share struct {
	files            []string // oldest first
	blocks, snapshot int64    // bytes
}

// shareOf lists what it can read.
func shareOf(folder string) (s share) {
	s.files, _ = files(folder)
	for _, name := range s.files {
		s.blocks += sizeOf(filepath.Join(folder, name))
	}
	s.snapshot = sizeOf(filepath.Join(folder, snapshotFile))
	return s
}

func sizeOf(path string) int64 {
	if info, err := os.Stat(path); err == nil {
		return info.Size()
	}
	return 0
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// review measures the room now and then, as a member adds bytes. It fails if that has none left, and begins a trade long before.
func (l *Log) review(t *tail, added int64) error {
	t.slack -= added
	roster := l.roster()
	if t.slack > 0 && time.Since(t.reviewed) < reviewEvery && roster.Version == t.version {
		return nil
	}
	members, own, total := roster.Members, shareOf(t.folder), int64(0)
	for _, m := range members {
		s := shareOf(l.folder(m.ID))
		total += s.blocks + s.snapshot
	}
	if host.MakeDir(l.dir) == nil {
		l.reserve.fill(total)
	}
	aim, most := l.limit/4, l.limit
	if free, known := host.FreeBytes(l.dir); known { // Hostile members, who are under a third, get under half. The rest can use up the reserve.
		aim, most = min(aim, (free+total)/2), min(most, (free+total)*3/2)
	}
	has, count := own.blocks+own.snapshot, int64(len(members))
	among := witnessesOf(roster)
	switch rooted := t.isRooted(among); {
	case t.trade.Load() != nil:
	case has > aim/count && own.blocks > own.snapshot && len(own.files) > 1:
		t.trade.Store(&trade{among: among, old: own.files[:len(own.files)-1], most: most / count / 2})
	case !rooted:
		t.trade.Store(&trade{among: among, want: control.Soonest, most: most / count / 2})
	}
	left := most/count - has - added
	t.slack, t.reviewed, t.version = min(left/2, 8*fileBytes), time.Now(), roster.Version
	if left < 0 {
		return ErrFull
	}
	return nil
}

// witnessesOf returns a line for each.
func witnessesOf(r *record.Roster) (lines []string) {
	for _, p := range r.Portals {
		lines = append(lines, p.Key.String())
	}
	for _, g := range r.Gateways {
		lines = append(lines, g.URL)
	}
	return lines
}

// isRooted reports whether this disk has had a snapshot since any witness left. If not it removes the stamp, which operators wait for.
func (t *tail) isRooted(among []string) bool {
	stamp := filepath.Join(t.folder, rootedFile)
	then, err := os.ReadFile(filepath.Join(t.folder, amongFile))
	hasLeft := func(witness string) bool { return !slices.Contains(among, witness) }
	if err == nil && exists(stamp) && !host.Copied(stamp) && !slices.ContainsFunc(strings.Fields(string(then)), hasLeft) {
		if len(among) > len(strings.Fields(string(then))) { // A newcomer may leave too. If this fails, that goes unnoticed.
			_ = host.WriteFile(filepath.Join(t.folder, amongFile), []byte(strings.Join(among, "\n")), 0o600)
		}
		return true
	}
	os.Remove(stamp) // or else at the next review
	return false
}

// A trade is of some files, or none, for a snapshot. They were closed before it was asked for, so that covers them whatever their names say.
type trade struct {
	old, among []string // see amongFile
	want       control.Place
	size, most int64 // of what has come, and the most that may
}

// Wants returns what a member should put in its next parcel, or nil. It never waits for the disk.
func (l *Log) Wants(member uint16) *control.Place {
	if present := l.tail(member).trade.Load(); present != nil {
		return &present.want
	}
	return nil
}

// take adds a piece if it is the one that is wanted. After a failure the trade is off, until the next review.
func (t *tail) take(p *control.Piece) {
	present := t.trade.Load()
	if p == nil || present == nil || p.For != present.want {
		return
	}
	next, arriving := *present, filepath.Join(t.folder, arrivingFile)
	next.want = p.Next
	if p.For.Part == 0 {
		next.size = 0
		os.Remove(arriving) // or else its size shows
	}
	at := next.size
	next.size += headerSize + int64(len(p.Sealed))
	saved := next.size <= next.most && sizeOf(arriving) == at && writeParcel(arriving, at, p.Sealed) == nil
	if saved && !p.Last {
		t.trade.Store(&next)
		return
	}
	if !saved || os.Rename(arriving, filepath.Join(t.folder, snapshotFile)) != nil || host.SyncDir(t.folder) != nil {
		os.Remove(arriving) // or else in the next trade
		t.trade.Store(nil)
		return
	}
	t.endTrade(&next)
}

// endTrade drops some files. What it fails to do is left for the next trade.
func (t *tail) endTrade(done *trade) {
	for _, name := range done.old {
		os.Remove(filepath.Join(t.folder, name))
	}
	t.trade.Store(nil)
	noted := host.WriteFile(filepath.Join(t.folder, amongFile), []byte(strings.Join(done.among, "\n")), 0o600)
	if noted == nil && host.Stamp(filepath.Join(t.folder, rootedFile)) == nil {
		t.slack = 0
	}
}
