package members

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/blocklog"
	"example.com/hopscotch/internal/server/directory"
)

const (
	diskRetry = time.Second
	// After an answer has been learnt, its poll rests this long for each relay that was looked at.
	restPerRelay = 10 * time.Microsecond
)

// A Follower polls each member separately, so that a slow one holds up no other.
type Follower struct {
	*Client
	View   *View
	Mirror *directory.Mirror
	Dir    string // for the checkpoints
	Blocks *blocklog.Log
	Disk   *host.Faults
	Log    *slog.Logger

	// Switch is called before a roster's members are polled, and must switch the View. Term ends when the roster changes.
	Switch func(term context.Context, roster *record.Roster)
	// Asked is told which relays a member's clients have asked about: the portal's own, and those that it may search for.
	Asked func(member uint16, own []control.Asked, sought []record.Key)
	// Heard is told of the guests that a member has just spoken of.
	Heard func(guests []record.Key)
	// Learn must give the View an answer, and returns how many relays it looked at. Saved says that the answer's checkpoint is durable.
	Learn func(member uint16, changes *control.Changes, saved bool) (work int)
}

// Run polls every member until ctx ends, and starts again whenever the roster changes.
func (f *Follower) Run(ctx context.Context) {
	for ctx.Err() == nil {
		roster := f.Network.Roster()
		term, end := context.WithCancel(ctx)
		f.Switch(term, roster)
		var polls sync.WaitGroup
		for _, m := range roster.Members {
			polls.Go(func() { f.poll(term, m) })
			polls.Go(func() { f.inquire(term, m) })
		}
		for f.Network.Roster() == roster && host.Sleep(ctx, Retry) {
		}
		end()
		polls.Wait()
	}
}

// poll follows one member's changes.
//
// It saves the member's last checkpoint, after any blocks that come with it, and shows it in the next poll. That is how a council
// that has gone back to old disks finds out. It shows only what is on its disk, since members
// answer on the strength of that, and it hands out no grant whose checkpoint is not. The portal need
// not verify a checkpoint, since each member is only shown its own.
func (f *Follower) poll(ctx context.Context, m record.Member) {
	file := CheckpointFile(f.Dir, m.ID)
	q, heights := new(control.Poll), map[uint32]uint64{} // by epoch, up to which it has given its grants
	defer f.Disk.Note(file, nil)
	kept := f.readCheckpoint(ctx, m.ID, file)
	q.Checkpoint, q.Doubtful = kept.Data, !kept.Original
	for ctx.Err() == nil {
		roster := f.Network.Roster()
		q.Roster, q.Reached, q.Wants = roster.Version, f.Mirror.Reached(), f.Blocks.Wants(m.ID)
		present := f.Network.Params().EpochAt(f.Clock.Now())
		last := present + f.Network.Params().Ahead
		delete(heights, present-1)
		q.Epochs = nil
		for epoch := present; epoch <= last; epoch++ {
			q.Epochs = append(q.Epochs, control.Cursor{Epoch: epoch, Since: heights[epoch]})
		}
		var changes control.Changes
		if err := f.Ask(ctx, m.Peer, q, &changes); err != nil {
			f.View.fail(m.ID)
			pause(ctx, err)
			continue
		}
		f.Asked(m.ID, changes.Asked, changes.Sought)
		unasked := func(g control.Grants) bool { return g.Epoch < present || g.Epoch > last }
		changes.Grants = slices.DeleteFunc(changes.Grants[:min(len(changes.Grants), len(q.Epochs))], unasked)
		shown := q.Checkpoint
		saved := f.saveCheckpoint(m.ID, roster, q, &changes)
		if changes.Held { // If that lasts, the member is as good as down.
			f.View.fail(m.ID)
			if !saved || bytes.Equal(shown, changes.Checkpoint) {
				pause(ctx, nil)
			}
			continue
		}
		for _, grants := range changes.Grants {
			if saved { // or else they are asked for again
				heights[grants.Epoch] = changes.Height
			}
		}
		work := len(changes.Asked) + len(changes.Sought) + f.Learn(m.ID, &changes, saved)
		q.Since = changes.Height
		if !saved {
			host.Sleep(ctx, diskRetry)
		}
		host.Sleep(ctx, time.Duration(work)*restPerRelay) // or a hostile member could keep the portal busy
	}
}

// readCheckpoint returns the checkpoint in a file, if there is one. It waits while
// the file cannot be read, since showing none would vouch for any old disk.
func (f *Follower) readCheckpoint(ctx context.Context, member uint16, file string) blocklog.Checkpoint {
	for {
		checkpoint, err := f.Blocks.ReadCheckpoint(member, file)
		f.Disk.Note(file, err)
		if err == nil {
			return checkpoint
		}
		f.Log.Warn("cannot read the council's checkpoint; check the disk", "err", err)
		if !host.Sleep(ctx, diskRetry) {
			return blocklog.Checkpoint{}
		}
	}
}

// CheckpointFile names the file in a Follower's Dir that has a member's checkpoint.
func CheckpointFile(dir string, member uint16) string {
	return filepath.Join(dir, fmt.Sprint("checkpoint-", member))
}

// saveCheckpoint reports whether a checkpoint and its blocks are durable, and if so puts it in the next poll.
// A member has none before its era's first block.
func (f *Follower) saveCheckpoint(member uint16, asked *record.Roster, next *control.Poll, changes *control.Changes) bool {
	checkpoint, parcel, file := changes.Checkpoint, changes.Parcel, CheckpointFile(f.Dir, member)
	if len(checkpoint) == 0 || bytes.Equal(checkpoint, next.Checkpoint) && !next.Doubtful {
		return true
	}
	if !asked.SameEra(f.Network.Roster()) { // The blocks may be of either era.
		return false
	}
	err := f.Disk.Try(func() error {
		if err := f.Blocks.Append(member, asked.Era, parcel); err != nil {
			return err
		}
		return f.Blocks.SaveCheckpoint(member, file, blocklog.Checkpoint{Data: checkpoint, Original: true}) // A member answers only when it is sure.
	})
	f.Disk.Note(file, err)
	if err != nil {
		f.Log.Warn("cannot save the council's checkpoint, so no new grant is used; check the disk", "err", err)
		return false
	}
	next.Checkpoint, next.Doubtful = checkpoint, false
	return true
}
