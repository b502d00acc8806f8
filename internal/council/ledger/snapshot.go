package ledger

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/wire"
)

// A snapshot file is a frame with CometBFT's state, and then the Machine's.
// Members take them at the same heights, and they are alike byte for byte.
const (
	keptSnapshots = 2
	snapshotName  = "snapshot-%016x-%x"
	partialPrefix = "partial-"
)

// A snapshot names a snapshot file.
type snapshot struct {
	Height, Size int64
	Hash         [sha256.Size]byte
}

func (s *snapshot) Code(c *wire.Codec) {
	codeInt(c, &s.Height)
	codeInt(c, &s.Size)
	c.Fixed(s.Hash[:])
}

func (s snapshot) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf(snapshotName, s.Height, s.Hash[:]))
}

// measure returns the snapshot that a file of that height is.
func measure(path string, height int64) (snapshot, error) {
	f, err := os.Open(path)
	if err != nil {
		return snapshot{}, err
	}
	defer f.Close()
	h := sha256.New()
	size, err := io.Copy(h, f)
	return snapshot{Height: height, Size: size, Hash: [sha256.Size]byte(h.Sum(nil))}, err
}

// A shelf is the snapshots on the disk, oldest first.
type shelf struct {
	dir  string
	mu   sync.Mutex
	kept []snapshot
}

// openShelf lists the intact snapshots in dir, and removes the others.
func openShelf(dir string) (*shelf, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	sh := &shelf{dir: dir}
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		var height int64
		if _, err := fmt.Sscanf(file.Name(), snapshotName, &height, new([]byte)); err == nil {
			s, err := measure(path, height)
			if err != nil {
				return nil, err
			}
			if s.path(dir) == path {
				sh.put(s)
				continue
			}
		} else if !strings.HasPrefix(file.Name(), partialPrefix) {
			continue
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	return sh, nil
}

func (sh *shelf) list() []snapshot {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return slices.Clone(sh.kept)
}

// put adds the newest snapshot, and returns the oldest that is still kept.
func (sh *shelf) put(s snapshot) snapshot {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.kept = append(sh.kept, s); len(sh.kept) > keptSnapshots {
		os.Remove(sh.kept[0].path(sh.dir)) // or else at the next start
		sh.kept = sh.kept[1:]
	}
	return sh.kept[0]
}

// load loads the newest snapshot into the Machine. It returns nil if there is none.
func (sh *shelf) load(cfg *Config) (*sm.State, error) {
	kept := sh.list()
	if len(kept) == 0 {
		return nil, nil
	}
	f, err := os.Open(kept[len(kept)-1].path(sh.dir))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := bufio.NewReaderSize(f, 1<<20)
	state, err := readState(r)
	if err != nil {
		return nil, err
	}
	if state.ChainID != cfg.Chain {
		return nil, fmt.Errorf("%s belongs to another network; use that network's file, or another directory", sh.dir)
	}
	if err := cfg.Machine.Load(r); err != nil {
		return nil, err
	}
	return state, nil
}

func readState(r io.Reader) (*sm.State, error) {
	_, body, err := readFrame(r)
	if err != nil {
		return nil, err
	}
	var pb cmtstate.State
	if err := pb.Unmarshal(body); err != nil {
		return nil, err
	}
	return sm.FromProto(&pb)
}

func writeState(w io.Writer, state sm.State, m Machine) error {
	state.Version.Software = "" // members may run different releases
	b := bufio.NewWriterSize(w, 1<<20)
	if _, err := b.Write(frame(0, state.Bytes())); err != nil {
		return err
	}
	if err := m.Save(b); err != nil {
		return err
	}
	return b.Flush()
}

// writePartial writes a file that does not count until it is published.
func writePartial(dir string, write func(io.Writer) error) (string, error) {
	f, err := os.CreateTemp(dir, partialPrefix)
	if err != nil {
		return "", err
	}
	if err := errors.Join(write(f), f.Close()); err != nil {
		os.Remove(f.Name())
		return "", err
	}
	return f.Name(), nil
}

// publish durably turns a partial file into a snapshot, or removes it.
func publish(partial string, height int64) (snapshot, error) {
	defer os.Remove(partial)
	s, err := measure(partial, height)
	if err != nil {
		return s, err
	}
	f, err := os.OpenFile(partial, os.O_WRONLY, 0)
	if err != nil {
		return s, err
	}
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		return s, err
	}
	dir := filepath.Dir(partial)
	if err := os.Rename(partial, s.path(dir)); err != nil {
		return s, err
	}
	return s, host.SyncDir(dir)
}

// takeSnapshot holds up consensus only while the state is written out. A
// snapshot that fails costs only disk space until the next.
func (e *engine) takeSnapshot(state sm.State) {
	partial, err := writePartial(e.cfg.Dir, func(w io.Writer) error { return writeState(w, state, e.cfg.Machine) })
	e.wg.Go(func() {
		e.shelving.Lock()
		defer e.shelving.Unlock()
		if err == nil {
			err = e.shelve(partial, state)
		}
		if err != nil {
			e.cfg.Log.Error("could not take a snapshot; check that the disk has room", "err", err)
		}
	})
}

func (e *engine) shelve(partial string, state sm.State) error {
	if kept := e.shelf.list(); kept[len(kept)-1].Height >= state.LastBlockHeight {
		return os.Remove(partial)
	}
	s, err := publish(partial, state.LastBlockHeight)
	if err != nil {
		return err
	}
	if oldest := e.shelf.put(s); oldest.Height > e.blocks.Base() {
		_, _, err = e.blocks.PruneBlocks(oldest.Height, state)
	}
	return errors.Join(err, pruneWAL(e.cfg.Dir))
}

// genesis writes the snapshot that a ledger starts from, with m as it stands.
func genesis(w io.Writer, chain string, m Machine) error {
	doc := &types.GenesisDoc{ChainID: chain, GenesisTime: time.Unix(1, 0).UTC(), ConsensusParams: types.DefaultConsensusParams()}
	doc.ConsensusParams.Block.MaxBytes = maxBlock
	doc.ConsensusParams.Evidence = types.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: 1}
	_, keys := m.Members()
	for _, key := range keys {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: key.comet(), Power: 1})
	}
	state, err := sm.MakeGenesisState(doc)
	if err != nil {
		return err
	}
	return writeState(w, state, m)
}

// Found makes m, as it stands, the first state of the ledger in dir, instead of
// the initial state. Whatever dir held is lost. Every member must do the same.
func Found(dir, chain string, m Machine) error {
	if err := host.MakeDir(dir); err != nil {
		return err
	}
	partial, err := writePartial(dir, func(w io.Writer) error { return genesis(w, chain, m) })
	if err != nil {
		return err
	}
	return (&arrival{partial: partial}).install(dir)
}

// permitFile marks a member that has never held a history. It is kept among the
// data, so a member that has lost its disk is not taken for a new one.
const permitFile = "may-begin"

// AllowBeginning lets the member whose ledger is in dir begin a history, once.
func AllowBeginning(dir string) error {
	if err := host.MakeDir(dir); err != nil {
		return err
	}
	return host.WriteFile(filepath.Join(dir, permitFile), nil, 0o600)
}

// MayBegin reports whether the member whose ledger is in dir has never held a history.
func MayBegin(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, permitFile))
	return err == nil
}

// Lost reports whether dir has no history, although its member is not new.
func Lost(dir string) bool {
	snapshots, _ := filepath.Glob(filepath.Join(dir, "snapshot-*"))
	return len(snapshots) == 0 && !MayBegin(dir)
}

// An arrival is a snapshot that is to replace what the disk holds.
type arrival struct {
	partial string
	commit  *types.Commit // that decided its height; nil at height 0
}

// install goes in an order that leaves the disk blank if it is interrupted.
// What the member has signed is kept.
func (a *arrival) install(dir string) error {
	old, _ := filepath.Glob(filepath.Join(dir, "snapshot-*"))
	for _, path := range append(old, filepath.Join(dir, permitFile), filepath.Join(dir, "blocks.db"), filepath.Join(dir, walDir)) {
		if err := errors.Join(os.RemoveAll(path), host.SyncDir(dir)); err != nil {
			return err
		}
	}
	var height int64
	if a.commit != nil {
		height = a.commit.Height
		db, err := openBlocks(dir)
		if err != nil {
			return err
		}
		// The store does not sync a lone commit, but a later write that is synced does.
		err = store.NewBlockStore(db).SaveSeenCommit(height, a.commit)
		if err := errors.Join(err, db.SetSync([]byte("installed"), []byte{1}), db.Close()); err != nil {
			return err
		}
	}
	_, err := publish(a.partial, height)
	return err
}
