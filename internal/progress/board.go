package progress

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"example.com/hopscotch/client"
)

// Stopped is the phase of a client that is not running.
const Stopped client.Phase = "stopped"

// A Report is what a running client tells other processes.
type Report struct {
	Running bool   `json:"running"`
	SOCKS   string `json:"socks,omitempty"`
	client.Status
}

// A Board is a file on which a running client posts its report. A lock beside
// it, which ends with the process, keeps a crashed client from seeming connected.
type Board struct {
	dir, socks string
	lock       *flock.Flock
}

func boardFile(dir string) string       { return filepath.Join(dir, "status.json") }
func boardLock(dir string) *flock.Flock { return flock.New(filepath.Join(dir, "status.lock")) }

// OpenBoard opens the board in dir, for a client whose proxy listens on socks.
func OpenBoard(dir, socks string) (*Board, error) {
	b := &Board{dir, socks, boardLock(dir)}
	os.Remove(boardFile(dir))
	b.Post(client.Status{Phase: client.Idle})
	return b, b.lock.Lock()
}

// Post replaces the report. It neither syncs nor fails: a full disk must not
// stop the client, and no report is better than an old one.
func (b *Board) Post(s client.Status) {
	file := boardFile(b.dir)
	data, err := json.Marshal(Report{true, b.socks, s})
	if err != nil || os.WriteFile(file+".new", data, 0o600) != nil || os.Rename(file+".new", file) != nil {
		os.Remove(file)
	}
}

// Close takes the report down.
func (b *Board) Close() {
	b.lock.Close()
	os.Remove(boardFile(b.dir))
}

// ReadBoard returns the report of the client whose directory is dir.
func ReadBoard(dir string) (Report, error) {
	lock := boardLock(dir)
	defer lock.Close()
	r := Report{Status: client.Status{Phase: Stopped}}
	free, err := lock.TryRLock()
	if free || os.IsNotExist(err) {
		return r, nil
	}
	var data []byte
	if err == nil {
		data, err = os.ReadFile(boardFile(dir))
	}
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil {
		return r, fmt.Errorf("cannot read the client's status; is this its user, and is there room on the disk? %w", err)
	}
	return r, nil
}
