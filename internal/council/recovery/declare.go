// Package recovery is how the council survives disks that go back or are lost:
//
//   - tally.go, witnesses.go: how many portals and gateways must save a checkpoint, and be heard after a restart
//   - keepers.go, parcels.go, logcopy.go, unlinked.go: who is given the blocks to keep, and how they are sealed
//   - snapshots.go: what they are given in place of old blocks, and how a restore reads it
//   - deposits.go, drafts.go, amendment.go: what gateways save before a member signs it
//   - recall.go: the drafts that portals save, and a restore must hear of
//   - operator.go: the steps of an operator's command
//   - shelves.go, search.go, recipe.go: fetching the blocks that a backup lacks, from any log and across eras
//   - judge.go: the proof that those are all; testimony.go gathers its evidence, and refusal.go says what it lacks
//   - origin.go: making, from a backup, the state that a new era begins with, and checking another operator's
//   - declare.go: naming that era, and signing the roster that begins it
//   - rival.go: what a council of one does when clients know a later era than its own
//   - revocations.go, restored.go: what members keep in turn, for private relays whose disks go back
//
// It trusts a threshold of operators together, and a Quorum of witnesses. It trusts no backup that cannot prove itself.
package recovery

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// Files in a member's directory. The first three are not in data, which operators wipe and put back.
const (
	DeclarationFile = "restore.json"
	RostersFile     = "restore-from" // the network file that the declaration follows, or in which it has passed
	keysFile        = "council-keys"
	LedgerDir       = "data/ledger"
)

// knowsWhole is the first protocol revision that understands record.Whole.
const knowsWhole = 4

// ErrInterrupted means that the context ended before a declaration was signed.
var ErrInterrupted = errors.New("interrupted, so nothing was signed")

// Declare signs, for the member in dir, the roster that begins the next era from a file that NameEra has returned.
// Two rosters of one version could both pass, so it signs a second only if told to replace the first.
func Declare(ctx context.Context, dir string, seed record.Seed, n *record.Network, origin []byte, replace bool) (*record.Roster, error) {
	next := *n.Roster()
	self, listed := next.MemberByKey(seed.Signer().Key())
	if !listed {
		return nil, fmt.Errorf("the key in %s is not on the council: check --dir", dir)
	}
	if _, next.Era, next.EraName = cutEra(origin); next.Era <= n.Roster().Era {
		return nil, errors.New("the origin is for no new era: if the restore has not passed already, make a new origin from the copy")
	}
	whole, err := wholeIn(origin, n)
	if err != nil {
		return nil, err
	}
	origin, _ = splitOrigin(origin)
	s, err := state.Load(n, origin)
	if err != nil {
		return nil, err
	}
	if err := checkKeys(dir, s); err != nil {
		return nil, err
	}
	next.Version, next.Origin, next.Whole = next.Version+1, sha256.Sum256(origin), whole
	if whole != nil { // Older clients would take their vouchers for void, and delete them once they had others. So they get no others.
		next.Params.MinRevision = max(next.Params.MinRevision, knowsWhole)
	}
	next.FirstEpoch = s.FirstUndrawn(next.Params.EpochAt(time.Unix(int64(next.Era), 0)))
	if err := n.Follows(next); err != nil {
		return nil, fmt.Errorf("the era could never begin: %w", err)
	}
	earlier, err := ReadRoster(dir, DeclarationFile, n)
	if err != nil && !replace {
		return nil, fmt.Errorf("%w. It may have declared another origin: see --replace, and the operating guide", err)
	}
	repeated := earlier != nil && earlier.Hash() == next.Hash()
	if earlier != nil && !repeated && !replace {
		return nil, fmt.Errorf("this member has declared origin %v for era %d, which may yet pass: see --replace, and the operating guide", earlier.Origin, earlier.Era)
	}
	add := ledger.AddOrigin
	if repeated {
		add = ledger.PutBackOrigin // The declaration outlasts the data.
	}
	if _, err := add(filepath.Join(dir, LedgerDir), origin); err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, ErrInterrupted
	}
	next.Signatures = []record.Vote{{Member: self.ID, Signature: seed.Signer().Sign(next.Statement(n.ID()))}}
	if replace { // The operator gives up any amendment too.
		if err := markSent(dir, &next); err != nil {
			return nil, err
		}
	}
	return &next, saveDeclaration(dir, n, next)
}

// DeclareAmendment is Declare for an amendment that the lost history may have signed. It must pass before
// any restore, which would otherwise be its rival. The origin is only checked, and must be made again afterwards.
func DeclareAmendment(ctx context.Context, dir string, seed record.Seed, n *record.Network, origin []byte, next record.Roster) error {
	self, listed := n.Roster().MemberByKey(seed.Signer().Key())
	if !listed {
		return fmt.Errorf("the key in %s is not on the council: check --dir", dir)
	}
	origin, _ = splitOrigin(origin)
	s, err := state.Load(n, origin)
	if err != nil {
		return err
	}
	if err := checkKeys(dir, s); err != nil {
		return err
	}
	if !s.CanPassKeysTo(&next) {
		return errors.New("an amendment may have passed that keeps too few of the backup's members: use a newer copy, or see --replace, and the operating guide")
	}
	if earlier, err := ReadRoster(dir, DeclarationFile, n); err != nil {
		return err
	} else if earlier != nil && earlier.Hash() != next.Hash() {
		return errors.New("an amendment may have passed, and this member has declared its rival: see --replace, and the operating guide")
	}
	if ctx.Err() != nil {
		return ErrInterrupted
	}
	next.Signatures = []record.Vote{{Member: self.ID, Signature: seed.Signer().Sign(next.Statement(n.ID()))}}
	return saveDeclaration(dir, n, next)
}

// saveDeclaration makes next durable, and before it the rosters that it follows. The member may have
// lost those with its data, and the gateways that it still knows may all have been replaced.
func saveDeclaration(dir string, n *record.Network, next record.Roster) error {
	if err := host.WriteFile(filepath.Join(dir, RostersFile), n.File(), 0o600); err != nil {
		return err
	}
	return host.WriteJSON(filepath.Join(dir, DeclarationFile), next, 0o600)
}

// ReadRoster returns the roster in one of the operator's files, if that is yet to pass.
// It fails if there is such a file, and it cannot be read.
func ReadRoster(dir, name string, n *record.Network) (*record.Roster, error) {
	path, next := filepath.Join(dir, name), new(record.Roster)
	file, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(file, next)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read %s (%w): give it to the member's user, or run the command that wrote it again", name, err)
	}
	replacesLost := next.Era > n.Roster().Era && next.Version >= n.Settled()
	if next.Version <= n.Roster().Version && !replacesLost {
		return nil, nil
	}
	return next, nil
}

// Declared returns what the operator of the member in dir has declared, if that is yet to pass. Once it has passed,
// that is durable before the result is nil, so no later restore takes it for one that is being repeated.
func Declared(dir string, n *record.Network) (*record.Roster, error) {
	next, err := ReadRoster(dir, DeclarationFile, n)
	if next != nil || err != nil {
		return next, err
	}
	path := filepath.Join(dir, RostersFile)
	file, err := host.ReadIfWritten(path) // Only a member that has declared something has one.
	var kept []record.Roster
	if json.Unmarshal(file, &kept) == nil && len(kept) > 0 && kept[len(kept)-1].Era < n.Roster().Era {
		err = host.WriteFile(path, n.File(), 0o600)
	}
	return nil, err
}

// AddDeclaredRosters adds those that the member in dir keeps beside its declaration, as far as they verify.
func AddDeclaredRosters(dir string, n *record.Network) error {
	return addRosters(filepath.Join(dir, RostersFile), n)
}
