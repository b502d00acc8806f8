package rosters

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// If the whole council has lost recent history, it stops until its operators declare a restore:
// a threshold of them sign a roster that begins a new era, and that names the state to begin
// from (the origin, made from a backup). There may be no working ledger to carry those signatures,
// so members ask one another for them. A signature cannot be taken back, so a member that has
// given one answers nothing until some roster of that version has passed.

// How often a member asks for rosters that did not come by the ledger.
const (
	AskWhenStopped = time.Second
	askWhenWell    = 30 * time.Second
)

// What a member that has stopped tells its operator.
var (
	ErrWentBack = errors.New(`the council once decided a block that no member in reach has, and stays stopped. Start any member that is down. If all have lost it, see "hopscotchd restore --help"`)
	errDeclared = errors.New("waiting for a threshold of members to declare the same restore, which cannot be taken back")
)

// A release is the last outcome of recovery.Witnesses.Release.
type release struct {
	of      record.Hash
	version uint32
	err     error
}

// Restoring returns what a restore waits for, or why the operator's files cannot be read, or else nil.
func (k *Keeper) Restoring() error {
	if err := k.unread.Load(); err != nil && *err != nil {
		return *err
	}
	if r := k.release.Load(); r != nil && r.err != nil && r.version > k.Network.Roster().Version {
		return r.err
	}
	if k.declared.Load() != nil {
		return errDeclared
	}
	return nil
}

// Follow reads the operator's files, and learns of a restore from the other members or the
// gateways. A member that seems healthy asks too, since all may have disks from an earlier era.
func (k *Keeper) Follow(ctx context.Context) {
	var asked time.Time
	for ; ctx.Err() == nil; host.Sleep(ctx, AskWhenStopped) {
		var keys []byte
		k.View(func(s *state.State) { keys = recovery.PublicKeys(s) })
		recovery.NoteKeys(k.Dir, k.Network.ID(), keys)
		k.readOperatorFiles()
		_, well := k.ID()
		if well {
			k.Witnesses.ReadGoAhead()
		}
		if well && time.Since(asked) < askWhenWell {
			continue
		}
		if next := k.declared.Load(); next != nil && len(next.Signatures) > 0 {
			if next.Version > k.Network.Roster().Version+1 {
				_ = recovery.AddDeclaredRosters(k.Dir, k.Network) // or else in the next round
			}
			err := k.Witnesses.Release(next)
			if k.release.Store(&release{next.Hash(), next.Version, err}); err == nil {
				k.gatherSignatures(ctx, *next)
			}
		}
		k.source.FetchRosters(ctx)
		asked = time.Now()
	}
}

// gatherSignatures adopts a declared roster, if a threshold of members have signed it.
func (k *Keeper) gatherSignatures(ctx context.Context, next record.Roster) {
	ctx, cancel := context.WithTimeout(ctx, member.AnswerTimeout)
	defer cancel()
	next.Signatures = nil
	for a := range k.Members.AskAll(ctx, k.Members.Council(), &control.AskDeclaration{}) {
		var vote record.Vote
		if a.Err != nil || a.Reply.Decode(&vote) != nil {
			continue
		}
		next.Signatures = append(next.Signatures, vote)
		if k.Network.Extend(next) == nil {
			if next.Era == k.Network.Rosters(next.Version - 1)[0].Era {
				k.Log.Warn(`the lost amendment has passed: now run "hopscotchd restore" again`, "version", next.Version)
			} else {
				k.Log.Warn("the council has been restored from a backup", "era", next.Era)
			}
			return
		}
	}
}

// Declaration gives this member's signature on the restore that its operator has declared.
func (k *Keeper) Declaration() message.Reply {
	if next := k.declared.Load(); next != nil && len(next.Signatures) > 0 {
		if r := k.release.Load(); r == nil || r.of != next.Hash() || r.err != nil {
			return k.Busy()
		}
		return message.Answer(&next.Signatures[0])
	}
	return message.Decline(message.Unknown, "this member's operator has declared no restore")
}
