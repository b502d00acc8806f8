package ledger

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb"
	dberrors "github.com/syndtr/goleveldb/leveldb/errors"
	"github.com/syndtr/goleveldb/leveldb/opt"

	"example.com/hopscotch/internal/host"
)

// The folders of a chain's database.
const (
	databaseDir = "blocks.db"
	unwantedDir = "blocks.unwanted" // being deleted
	damagedDir  = "blocks.damaged"  // the last that was found damaged, for the operator
)

// A database holds both blocks and CometBFT's state, so that a copy has them in step.
type database struct {
	dbm.DB
	fail func(error) // if set, is told of damage
}

// openDatabase opens or makes the database in a chain's folder, and checks all of it for damage.
func openDatabase(dir string) (database, error) {
	db, err := dbm.NewGoLevelDB("blocks", dir)
	if err != nil {
		return database{}, err
	}
	all := db.DB().NewIterator(nil, &opt.ReadOptions{DontFillCache: true})
	for all.Next() {
	}
	err = all.Error()
	if all.Release(); err != nil {
		return database{}, errors.Join(err, db.Close())
	}
	return database{DB: db}, nil
}

// Close is left to whoever opened the database.
func (database) Close() error { return nil }

// Get finds nothing once the database is closed, or the engine is ending for its damage. CometBFT
// does not wait for its gossip to end, and would panic at an error.
func (db database) Get(key []byte) ([]byte, error) {
	value, err := db.DB.Get(key)
	if dberrors.IsCorrupted(err) && db.fail != nil {
		db.fail(err)
		return nil, nil
	}
	if errors.Is(err, leveldb.ErrClosed) {
		return nil, nil
	}
	return value, err
}

// An evidenceStore holds members' conflicting votes until they expire, which is after a block or two.
type evidenceStore struct{ *dbm.MemDB }

// Iterator goes through a copy. CometBFT deletes as it goes, and a MemDB's own iterator locks that out for ever if it has over 64 to go.
func (s evidenceStore) Iterator(start, end []byte) (dbm.Iterator, error) {
	all, err := s.MemDB.Iterator(start, end)
	if err != nil {
		return nil, err
	}
	defer all.Close()
	copied := dbm.NewMemDB()
	for ; all.Valid(); all.Next() {
		_ = copied.Set(all.Key(), all.Value()) // which fails only for what no MemDB holds
	}
	return copied.Iterator(start, end)
}

// openStores opens the database, and starts it afresh from a snapshot's state
// unless it holds the block after that.
func (e *engine) openStores(state sm.State, commit *types.Commit) (err error) {
	if err := os.RemoveAll(filepath.Join(e.dir, unwantedDir)); err != nil {
		return err
	}
	if e.db, err = openDatabase(e.dir); err != nil {
		return err
	}
	continues := store.NewBlockStore(e.db).LoadBlockMeta(state.LastBlockHeight+1) != nil
	if !continues {
		if err := errors.Join(e.db.DB.Close(), e.setAside(unwantedDir), os.RemoveAll(filepath.Join(e.dir, unwantedDir))); err != nil {
			return err
		}
		if e.db, err = openDatabase(e.dir); err != nil {
			return err
		}
	}
	e.blocks, e.states = store.NewBlockStore(&e.db), sm.NewStore(&e.db, sm.StoreOptions{})
	if continues || state.LastBlockHeight == 0 {
		return nil
	}
	return errors.Join(e.blocks.SaveSeenCommit(commit.Height, commit), e.states.Bootstrap(state), e.states.SetOfflineStateSyncHeight(commit.Height))
}

// setAside renames the database, so that a crash leaves all of it or none.
func (c *chain) setAside(as string) error {
	as = filepath.Join(c.dir, as)
	if err := os.RemoveAll(as); err != nil {
		return err
	}
	return errors.Join(os.Rename(filepath.Join(c.dir, databaseDir), as), host.SyncDir(c.dir))
}

// mendDatabase is called when the database would not open, or its blocks would not replay as they were saved.
// It returns nil if it has done something about that, and the engine should be opened again.
func (e *engine) mendDatabase(cause error) error {
	if e.db.DB != nil {
		e.db.DB.Close()
	}
	// CometBFT's errors do not tell damage from a full disk.
	probe := filepath.Join(e.dir, "partial-probe")
	if errors.Join(host.WriteFile(probe, make([]byte, 2*maxBlock), 0o600), os.Remove(probe)) != nil {
		return cause
	}
	path, offers := filepath.Join(e.dir, databaseDir), 0
	files, err := os.ReadDir(path)
	if err != nil {
		return cause
	}
	for _, s := range e.heardInEra() {
		if s.Height >= e.signedUpTo {
			offers++
		}
	}
	holdsData := func(file os.DirEntry) bool {
		return slices.Contains([]string{".log", ".ldb", ".sst"}, filepath.Ext(file.Name()))
	}
	switch members := len(e.cfg.Peers()); {
	case !slices.ContainsFunc(files, holdsData):
		return os.RemoveAll(path) // a crash came as it was being made
	case offers >= witnesses(members):
		e.cfg.Log.Warn("the ledger's database is damaged; fetching its blocks again from the other members", "err", cause)
		e.sure.Store(false)
		return errors.Join(dropLog(e.dir), e.setAside(damagedDir))
	case members > 1:
		return fmt.Errorf("the database is damaged, and will be fetched again once more members are up: %w", cause)
	case e.repaired.Swap(true):
		return fmt.Errorf("the database is damaged beyond repair, so the council must be restored from a backup: %w", cause)
	}
	// Nobody else has the blocks. If the repair loses any, signedUpTo shows it.
	e.cfg.Log.Warn("the ledger's database is damaged; trying to repair it", "err", cause)
	if err := os.CopyFS(filepath.Join(e.dir, damagedDir), os.DirFS(path)); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	db, err := leveldb.RecoverFile(path, nil)
	if err != nil {
		return err
	}
	return db.Close()
}
