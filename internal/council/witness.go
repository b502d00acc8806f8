package council

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
)

// The portals are the council's witnesses. Nothing that must last leaves a member until some
// portal has that member's checkpoint for it on its disk: a new identity is told its home only
// then, and a portal saves the checkpoint that comes with a grant before it uses the grant.
// Any one portal will do, so a member whose peers have restarted too must hear them all.

// goAheadAfter gives the portals that are up time to show their checkpoints, before the operator's word is taken.
const goAheadAfter = 3 * time.Second

// ErrCopied is the health of a member that will wait for its operator, unless enough others have kept their disks.
var ErrCopied = errors.New(`this member's data has been copied or lost, and too few others can vouch for it, so the council may have gone back. ` +
	`Start any member that is down. If all were put back from a backup, see "hopscotchd restore --help". If they were only moved, see "After a restart" in the operating guide`)

var errUnsaved = errors.New("no portal has saved the council's checkpoint yet")

// unsavedHomes holds the identities whose homes no saved checkpoint may cover yet. It is no larger than the state.
type unsavedHomes struct {
	mu      sync.Mutex
	heights map[record.Key]int64
	shown   host.Notifier // a portal has shown a checkpoint
}

// noteHomes is called with the state locked, so nobody sees a new identity before it is noted.
func (m *member) noteHomes(identities []record.Key) {
	height := m.ledger.Applying()
	m.unsaved.mu.Lock()
	defer m.unsaved.mu.Unlock()
	for _, identity := range identities {
		if height > 0 {
			m.unsaved.heights[identity] = height
		}
	}
}

// forgetHomes is for when a whole state has been loaded, which the ledger then counts as unsaved.
func (m *member) forgetHomes() {
	m.unsaved.mu.Lock()
	defer m.unsaved.mu.Unlock()
	clear(m.unsaved.heights)
}

// needsWitness reports whether some identity's home cannot be given until a portal saves a newer checkpoint.
func (m *member) needsWitness() bool {
	m.unsaved.mu.Lock()
	defer m.unsaved.mu.Unlock()
	return len(m.unsaved.heights) > 0 || !m.ledger.Saved(0)
}

// awaitWitness returns once a portal has saved a checkpoint that covers an identity's home.
func (m *member) awaitWitness(ctx context.Context, identity record.Key) error {
	for {
		shown := m.unsaved.shown.Next()
		m.unsaved.mu.Lock()
		height := m.unsaved.heights[identity]
		m.unsaved.mu.Unlock()
		if m.ledger.Saved(height) {
			return nil
		}
		if !host.Await(ctx, maxPollWait, shown, nil) {
			return errUnsaved
		}
	}
}

// takeCheckpoint takes the checkpoint in a poll whose signature has been checked.
func (m *member) takeCheckpoint(portal record.Key, req *message.RawRequest, q *control.Poll) {
	roster := m.Network.Roster() // first, since the checkpoint is verified by this one or a later
	m.ledger.ShowSaved(q.Checkpoint)
	m.unsaved.mu.Lock()
	maps.DeleteFunc(m.unsaved.heights, func(_ record.Key, height int64) bool { return m.ledger.Saved(height) })
	m.unsaved.mu.Unlock()
	m.unsaved.shown.Notify()

	// A poll from before this member started may be a replay, with an old checkpoint.
	var signed control.Signed
	if req.Decode(&signed) == nil && m.clock.Now().Sub(signed.Time) < time.Since(m.started) {
		m.portal(portal).shown.Store(&showing{era: roster.Era, doubtful: q.Doubtful, newer: q.Roster > roster.Version})
	}
}

// A showing is what a member remembers of a portal's last poll.
type showing struct {
	era      uint32
	doubtful bool
	newer    bool // it knew a roster that this member did not, and whose members and portals may be others
}

// hearsWitnesses returns nil once every portal, and the gateways, have shown their checkpoints since this
// member started, or the operator has said to go ahead without. A portal that may have forgotten proves
// nothing, which matters if there is a sign that this member has forgotten too. And a portal may lie,
// so against such a sign their word is not enough without another member's.
func (m *member) hearsWitnesses(copied, alone bool) error {
	roster := m.Network.Roster()
	if m.awaitsOffers(roster) {
		return errListening
	}
	var unheard []string
	var unproven bool
	for _, p := range roster.Portals {
		if s := m.portal(p.Key).shown.Load(); s == nil || s.era != roster.Era {
			unheard = append(unheard, nameOf(p))
		} else if s.newer {
			unheard = append(unheard, nameOf(p)+" (which has a newer roster: fetch the newest network file)")
		} else if s.doubtful && copied {
			unproven = true
		}
	}
	unproven = unproven || copied && alone && len(unheard) == 0 // until then a portal may show that it has gone back
	if len(unheard) == 0 && !unproven && m.hearsGateways() || time.Since(m.started) > goAheadAfter && m.takeGoAhead() {
		return nil
	}
	if unproven {
		return ErrCopied
	}
	if len(unheard) == 0 {
		return errNoGateway
	}
	return fmt.Errorf(`most members have just started, and wait for these portals to show that their disks are not old: %s. `+
		`Start them, or see "After a restart" in the operating guide`, strings.Join(unheard, ", "))
}

// nameOf gives a portal's fingerprint, by which a network file lists it, and its key, which its own log shows.
func nameOf(p record.Portal) string {
	return fmt.Sprintf("%s (key %v)", founding.Descriptor{Portal: &p}.Fingerprint(), p.Key)
}

// takeGoAhead reports whether the operator has vouched for this member's disk. That counts for one start only.
func (m *member) takeGoAhead() bool {
	return os.Remove(filepath.Join(m.Dir, goAheadFile)) == nil && host.SyncDir(m.Dir) == nil
}
