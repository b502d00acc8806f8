package directory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// ErrOtherEpoch means that a source answered for an epoch that was not asked for.
var ErrOtherEpoch = errors.New("the directory is for another epoch")

// ErrForked means that lookups may fail throughout some epoch.
var ErrForked = errors.New(`the council has certified two directories for one epoch: tell its members, and see "Restore the council" in the operator's guide`)

// A Mirror holds every directory from the last epoch's to the furthest issued. Each
// is a signed file that never changes, so a restart needs no council. It is safe for
// concurrent use.
type Mirror struct {
	source *Source
	forked atomic.Pointer[keyspace.Header] // the latest second header for an epoch

	// The epochs of files that did not verify, each with the newest roster at the time. Such a file
	// may lack only a later roster, and be the last copy. Only Open and Run use this.
	doubtful map[uint32]uint32

	keeping sync.Mutex // held while a directory is added, so that the one served is the one saved

	mu     sync.RWMutex
	tables map[uint32]*placement.Table
}

// Reached is [Source.Reached].
func (m *Mirror) Reached() time.Time { return m.source.Reached() }

// Open returns a Mirror with the files that it finds and can verify. Call Run to keep it current.
func Open(cfg Config) *Mirror {
	m := &Mirror{source: NewSource(cfg), doubtful: map[uint32]uint32{}, tables: make(map[uint32]*placement.Table)}
	for _, file := range m.source.files() {
		var epoch uint32
		if _, err := fmt.Sscanf(file.Name(), directoryFile, &epoch); err != nil {
			continue
		}
		if file.Name() == fmt.Sprintf(directoryFile, epoch) {
			m.load(epoch)
		} else { // left by a write that did not finish
			os.Remove(filepath.Join(cfg.Dir, file.Name()))
		}
	}
	return m
}

// Unread says whether Open or KeepDrafts failed to read rosters, a directory or a draft. A witness must not run
// then, since it would deny what it has confirmed, and write over it. Call it before Run.
func (m *Mirror) Unread() error { return m.source.unread }

// load serves an epoch's file if it verifies. Otherwise the file stays until it is replaced or outdated.
func (m *Mirror) load(epoch uint32) {
	m.doubtful[epoch] = m.source.Network.Roster().Version
	if t, err := verifyDirectory(m.source.Network, epoch, m.source.load(fmt.Sprintf(directoryFile, epoch))); err == nil {
		delete(m.doubtful, epoch)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.tables[epoch] = t
	}
}

// reconsider tries the doubtful files again if a roster has come since.
func (m *Mirror) reconsider() {
	for epoch, roster := range m.doubtful {
		if m.Table(epoch) != nil {
			delete(m.doubtful, epoch)
		} else if roster != m.source.Network.Roster().Version {
			m.load(epoch)
		}
	}
}

// Table returns an epoch's directory, or nil if it has none, or only one that a restore has voided.
func (m *Mirror) Table(epoch uint32) *placement.Table {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if t := m.tables[epoch]; t != nil && !t.Header().Void(m.source.Network) {
		return t
	}
	return nil
}

// compare raises the alarm if h is a second certified header for its epoch. The
// Mirror keeps the first, which nodes and clients may already be using.
func (m *Mirror) compare(h keyspace.Header) {
	held, raised := m.Table(h.Epoch), m.forked.Load()
	alreadyRaised := raised != nil && raised.Epoch >= h.Epoch
	if held == nil || held.Header().Same(h) || alreadyRaised {
		return
	}
	if _, err := h.Verify(m.source.Network); err == nil {
		m.forked.Store(&h)
		m.source.Log.Error(ErrForked.Error(), "epoch", h.Epoch, "held", held.Header().Root, "offered", h.Root)
	}
}

// Check is a health check: it reports whether the present directory is cached, whether
// every directory is the only one for its epoch, and whether all are on the disk.
func (m *Mirror) Check() error {
	if m.Ahead() < 0 {
		return m.source.WhyNoDirectory()
	}
	if h := m.forked.Load(); h != nil {
		if held := m.Table(h.Epoch); held != nil && !held.Header().Same(*h) && !h.Void(m.source.Network) {
			return ErrForked
		}
	}
	return m.source.CheckDisk()
}

// Ahead returns for how many epochs after this one the Mirror can do without
// the council, or -1 if it lacks even this one's directory.
func (m *Mirror) Ahead() int {
	now, n := m.source.Network.Params().EpochAt(m.source.Clock.Now()), uint32(0)
	for m.Table(now+n) != nil {
		n++
	}
	return int(n) - 1
}

// Run keeps the directories, the rosters and the clock current until ctx ends.
func (m *Mirror) Run(ctx context.Context) {
	defer m.source.saveAgain()
	Follow(ctx, min(m.source.Network.Params().Epoch/4, 30*time.Second), nil, func() bool {
		// It asks about every epoch, in order to compare those that it has.
		offered, headers := m.source.Refresh(ctx, func(uint32) bool { return false })
		m.reconsider()
		for _, h := range headers {
			m.compare(h)
		}
		fetched := true
		for _, epoch := range offered {
			if m.lacks(epoch) && !m.fetch(ctx, epoch) {
				fetched = false
			}
		}
		m.prune(m.source.remove)
		return fetched && m.Ahead() > 0 && m.source.Clock.IsSet()
	})
}

// lacks reports whether the Mirror has no directory for an epoch, or one whose signatures
// a later roster has voided. The new council signs that one again.
func (m *Mirror) lacks(epoch uint32) bool {
	t := m.Table(epoch)
	return t == nil || !m.source.certified(t.Header())
}

// WatchRosters asks the council for later rosters far more often than Run does, until ctx ends.
// Gateways use it, because operators and clients learn of an amendment from them.
func (m *Mirror) WatchRosters(ctx context.Context) {
	s := m.source
	for host.Sleep(ctx, rosterInterval) {
		round, cancel := context.WithTimeout(ctx, rosterInterval)
		var offers sync.WaitGroup
		for a := range s.Client.AskAll(round, s.Client.Council(), message.AskRosters(s.Network)) {
			if a.Err == nil {
				_, _ = s.takeUpdate(a.Reply) // A bad answer adds nothing.
				if offer := NextRoster(s.Network, a.Reply); offer != nil {
					offers.Go(func() { _, _ = s.Client.Ask(round, a.From, offer) })
				}
			}
		}
		offers.Wait()
		cancel()
		s.SaveRosters()
	}
}

// keep saves a directory before it serves it: after the loss of the council,
// the mirrors' disks are the only record of what was issued. If the disk fails, lookups
// must still go on: the directory is served, and each refresh tries to save it again.
func (m *Mirror) keep(t *placement.Table) {
	m.keeping.Lock()
	defer m.keeping.Unlock()
	epoch := t.Header().Epoch
	if !m.lacks(epoch) {
		return
	}
	m.source.save(fmt.Sprintf(directoryFile, epoch), wire.Marshal(new(t.Directory()))) // without any unsigned bytes that followed it
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tables[epoch] = t
}

func (m *Mirror) fetch(ctx context.Context, epoch uint32) (ok bool) {
	take := func(reply message.Reply) error {
		t, err := verifyDirectory(m.source.Network, epoch, reply.Body)
		if err == nil {
			m.keep(t)
		}
		return err
	}
	return m.source.Fetch(ctx, &control.AskDirectory{Epoch: epoch}, 1, take) > 0
}

func verifyDirectory(n *record.Network, epoch uint32, encoded []byte) (*placement.Table, error) {
	var d placement.Directory
	if err := wire.UnmarshalPrefix(encoded, &d); err != nil {
		return nil, err
	}
	if d.Header.Epoch != epoch {
		return nil, ErrOtherEpoch
	}
	return d.Verify(n)
}

// prune drops the outdated directories. Every request needs the lock, and a busy
// disk can take many seconds over a removal, so the files go after it is released.
func (m *Mirror) prune(remove func(path string) error) {
	m.mu.Lock()
	outdated := Outdated(m.source.Config, m.tables)
	for _, epoch := range outdated {
		delete(m.tables, epoch)
	}
	m.mu.Unlock()
	if m.source.Clock.IsSet() { // An unverified file must not outdate another.
		outdated = append(outdated, Outdated(m.source.Config, m.doubtful)...)
	}
	for _, epoch := range outdated {
		delete(m.doubtful, epoch)
		name := fmt.Sprintf(directoryFile, epoch)
		m.source.abandon(name)
		remove(filepath.Join(m.source.Dir, name))
	}
}

// Outdated returns the epochs in held that ended before the previous one began. A clock that
// the council has not confirmed may be far ahead, so it is then ignored, and an epoch is outdated
// only by one that was issued just after that. A later one proves nothing: it may date from a
// jump of the council's time, which a restore has undone.
func Outdated[T any](cfg Config, held map[uint32]T) (epochs []uint32) {
	p := cfg.Network.Params()
	confirmed, now := cfg.Clock.IsSet(), p.EpochAt(cfg.Clock.Now())
	for epoch := range held {
		_, overtaken := held[epoch+p.Ahead+4]
		if confirmed && int64(epoch) < int64(now)-1 || !confirmed && overtaken {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}
