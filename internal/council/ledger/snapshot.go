package ledger

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
)

// A snapshot file holds CometBFT's state, the commit of its last block, and the
// Machine's state. Members take them at the same heights, alike byte for byte.
const (
	snapshotPrefix = "snapshot-"
	snapshotName   = snapshotPrefix + "%016d-%d-%s"
	partialName    = "partial-*"
	keptSnapshots  = 2
	snapshotBytes  = 64 << 20 // of entries between two, or half the state's size if that is more
)

// A snapshot names a snapshot file.
type snapshot struct {
	Height, Size int64
	Hash         string
}

func (s snapshot) name() string { return fmt.Sprintf(snapshotName, s.Height, s.Size, s.Hash) }

// snapshots lists those in dir, oldest first.
func snapshots(dir string) (list []snapshot) {
	files, _ := os.ReadDir(dir) // without the folder there are none
	for _, file := range files {
		var s snapshot
		if _, err := fmt.Sscanf(file.Name(), snapshotName, &s.Height, &s.Size, &s.Hash); err == nil {
			list = append(list, s)
		}
	}
	return list
}

// A listing is the snapshots that a folder had at some time.
type listing struct {
	list []snapshot
	at   time.Time
}

// snapshots lists the engine's own. That is wanted for every status, so it reads the disk once a second.
func (e *engine) snapshots() []snapshot {
	l := e.listed.Load()
	if l == nil || time.Since(l.at) > time.Second {
		l = &listing{snapshots(e.dir), time.Now()}
		e.listed.Store(l)
	}
	return l.list
}

// measure returns the name that a file should have as the snapshot at that height.
func measure(f *os.File, height int64) (snapshot, error) {
	h := sha256.New()
	size, err := io.Copy(h, io.NewSectionReader(f, 0, 1<<62))
	return snapshot{height, size, fmt.Sprintf("%x", h.Sum(nil))}, err
}

// saveSnapshot durably adds a snapshot that passes checkSnapshot, and removes the oldest. If want has
// a hash, no other content is accepted.
func (c *chain) saveSnapshot(want snapshot, census []byte, write func(io.Writer) error) error {
	dir := c.dir
	f, err := os.CreateTemp(dir, partialName)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	w := bufio.NewWriterSize(f, 1<<20)
	failed := errors.Join(write(w), w.Flush(), f.Sync())
	got, err := measure(f, want.Height)
	if err = errors.Join(failed, err); err == nil && want.Hash != "" && got != want {
		err = errors.New("a member sent a snapshot that was not agreed")
	}
	if err == nil {
		err = c.checkSnapshot(io.NewSectionReader(f, 0, got.Size), census)
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(f.Name(), filepath.Join(dir, got.name())), host.SyncDir(dir)); err != nil {
		return err
	}
	for list := snapshots(dir); len(list) > keptSnapshots; list = list[1:] {
		os.Remove(filepath.Join(dir, list[0].name())) // a failure is retried with the next snapshot
	}
	return nil
}

// takeSnapshot saves the Machine as it stood after state's last block.
func (c *chain) takeSnapshot(state sm.State, commit *types.Commit, save func(io.Writer) error, census []byte) error {
	// These differ between members, or point to records that a fetcher lacks.
	state.Version.Software = ""
	state.LastHeightValidatorsChanged = state.LastBlockHeight + 2
	state.LastHeightConsensusParamsChanged = state.LastBlockHeight + 1
	pb, err := state.ToProto()
	if err != nil {
		return err
	}
	return c.saveSnapshot(snapshot{Height: state.LastBlockHeight}, census, func(w io.Writer) error {
		_, stateErr := protoio.NewDelimitedWriter(w).WriteMsg(pb)
		_, commitErr := protoio.NewDelimitedWriter(w).WriteMsg(commit.ToProto())
		return errors.Join(stateErr, commitErr, save(w))
	})
}

var errNoSnapshot = errors.New("the folder has no snapshot of that era")

// loadSnapshot loads the newest snapshot in dir into m, and removes any that it finds damaged.
func loadSnapshot(dir string, m Machine) (*sm.State, *types.Commit, error) {
	list := snapshots(dir)
	if len(list) == 0 {
		return nil, nil, errNoSnapshot
	}
	newest := list[len(list)-1]
	f, err := os.Open(filepath.Join(dir, newest.name()))
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	if got, err := measure(f, newest.Height); err != nil {
		return nil, nil, err
	} else if got != newest {
		return nil, nil, errors.Join(errors.New("removed a damaged snapshot"), f.Close(), os.Remove(f.Name()))
	}
	return readSnapshot(f, m)
}

// readSnapshot loads what takeSnapshot wrote into m.
func readSnapshot(f io.Reader, m Machine) (*sm.State, *types.Commit, error) {
	state, commit, err := readSnapshotHead(f)
	return state, commit, errors.Join(err, m.Load(f))
}

// readSnapshotHead reads what comes before the Machine's state.
func readSnapshotHead(f io.Reader) (*sm.State, *types.Commit, error) {
	var statePB cmtstate.State
	var commitPB cmtproto.Commit
	_, stateErr := protoio.NewDelimitedReader(f, maxBlock).ReadMsg(&statePB)
	_, commitErr := protoio.NewDelimitedReader(f, maxBlock).ReadMsg(&commitPB)
	commit, _ := types.CommitFromProto(&commitPB) // there is none at height 0
	state, err := sm.FromProto(&statePB)
	return state, commit, errors.Join(stateErr, commitErr, err)
}

// removeAll removes the files that match a pattern, or else leaves them for next time.
func removeAll(pattern string) {
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		os.Remove(path)
	}
}

func originPath(dir string, hash [32]byte) string {
	return filepath.Join(dir, fmt.Sprintf("origin-%x", hash))
}

// Found leaves in dir the state from which a network's first era begins: what a
// Machine saved, or nil for its initial state. Only a member that holds an era's
// origin can begin it, so members that have lost their disks never do so again.
func Found(dir string, state []byte) error {
	return writeOrigin(dir, [32]byte{}, state)
}

// AddOrigin leaves in dir the state from which a later era begins, and returns its name.
func AddOrigin(dir string, state []byte) ([32]byte, error) {
	hash := sha256.Sum256(state)
	return hash, writeOrigin(dir, hash, state)
}

// PutBackOrigin is AddOrigin for a member that was given this origin before, and so may have voted in its era.
func PutBackOrigin(dir string, state []byte) ([32]byte, error) {
	hash := sha256.Sum256(state)
	return hash, host.WriteFile(originPath(dir, hash), state, 0o600)
}

// originStamp shows whether an origin has come from a backup. Its era may then have begun long ago.
const originStamp = "stamp"

func writeOrigin(dir string, hash [32]byte, state []byte) error {
	if err := errors.Join(host.Stamp(filepath.Join(dir, originStamp)), host.Stamp(unusedPath(dir, hash))); err != nil {
		return err
	}
	return host.WriteFile(originPath(dir, hash), state, 0o600)
}

// begin turns the era's origin into the first snapshot, and deletes it. It reports whether
// this member had the origin. One that joined the council later only deletes it.
func (c *chain) begin() (bool, error) {
	path := originPath(c.cfg.Dir, c.Origin)
	origin, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return true, err
	}
	if err := c.cfg.Machine.Load(bytes.NewReader(origin)); err != nil {
		return true, err
	}
	if _, keys := c.cfg.Machine.Members(); slices.Contains(keys, c.self) {
		state, err := sm.MakeGenesisState(c.genesis())
		if err != nil {
			return true, err
		}
		stamp := host.Stamp
		if host.Copied(filepath.Join(c.cfg.Dir, originStamp)) {
			stamp = host.SpoilStamp
		}
		if err := stamp(c.stamp()); err != nil {
			return true, err
		}
		if err := c.takeSnapshot(state, new(types.Commit), c.cfg.Machine.Save, nil); err != nil {
			return true, err
		}
	}
	return true, os.Remove(path)
}

// Export brings m to the state after the last block of a chain in dir, which is a
// copy of a member's Config.Dir, and returns that block's height. It checks no signature: see Extract.
func Export(dir, chain string, m Machine) (height int64, err error) {
	defer recoverError(&err)
	dir = filepath.Join(dir, chain)
	state, _, err := loadSnapshot(dir, m)
	if err != nil {
		return 0, err
	}
	db, err := openDatabase(dir)
	if err != nil {
		return 0, err
	}
	defer db.DB.Close()
	blocks := store.NewBlockStore(db)
	for height = state.LastBlockHeight; height < blocks.Height(); height++ {
		block := blocks.LoadBlock(height + 1)
		if block == nil {
			return 0, fmt.Errorf("the copy lacks block %d", height+1)
		}
		m.Apply([32]byte(block.Hash()), block.Txs.ToSliceOfBytes())
	}
	return height, nil
}
