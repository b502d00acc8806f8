package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// A lone server that is restored with a slow clock may number its era below one that it has lost, and only clients remember that.
// They show it that era's roster, which its own key has signed. It cannot just outbid them: an old copy that is started
// by mistake is shown the same thing, and would discard the living era. So it stops, and its operator says which it is.

// rivalFile has the roster with the highest era that the member has been shown, and cannot follow.
const rivalFile = "restore-rival"

// ErrRival is the health of a member that has stopped for that.
var ErrRival = errors.New(`a client has shown a restore with a later date, which this member's key has signed. If this is an old copy of the server, stop it, and start the right one. ` +
	`If it is the right one, it has gone back, or its clock was slow when it was restored: copy its data to COPY, and give that to "hopscotchd restore"`)

// readRival returns the rivalFile of the member in dir, which is zero only if there is none.
func readRival(dir string) (rival record.Roster, _ error) {
	file, err := os.ReadFile(filepath.Join(dir, rivalFile))
	if host.NeverWritten(err) {
		return rival, nil
	}
	if err == nil {
		err = json.Unmarshal(file, &rival)
	}
	if err != nil {
		return record.Roster{}, fmt.Errorf("cannot read %s, which may show that this server has gone back (%w): give it to the member's user or, if it is damaged, remove it", rivalFile, err)
	}
	return rival, nil
}

// rivalEra is for an operator's command, which has checked that the file can be read.
func rivalEra(dir string) uint32 {
	rival, _ := readRival(dir)
	return rival.Era
}

// newEra draws an era for the member in dir, which follows the newest in n, and any rival.
func newEra(dir string, n *record.Network, now time.Time) (uint32, record.EraName) {
	last := record.Roster{Era: max(n.Roster().Era, rivalEra(dir))}
	return last.NewEra(now)
}

// Rivals is what a running member knows of those. It is safe for concurrent use.
type Rivals struct {
	dir     string
	key     record.Key
	network *record.Network
	era     atomic.Uint32 // the highest that has been read or shown
	read    atomic.Bool
	saving  sync.Mutex
}

// NewRivals returns those of the member in dir.
func NewRivals(dir string, key record.Key, n *record.Network) *Rivals {
	return &Rivals{dir: dir, key: key, network: n}
}

// load reads the file, unless that has been done.
func (r *Rivals) load() error {
	if r.read.Load() {
		return nil
	}
	rival, err := readRival(r.dir)
	if err != nil {
		return err
	}
	r.raise(rival.Era)
	r.read.Store(true)
	return nil
}

func (r *Rivals) raise(era uint32) {
	for was := r.era.Load(); was < era && !r.era.CompareAndSwap(was, era); {
		was = r.era.Load()
	}
}

// Check returns an error while the member must answer nothing.
func (r *Rivals) Check() error {
	err := r.load()
	if r.era.Load() > r.network.Roster().Era {
		return ErrRival
	}
	return err
}

// Show takes a roster from anybody. If the member is the whole council, and has signed it for a later era, it stops.
// That is durable if the result is nil.
func (r *Rivals) Show(shown *record.Roster) error {
	own := r.network.Roster()
	if len(own.Members) > 1 || shown.Era <= own.Era || len(shown.Signatures) != 1 ||
		!r.key.Verify(shown.Statement(r.network.ID()), shown.Signatures[0].Signature) {
		return nil
	}
	r.raise(shown.Era)
	r.saving.Lock()
	defer r.saving.Unlock()
	if kept, err := readRival(r.dir); err != nil || kept.Era >= shown.Era {
		return err
	}
	return host.WriteJSON(filepath.Join(r.dir, rivalFile), shown, 0o600)
}
