// Package rosters changes a member's roster: by an amendment, with the handover of its keys, or by a restore.
//
// It trusts its own operator, and a roster that a threshold of members have signed.
package rosters

import (
	"cmp"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

// AmendmentFile, in a member's directory, has the roster that its operator has approved.
const AmendmentFile = "amendment.json"

// A Keeper follows the rosters for one member, and what its operator wants of the next. It is safe for concurrent use.
type Keeper struct {
	*member.Core
	source *directory.Source // of rosters that did not come by the ledger

	// The amendment and the restore that the operator wants, until they pass.
	approved, declared atomic.Pointer[record.Roster]
	release            atomic.Pointer[release]
	unread             atomic.Pointer[error] // why one of those could not be read
	handover           handover
	inProgress         quota.Counter[record.Key] // each member's requests for a pledge
}

// New returns a keeper that has yet to read its operator's files.
func New(core *member.Core, source *directory.Source) *Keeper {
	return &Keeper{Core: core, source: source}
}

// HasDeclared reports whether the operator has declared a restore.
func (k *Keeper) HasDeclared() bool { return k.declared.Load() != nil }

// Report adds the operator's approval of an amendment, if that is due.
func (k *Keeper) Report(s *state.State, id uint16, report *state.MemberReport) {
	if next := k.approved.Load(); next != nil && s.AwaitsApproval(id, *next) && k.Witnesses.MayApprove(s, id, next) {
		report.Approve = next
	}
}

// Approve records that the operator of the member in dir wants next to be the
// roster. A running member tells the others, and the roster is signed and
// published once a threshold of them have approved the same one.
func Approve(dir string, n *record.Network, next record.Roster) error {
	next, err := state.Proposal(n, next)
	if err != nil {
		return fmt.Errorf("that cannot be the next roster: %w", err)
	}
	return host.WriteJSON(filepath.Join(dir, AmendmentFile), next, 0o600)
}

// readOperatorFiles takes in what the operator has approved and declared.
func (k *Keeper) readOperatorFiles() {
	approved, approvedErr := recovery.ReadRoster(k.Dir, AmendmentFile, k.Network)
	declared, declaredErr := recovery.Declared(k.Dir, k.Network)
	if declaredErr != nil { // its signature may have been given out, so the member must answer nothing
		declared = new(record.Roster)
	}
	k.unread.Store(new(cmp.Or(declaredErr, approvedErr)))
	k.approved.Store(approved)
	k.declared.Store(declared)
}

// CheckRevision returns an error if a roster names other rules than this program's.
// They change how blocks are applied, so this program must not vote under it.
func CheckRevision(r *record.Roster) error {
	r, _ = r.WithoutRelease()
	if r.HasRetiredRules() {
		return fmt.Errorf("roster %d has rules that this hopscotchd no longer follows: go back to the version of protocol revision 2, and pass any amendment with it first", r.Version)
	}
	if r.Extension != record.Rules || r.Params.MinRevision > record.Revision {
		return fmt.Errorf("roster %d needs a newer version of hopscotchd: update it", r.Version)
	}
	return nil
}

// TooOld returns an error if the state has a roster that this program cannot follow.
func (k *Keeper) TooOld() error {
	roster := k.Agreed().Roster()
	if roster.HasRetiredRules() && !k.Network.Roster().HasRetiredRules() {
		return nil // The blocks that lead on from those are not this program's to apply.
	}
	return CheckRevision(roster)
}

// Applied publishes a roster that the state has agreed on. It is told of each block's effects, and of nil after a whole state has been loaded.
func (k *Keeper) Applied(effects *state.Effects) {
	// The old council still decides the block after the one that replaced it. Publishing the
	// new roster before then would tell operators too early that they may stop members.
	agreed, justAmended := k.Agreed(), effects != nil && effects.Amended
	if justAmended || agreed.Roster().Version <= k.Network.Roster().Version {
		return
	}
	if err := k.Network.Extend(agreed.Rosters(0)...); err != nil {
		k.Log.Warn("cannot adopt the new roster", "err", err)
		return
	}
	k.Log.Info("adopted a new roster", "version", k.Network.Roster().Version)
	k.source.SaveRosters()
}
