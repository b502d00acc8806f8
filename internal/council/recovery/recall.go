package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A restore must give no rival to an amendment that the lost history signed. The command asks the gateways
// for drafts, but the only one that saved a draft may deny it, and no command can call a portal.
// So portals keep each member's draft with its checkpoint, and show it back when they poll.

// sentFile has the hash of the declaration whose signature may have left this member.
const sentFile = "restore-sent"

// ErrRecalled is the health of a member that has withdrawn its declaration.
var ErrRecalled = errors.New(`a portal shows that the council was lost while this member signed an amendment, which must pass first: run "hopscotchd restore" again`)

// ErrOutrun is too.
var ErrOutrun = errors.New(`the council went on after the restore's origin was made, so this member has not signed it. If a restore is still needed, stop the members, and make a new origin`)

// A keepsake is what a portal saves for a member. Without a draft it is the bare checkpoint.
type keepsake struct {
	checkpoint []byte
	draft      record.Roster
	partial    bool
}

const (
	keepsakeMark = "\x00draft"
	// partialMark begins a checkpoint for a witness that may have forgotten a later one, and is still catching up. Its word is worth nothing yet.
	partialMark = "\x00partial"
)

func (k *keepsake) Code(c *wire.Codec) {
	c.Bytes(&k.checkpoint, control.MaxCheckpoint)
	k.draft.Code(c)
}

func open(saved []byte) (k keepsake) {
	if rest, marked := bytes.CutPrefix(saved, []byte(keepsakeMark)); !marked || wire.Unmarshal(rest, &k) != nil {
		k = keepsake{checkpoint: saved}
	}
	k.checkpoint, k.partial = bytes.CutPrefix(k.checkpoint, []byte(partialMark))
	return k
}

// CheckpointIn returns the checkpoint in what a portal has saved.
func CheckpointIn(saved []byte) []byte { return open(saved).checkpoint }

// ForPortal returns what a portal is to save, given the version of its newest roster, and the height that it will then have.
func (w *Witnesses) ForPortal(p record.Portal, version uint32) (saved []byte, parcel control.Parcel, height int64, err error) {
	c, err := w.consign(witness{portal: p})
	w.lock()
	defer w.mu.Unlock()
	if w.drafted == nil || w.drafted.Version <= version {
		return c.checkpoint, c.parcel, c.height, err
	}
	return append([]byte(keepsakeMark), wire.Marshal(&keepsake{checkpoint: c.checkpoint, draft: *w.drafted})...), c.parcel, c.height, err
}

// Recall takes what a portal has saved, and returns the checkpoint in it. It marks the poll as doubtful if that is partial. The poll need not be
// timely, since a restore may be for a wrong time.
func (w *Witnesses) Recall(p record.Portal, q *control.Poll) (checkpoint []byte) {
	k, roster := open(q.Checkpoint), w.Network.Roster()
	genuine := len(k.draft.Signatures) == 1 && w.Network.Follows(k.draft) == nil &&
		w.Signer.Key().Verify(control.DraftStatement(w.Network.ID(), &k.draft), k.draft.Signatures[0].Signature)
	who, said := witness{portal: p}, sound
	q.Doubtful = q.Doubtful || k.partial
	if q.Roster > roster.Version {
		said = ahead
	} else if q.Doubtful {
		said = forgetful
	}
	t := w.lock()
	defer w.mu.Unlock()
	if t.recalls[who] = said; genuine {
		w.drafted, w.receipts[who] = &k.draft, receipt{asked: time.Now(), draft: k.draft.Hash()}
	}
	return k.checkpoint
}

// pendingDraft returns this member's draft of the next roster, if it has made one. The lock must be held.
func (w *Witnesses) pendingDraft() *record.Roster {
	if d := w.drafted; d != nil && d.Version > w.tally.roster.Version && d.SameEra(w.tally.roster) {
		return d
	}
	return nil
}

// Release returns nil once this member may give out its signature on what its operator has declared, and that is then durable.
// If it has drafted a rival, it removes the declaration, and returns ErrRecalled. Its deposits take the draft to the
// gateways, where the operator's next command finds it. Calls must not overlap.
func (w *Witnesses) Release(declared *record.Roster) error {
	outrun := !w.stopAt(declared)
	if sent, err := host.ReadIfWritten(filepath.Join(w.Dir, sentFile)); err != nil || string(sent) == declared.Hash().String() {
		return err // What may have been sent must not be withdrawn.
	}
	t := w.lock()
	// A council of one may be replacing the rosters that it has lost, and so all that followed them.
	harmless, rival := declared.SameEra(t.roster) || declared.Version <= t.roster.Version, w.pendingDraft()
	missing, enough := t.recalling()
	names := t.names(missing)
	w.mu.Unlock()
	// The operator's word is left in place, for the start of the new era.
	_, noWord := os.Stat(filepath.Join(w.Dir, GoAheadFile))
	switch {
	case outrun:
		return errors.Join(ErrOutrun, w.withdraw())
	case harmless:
	case rival != nil:
		return errors.Join(ErrRecalled, w.withdraw())
	case len(missing) > 0 && (time.Since(w.started) < Patience || !enough && noWord != nil):
		return fmt.Errorf(`the restore waits for these portals to show that it misses no amendment: %s. Start them, or see "After a restart" in the operating guide`, names)
	}
	return markSent(w.Dir, declared)
}

// withdraw durably removes a declaration whose signature has not left this member, which may then go on.
func (w *Witnesses) withdraw() error {
	w.lock().ceiling = math.MaxInt64
	w.mu.Unlock()
	return errors.Join(os.Remove(filepath.Join(w.Dir, DeclarationFile)), host.SyncDir(w.Dir))
}

// stopAt lets nothing count as saved beyond the end of a restore that claims to be whole. It reports false if something has already.
func (w *Witnesses) stopAt(declared *record.Roster) bool {
	t := w.lock()
	defer w.mu.Unlock()
	if declared.Whole == nil || declared.SameEra(t.roster) {
		return true
	}
	if t.saved > int64(declared.Whole.Height) {
		return false
	}
	t.ceiling = int64(declared.Whole.Height)
	return true
}

func markSent(dir string, declared *record.Roster) error {
	return host.WriteFile(filepath.Join(dir, sentFile), []byte(declared.Hash().String()), 0o600)
}
