package ledger

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/consensus"
)

// CometBFT's write-ahead log holds the messages of the height being decided,
// from which it recovers its locks after a crash.
const (
	walDir  = "wal"
	keptWAL = 3 // full files, of 10 MiB
)

// markWAL makes sure that the log marks the end of that height. CometBFT replays
// only from such a mark, and has written none after a snapshot is installed or
// if it crashed just after saving the block.
func markWAL(path string, height int64) error {
	wal, err := consensus.NewWAL(path)
	if err != nil {
		return err
	}
	if err := wal.Start(); err != nil {
		wal.Group().Close()
		return err
	}
	r, found, err := wal.SearchForEndHeight(height, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
	if found {
		r.Close()
	}
	err = errors.Join(err, wal.Stop())
	wal.Wait()
	if found || err != nil {
		return err
	}
	// All that the log holds is of decided heights, and its end may be torn.
	if err := os.RemoveAll(filepath.Dir(path)); err != nil {
		return err
	}
	if wal, err = consensus.NewWAL(path); err != nil {
		return err
	}
	defer wal.Group().Close()
	return wal.WriteSync(consensus.EndHeightMessage{Height: height})
}

// pruneWAL removes old files, of which CometBFT would keep a gigabyte.
func pruneWAL(dir string) (err error) {
	files, _ := filepath.Glob(filepath.Join(dir, walDir, "wal.[0-9]*"))
	slices.SortFunc(files, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	for _, name := range files[:max(0, len(files)-keptWAL)] {
		err = errors.Join(err, os.Remove(name))
	}
	return err
}
