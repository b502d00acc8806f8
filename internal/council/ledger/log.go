package ledger

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/consensus"

	"example.com/hopscotch/internal/host"
)

// CometBFT's write-ahead log holds whatever other members sent, and is replayed at every start. It only
// saves time, since the signer keeps what binds a member. So a log that has once stopped a start is dropped.

const logFile = "wal"

// readingFile exists while the log is being read. If it is found, reading ended in a panic or a kill.
const readingFile = "reading-log"

// readLog calls read, after dropping the log if it was last read in vain.
func (e *engine) readLog(read func() error) (err error) {
	defer recoverError(&err)
	mark := filepath.Join(e.dir, readingFile)
	if _, err := os.Stat(mark); err == nil {
		e.cfg.Log.Warn("the consensus log could not be replayed, so this member goes on without it")
		if err := dropLog(e.dir); err != nil {
			return err
		}
	}
	if err := os.WriteFile(mark, nil, 0o600); err != nil {
		return err
	}
	if err := read(); err != nil {
		return err
	}
	return os.Remove(mark)
}

func dropLog(dir string) error {
	removeAll(filepath.Join(dir, logFile+".*"))
	return os.RemoveAll(filepath.Join(dir, logFile))
}

// startConsensus replays the log, and starts CometBFT. Starting the node itself would only add its listeners.
func (e *engine) startConsensus() error {
	// If others have lost their logs too, this member may be the only one that can propose the locked block again.
	if l := e.signer.record().Lock; l != nil && l.Height == e.consensus.Height {
		if block, parts, err := decodeBlock(l.Data); err == nil && parts.HasHeader(l.Block.PartSetHeader) {
			e.consensus.ValidBlock, e.consensus.ValidBlockParts = block, parts
		}
	}
	e.pace()
	err := e.readLog(e.comet.Switch().Start)
	if err != nil {
		e.closeLog()
		return fmt.Errorf("replaying the consensus log: %w", err)
	}
	return nil
}

// closeLog cleans up after a replay that panicked. CometBFT closes its log only as its main loop
// ends, and would go on writing to the next engine's. So that loop is started, already told to stop.
func (e *engine) closeLog() {
	defer recoverError(new(error))
	if e.consensus.Stop() != nil || dropLog(e.dir) != nil {
		return
	}
	e.consensus.SetTimeoutTicker(consensus.NewTimeoutTicker())
	if e.consensus.OnStart() == nil {
		e.consensus.Wait()
	}
	e.consensus.OnStop()
}

// markLog makes sure that CometBFT's write-ahead log marks the end of that height.
// It recovers its votes and locks only from such a mark, and has written none after
// a snapshot was fetched, or if it crashed just after saving the block.
func markLog(path string, height int64) error {
	wal, err := consensus.NewWAL(path)
	if err != nil {
		return err
	}
	defer wal.Group().Close()
	r, found, err := wal.SearchForEndHeight(height, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
	if found {
		return r.Close()
	} else if err != nil {
		return err
	}
	// All that the log holds is of decided heights, and its end may be torn.
	return errors.Join(os.Truncate(path, 0), wal.WriteSync(consensus.EndHeightMessage{Height: height}), host.SyncDir(filepath.Dir(path)))
}
