package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/blocklog"
)

// A lone server's witnesses are lost with it. So its operator may link a folder on another machine's disk into the member's
// directory. Nothing then leaves the member until its blocks are there too, sealed as a witness has them, with the rosters.

// LogCopyLink is that link's name. Unlike a flag, it is found by a restore, and comes back with a backup.
const LogCopyLink = "log-copy"

const (
	copyCheckpointFile = "checkpoint-%d"
	mountedFile        = "log-copy-mounted" // in the member's directory: the last link that led to another disk
	copyRostersFile    = "network.json"
)

// What a lone server says of its log, beside "ok".
var (
	ErrNoLogCopy = metrics.Public(`the council's log is only on this server, so a restore would lose all since the backup. ` +
		`Link a folder on another machine's disk as "log-copy" in the council's directory: see "A network on one server" in the operating guide`)
	errLogCopyIsNear = metrics.Public(`"log-copy" is on the council's own disk, so it would be lost with that: see that the other machine's disk is mounted`)
)

type logCopy struct {
	linked  atomic.Pointer[copyFolder] // nil without the link
	folders sync.Map                   // by its path, each *copyFolder that has been used
	near    atomic.Bool                // it leads to the member's own disk
	shown   atomic.Bool                // the ledger has seen its checkpoint
}

// A copyFolder is where the link leads, or once led. It is used by its own path, so that a write which hangs neither holds up another folder nor ends in it.
type copyFolder struct {
	path string
	log  *blocklog.Log
	disk host.Faults
}

// folderAt returns the one that a link in the member's directory names.
func (w *Witnesses) folderAt(target string) *copyFolder {
	if !filepath.IsAbs(target) {
		dir, _ := filepath.EvalSymlinks(w.Dir) // as ".." in a link is read
		target = filepath.Join(cmp.Or(dir, w.Dir), target)
	}
	target = filepath.Clean(target)
	found, _ := w.copy.folders.LoadOrStore(target, &copyFolder{path: target, log: blocklog.Open(target, w.Network.Roster)})
	return found.(*copyFolder)
}

// try makes a change to the folder, and gives up if that hangs, or ctx ends.
func (f *copyFolder) try(ctx context.Context, change func() error) error {
	defer context.AfterFunc(ctx, f.disk.GiveUp)()
	return f.disk.Try(change)
}

// checkDisk fails if the link leads to the member's own disk, and the same link once led to another. To write under an empty
// mount point would leave the real folder behind, and a restore would believe that.
func (c *logCopy) checkDisk(dir string) error {
	link, mark := filepath.Join(dir, LogCopyLink), filepath.Join(dir, mountedFile)
	target, _ := os.Readlink(link) // A folder in its place has none.
	near, note := host.SameDisk(dir, link), []byte(target+"\n")
	c.near.Store(near)
	noted, err := host.ReadIfWritten(mark)
	switch known := bytes.Equal(noted, note); {
	case err != nil:
		return err
	case near && known:
		return fmt.Errorf("it led to another disk, which is not mounted now. If you have moved the folder here, remove %s", mountedFile)
	case !near && !known:
		return host.WriteFile(mark, note, 0o600)
	}
	return nil
}

// HasLogCopy reports whether the member in dir may have the link, wherever that leads, or a folder in its place.
func HasLogCopy(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, LogCopyLink))
	return !host.NeverWritten(err)
}

// IsLone reports whether a roster is that of a network on one server, which has no witness elsewhere.
func IsLone(r *record.Roster) bool { return len(r.Members) == 1 && len(witnessesOf(r)) <= 2 }

// LogIsElsewhere returns nil if the member keeps a copy of its log on another disk.
func (w *Witnesses) LogIsElsewhere() error {
	switch {
	case w.copy.linked.Load() == nil:
		return ErrNoLogCopy
	case w.copy.near.Load():
		return errLogCopyIsNear
	}
	return nil
}

// AddLogCopyRosters adds those in the copy of the member in dir, as far as they verify.
func AddLogCopyRosters(dir string, n *record.Network) error {
	return addRosters(filepath.Join(dir, LogCopyLink, copyRostersFile), n)
}

func copyCheckpoint(folder string, member uint16) string {
	return filepath.Join(folder, fmt.Sprintf(copyCheckpointFile, member))
}

// logCopyReader returns the copy in a folder. Its reads fail if that is not there, or if the rosters there, which may show a later era, cannot be read.
func logCopyReader(folder string, n *record.Network) blocklog.Reader {
	log := blocklog.Open(folder, n.Roster)
	return blocklog.Reader{Network: n, Log: log, Checkpoint: func(member uint16) (blocklog.Checkpoint, error) {
		_, err := os.Stat(folder)
		if err := errors.Join(err, addRosters(filepath.Join(folder, copyRostersFile), n)); err != nil {
			return blocklog.Checkpoint{}, err
		}
		return log.ReadCheckpoint(member, copyCheckpoint(folder, member))
	}}
}

// copyProvenance says what the checkpoint in the copy is worth to a restore, whose backup had come to a mark.
func copyProvenance(t testimony, stamped bool, from mark) provenance {
	switch ahead := from.isBefore(t); {
	case !(mark{from.era, from.height - 1}).isBefore(t): // The member may have gone on without it, even before the backup.
		return doubtful
	case stamped && ahead:
		return original
	case stamped, ahead: // Earlier programs made no stamp, and on some mounts none lasts.
		return likely
	}
	return doubtful
}

// showLogCopy gives the member the copy's rosters and checkpoint, by which it finds out if the whole server
// has gone back. It returns the height up to which the copy has this member's blocks.
func (w *Witnesses) showLogCopy(ctx context.Context, f *copyFolder) (int64, error) {
	self, _ := w.Network.Roster().MemberByKey(w.Signer.Key())
	read := make(chan blocklog.Checkpoint, 1)
	err := f.try(ctx, func() error {
		checkpoint, err := logCopyReader(f.path, w.Network).Checkpoint(self.ID)
		read <- checkpoint
		if err != nil {
			return err
		}
		return w.copy.checkDisk(w.Dir)
	})
	if err != nil {
		return 0, err
	}
	height := w.Ledger.Show(CheckpointIn((<-read).Data))
	w.copy.shown.Store(true)
	return height, nil
}

// awaitsLogCopy returns an error while a member that has started has not read its copy.
func (w *Witnesses) awaitsLogCopy() error {
	if f := w.copy.linked.Load(); f != nil && !w.copy.shown.Load() {
		return fmt.Errorf("this member waits to read %s, which may show that its disk is old. Mend that, or remove the link: %w", LogCopyLink, cmp.Or(f.disk.Check(), errors.New("it is being read")))
	}
	return nil
}

// keepLogCopy runs until ctx ends.
func (w *Witnesses) keepLogCopy(ctx context.Context) {
	for {
		news, wait := w.news.Next(), calmInterval
		if f := w.noteLink(); f != nil {
			more, err := w.copyLog(ctx, f)
			f.disk.Note(LogCopyLink, err)
			if more {
				wait = 0
			}
		}
		if !host.Await(ctx, wait, news, nil) {
			return
		}
	}
}

// noteLink returns the folder to which the link leads, or nil. Whatever was saved without one may have been told.
func (w *Witnesses) noteLink() (f *copyFolder) {
	if HasLogCopy(w.Dir) {
		target, _ := os.Readlink(filepath.Join(w.Dir, LogCopyLink)) // A folder in its place has none.
		f = w.folderAt(cmp.Or(target, LogCopyLink))
	}
	t := w.lock()
	defer w.mu.Unlock()
	if w.copy.linked.Swap(f) == nil {
		t.uncopied = t.saved
	}
	return f
}

// copyLog adds what the copy lacks, and reports whether it did add some. It reads the copy each time, since another disk may have been mounted there.
func (w *Witnesses) copyLog(ctx context.Context, f *copyFolder) (added bool, _ error) {
	roster := w.Network.Roster()
	has, err := w.showLogCopy(ctx, f)
	self, listed := roster.MemberByKey(w.Signer.Key())
	if err != nil || !listed || !w.Ledger.Ready() {
		return false, err
	}
	stretch, err := w.Ledger.Stretch(has, math.MaxInt64)
	if err != nil {
		return false, nil // The ledger says what is wrong with it.
	}
	parcel, err := w.seal(roster, stretch)
	if err != nil {
		return false, nil // The era has changed.
	}
	loaded, _ := w.Ledger.Loaded()
	t := w.lock()
	if stretch.Last < max(loaded, t.copied, t.uncopied) { // The folder is new or old, and more than this may have been told.
		stretch.Checkpoint = markPartial(stretch.Checkpoint)
	}
	w.mu.Unlock()
	rosters := w.Network.File()
	err = f.try(ctx, func() error {
		if err := writeIfChanged(filepath.Join(f.path, copyRostersFile), rosters); err != nil || stretch.Last <= has {
			return err
		}
		parcel.Piece = w.piece(roster, f.log.Wants(self.ID))
		if err := f.log.Append(self.ID, roster.Era, parcel); err != nil {
			return err
		}
		return f.log.SaveCheckpoint(self.ID, copyCheckpoint(f.path, self.ID), blocklog.Checkpoint{Data: stretch.Checkpoint, Original: true})
	})
	if err != nil {
		return false, err
	}
	t = w.lock()
	defer w.mu.Unlock()
	if t.roster.SameEra(roster) && stretch.Last > t.copied {
		t.copied = stretch.Last
		w.news.Notify()
	}
	return stretch.Last > has, nil
}

// writeIfChanged refuses to write over another network's rosters.
func writeIfChanged(path string, rosters []byte) error {
	held, err := host.ReadIfWritten(path)
	if err != nil || string(held) == string(rosters) {
		return err
	}
	theirs, err := record.ParseNetwork(held)
	if own, _ := record.ParseNetwork(rosters); err == nil && own != nil && own.ID() != theirs.ID() {
		return errors.New("the folder has another network's log")
	}
	return host.WriteFile(path, rosters, 0o600)
}
