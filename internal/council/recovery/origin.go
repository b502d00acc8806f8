package recovery

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/server/directory"
)

// An origin file has the origin, and then the proof from which each operator makes it again: a
// ledger.Extract of the backup and any drafts, their length as a u64, and proofMark. Whoever supplies
// it can choose how old a state is restored, and nothing else. If wholeMark follows, it
// claims that nothing was lost, which each operator checks with the witnesses.
const proofMark, wholeMark = "hopscotch proof", "hopscotch whole"

func proofOf(x *ledger.Extract, drafts *placement.Drafts) wire.Coder {
	return wire.Func(func(c *wire.Codec) {
		x.Code(c)
		wire.List(c, (*[]placement.Draft)(drafts), directory.MaxRecalled)
	})
}

// splitOrigin returns the parts of an origin file. One that was made unchecked has no proof.
func splitOrigin(file []byte) (origin, proof []byte) {
	file, _, _ = cutEra(file)
	return cutPart(bytes.TrimSuffix(file, []byte(wholeMark)), proofMark)
}

// claimsWhole reports whether an origin file says that it lacks nothing.
func claimsWhole(file []byte) bool {
	file, _, _ = cutEra(file)
	return bytes.HasSuffix(file, []byte(wholeMark))
}

// extractIn returns that in an origin file's proof.
func extractIn(file []byte) (x *ledger.Extract, drafts placement.Drafts, _ error) {
	x = new(ledger.Extract)
	if _, proof := splitOrigin(file); wire.Unmarshal(proof, proofOf(x, &drafts)) != nil {
		return nil, nil, ledger.ErrUnsealed
	}
	return x, drafts, nil
}

// wholeIn returns what the roster that begins an era from an origin file is to say of the era before.
func wholeIn(file []byte, n *record.Network) (*record.Whole, error) {
	if !claimsWhole(file) {
		return nil, nil
	}
	x, _, err := extractIn(file)
	if err != nil {
		return nil, err
	}
	if x.Chain != Chain(n) {
		return nil, errors.New("the origin is from before the last restore: make a new one from the copy")
	}
	return n.Roster().WholeAt(uint64(x.Height())), nil
}

// cutPart cuts off a last part that is followed by its length and a mark, if there is one.
func cutPart(file []byte, mark string) (rest, part []byte) {
	rest, marked := bytes.CutSuffix(file, []byte(mark))
	end := len(rest) - 8
	if !marked || end < 0 || binary.BigEndian.Uint64(rest[end:]) > uint64(end) {
		return file, nil
	}
	start := end - int(binary.BigEndian.Uint64(rest[end:]))
	return rest[:start], rest[start:end]
}

// newestEra returns the network as it last was in the newest era whose chain is held.
func newestEra(n *record.Network, held func(chain string) bool) (*record.Network, error) {
	rosters := n.Rosters(0)
	for last := range slices.Backward(rosters) {
		known, err := record.NewNetwork(rosters[0], rosters[1:last+1]...)
		if err != nil || held(Chain(known)) {
			return known, err
		}
	}
	return nil, errors.New("it is not a copy of the data directory of a member of this council")
}

// openBackup returns the ledger's folder in a copy of a member's data directory, and the newest era in that.
func openBackup(data string, n *record.Network) (dir string, known *record.Network, err error) {
	dir = filepath.Join(data, filepath.Base(LedgerDir))
	known, err = newestEra(n, func(chain string) bool { return ledger.MayHaveState(dir, chain) })
	return dir, known, err
}

// AddBackupRosters adds those in a copy of a data directory, or in an origin file, as far as they verify.
// They may list other gateways than n does, and a restore must follow them.
func AddBackupRosters(path string, n *record.Network) error {
	if isDir(path) {
		return addRosters(filepath.Join(path, "network.json"), n)
	}
	file, err := os.ReadFile(path)
	origin, _ := splitOrigin(file)
	if s, err := state.Load(n, origin); err == nil {
		n.Extend(s.Network().Rosters(0)...)
	}
	return err
}

// addRosters adds those in a network file, as far as they verify. It fails if there may be such a file, and it cannot be read.
func addRosters(path string, n *record.Network) error {
	file, err := host.ReadIfWritten(path)
	if kept, err := record.ParseNetwork(file); err == nil && kept.ID() == n.ID() {
		n.Extend(kept.Rosters(0)...)
	}
	return err
}

// Superseded reports whether path is a copy of a data directory from before the newest restore.
func Superseded(path string, n *record.Network) bool {
	_, known, err := openBackup(path, n)
	return err == nil && known.Roster().Era < n.Roster().Era
}

// ReadBackup returns the state in a copy of a member's data directory, of the newest era that it has. It checks nothing.
func ReadBackup(data string, n *record.Network) (*state.State, error) {
	dir, known, err := openBackup(data, n)
	if err != nil {
		return nil, err
	}
	return replayed(known, func(m ledger.Machine) error {
		_, err := ledger.Export(dir, Chain(known), m)
		return err
	})
}

// A Backup is what a copy of a data directory can prove, and the blocks that have been added to that.
type Backup struct {
	extract *ledger.Extract
	from    *mark     // to which the copy had come; nil if it cannot be read, so that no log is taken to know more
	end     mark      // and the extract has
	damage  error     // see ledger.Copy
	added   int64     // blocks
	until   time.Time // the council's time at the last
	loss    error     // why it may lack something that the council has told someone, or nil
}

var errUnasked = errors.New("no witness has been asked")

// OpenBackup reads a copy of a member's data directory.
func OpenBackup(path string, n *record.Network) (*Backup, error) {
	dir, known, err := openBackup(path, n)
	if err != nil {
		return nil, err
	}
	c, err := ledger.ReadCopy(dir, Chain(known), ConsensusKeys(n.Roster()))
	return &Backup{extract: c.Extract, from: &mark{known.Roster().Era, c.Reached}, damage: c.Damage, loss: errUnasked}, err
}

// origin makes an origin file, with all that the council has published since.
func (b *Backup) origin(n *record.Network, published []*placement.Table, drafts []placement.Draft) ([]byte, *recipe, error) {
	origin, r, err := originFrom(b.extract, n, published, drafts, b.loss != nil)
	proof := wire.Marshal(proofOf(b.extract, (*placement.Drafts)(&drafts)))
	file := slices.Concat(origin, proof, binary.BigEndian.AppendUint64(nil, uint64(len(proof))), []byte(proofMark))
	if b.loss == nil {
		file = append(file, wholeMark...)
	}
	return file, r, err
}

// ReadOrigin makes an origin file from a copy of a data directory alone, or checks one that another
// operator has made. It must be a state that the council once had, with all that it has published since.
func ReadOrigin(path string, n *record.Network, published []*placement.Table, drafts ...placement.Draft) ([]byte, error) {
	file, _, err := readOrigin(path, n, published, drafts)
	return file, err
}

func readOrigin(path string, n *record.Network, published []*placement.Table, drafts []placement.Draft) ([]byte, *recipe, error) {
	if isDir(path) {
		b, err := OpenBackup(path, n)
		if err != nil {
			return nil, nil, err
		}
		return b.origin(n, published, drafts)
	}
	file, claimed, err := readOriginFile(path, n, published, drafts...)
	if err != nil {
		return nil, nil, err
	}
	origin, _ := splitOrigin(file)
	x, drafted, err := extractIn(file)
	if err != nil {
		return nil, nil, err
	}
	var certified []*placement.Table // which may be of earlier epochs than the gateways now give
	for _, table := range claimed.Tables() {
		if verified, err := new(table.Directory()).Verify(n); err == nil {
			certified = append(certified, verified)
		}
	}
	if claimed.Network().Roster().Hash() == n.Roster().Hash() {
		n = claimed.Network() // Members may hold different signatures for an amendment that passed outside the ledger.
	}
	own, r, err := originFrom(x, n, certified, drafted, !claimsWhole(file))
	if err == nil && !bytes.Equal(own, origin) {
		err = errors.New("it is not what its backup gives: trust neither it nor whoever made it")
	}
	return file, r, err
}

// ReadUncheckedOrigin is ReadOrigin for a backup that cannot prove itself. The operators vouch for it.
func ReadUncheckedOrigin(path string, n *record.Network, published []*placement.Table, drafts ...placement.Draft) ([]byte, error) {
	if !isDir(path) {
		file, _, err := readOriginFile(path, n, published, drafts...)
		return file, err
	}
	s, err := ReadBackup(path, n)
	if err != nil {
		return nil, err
	}
	return (&recipe{upgrade: true}).recall(s, n, published, drafts)
}

// readOriginFile returns a file and its state, if that has all that the council has published.
func readOriginFile(path string, n *record.Network, published []*placement.Table, drafts ...placement.Draft) ([]byte, *state.State, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	origin, _ := splitOrigin(file)
	s, err := state.Load(n, origin)
	if err != nil {
		return nil, nil, err
	}
	if !claimsWhole(file) && !s.Follows(seating.Revision5Rules) {
		return nil, nil, errors.New("an earlier hopscotchd has made it, whose rules are not safe after a loss: have a new one made from the copy")
	}
	// A gateway may have gained a directory since the file was made. Its draft will do, since the new era signs the same one.
	published = slices.DeleteFunc(slices.Clone(published), func(t *placement.Table) bool {
		return slices.ContainsFunc(s.Drafts(), func(draft *placement.Table) bool { return draft.Header().Same(t.Header()) })
	})
	lacked, err := s.Recall(n, published, drafts...)
	if lacked {
		err = errors.New("the gateways have a roster or a directory that it lacks: if the restore has not passed already, make a new origin from the copy")
	}
	return file, s, err
}

func originFrom(x *ledger.Extract, n *record.Network, published []*placement.Table, drafts []placement.Draft, lossy bool) ([]byte, *recipe, error) {
	s, err := stateAfter(x, n)
	if err != nil {
		return nil, nil, err
	}
	r := &recipe{chain: x.Chain, height: uint64(x.Height()), upgrade: lossy}
	origin, err := r.recall(s, n, published, drafts)
	return origin, r, err
}

// stateAfter returns the state after an extract's last block, if the council once had that.
func stateAfter(x *ledger.Extract, n *record.Network) (*state.State, error) {
	known, err := eraOf(x, n)
	if err != nil {
		return nil, err
	}
	return replayed(known, func(m ledger.Machine) error { return x.Replay(ConsensusKeys(n.Roster()), m) })
}

// ConsensusKeys returns those of a roster's members.
func ConsensusKeys(r *record.Roster) (keys []ledger.Key) {
	for _, member := range r.Members {
		keys = append(keys, ledger.Key(member.ConsensusKey))
	}
	return keys
}

func isDir(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}
