// Package ledger replicates a deterministic state machine among parties that do
// not trust one another. CometBFT decides the order of entries; this package
// supplies its links, its pool of waiting entries, its signer, snapshots and
// catching up.
//
// It trusts that fewer than a third of the members are faulty. It does not trust
// its own disk to be current: after every start it asks the others what has
// happened, and what it has signed, before it votes.
package ledger

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/door"
	"example.com/hopscotch/internal/host"
)

const (
	// MaxEntry is the size of the largest entry.
	MaxEntry = 256 << 10
	// MaxMembers bounds the number of members.
	MaxMembers = 64

	maxBlock = 1 << 20

	defaultSnapshotBlocks = 2048
	snapshotBytes         = 64 << 20 // of entries, whatever the number of blocks

	reopenDelay = 2 * time.Second
)

// A Key is a member's public Ed25519 key.
type Key [ed25519.PublicKeySize]byte

// A Peer is a member and the address where its ledger listens.
type Peer struct {
	Key  Key
	Addr string
}

// A Machine is the state that a Ledger replicates. Verify and Members may be
// called at any time; the other methods are called one at a time.
type Machine interface {
	// Verify does the costly checks of an entry. Its verdict may depend only on
	// the entry and on the version that Members returns.
	Verify(entry []byte) error
	// Members returns who decides the blocks to come, and a version that grows
	// whenever they or Verify's rules change.
	Members() (version uint64, keys []Key)
	// Apply applies a decided block, whose entries all passed Verify in the
	// state before it. The same entry may be decided more than once. Apply
	// returns a digest of what it did, by which a member that strays is stopped.
	Apply(block [32]byte, entries [][]byte) (digest []byte)
	// Save writes the state. Equal states must give equal bytes.
	Save(w io.Writer) error
	// Load replaces the state by one that Save wrote, or by the initial state
	// if r is empty.
	Load(r io.Reader) error
}

// Config is what a Ledger needs.
type Config struct {
	Dir     string // holds all that the ledger writes
	Chain   string // names the ledger in every vote; at most 50 bytes
	Key     ed25519.PrivateKey
	Machine Machine
	// Peers returns the newest known members, which may be ahead of the Machine.
	Peers func() []Peer
	// Note returns up to 64 bytes for every heartbeat. See Ledger.Notes.
	Note func() []byte
	Host *host.Host
	Log  *slog.Logger
	// SnapshotBlocks is the most blocks between snapshots, or 0 for the default.
	// It must be the same at every member.
	SnapshotBlocks int64
}

// Errors of Submit.
var (
	ErrNotReady = errors.New("this member is catching up, or cut off from the others")
	ErrFull     = errors.New("too many entries are waiting")
)

// A Ledger is one member's part in the replication.
type Ledger struct {
	cfg     Config
	self    Key
	cert    tls.Certificate
	session atomic.Pointer[session]
}

// New returns a Ledger that is idle until Run.
func New(cfg Config) (*Ledger, error) {
	if cfg.SnapshotBlocks == 0 {
		cfg.SnapshotBlocks = defaultSnapshotBlocks
	}
	cert, err := certificate(cfg.Key)
	if err != nil {
		return nil, err
	}
	return &Ledger{cfg: cfg, self: Key(cfg.Key.Public().(ed25519.PublicKey)), cert: cert}, nil
}

// Run takes part in the ledger until ctx ends, and then closes ln. After a
// failure, such as a full disk, it keeps starting afresh from what the disk holds.
func (l *Ledger) Run(ctx context.Context, ln net.Listener) {
	var wg sync.WaitGroup
	defer wg.Wait()
	defer ln.Close()
	conns := make(chan *door.Conn)
	wg.Go(func() { accept(ctx, door.New(ln, 8*MaxMembers), conns) })

	for ctx.Err() == nil {
		if err := l.runSession(ctx, conns); err != nil && ctx.Err() == nil {
			l.cfg.Log.Error("the ledger stopped and will be reopened; check that its disk works and has room", "err", err)
			host.Sleep(ctx, reopenDelay)
		}
	}
}

func accept(ctx context.Context, ln *door.Listener, conns chan<- *door.Conn) {
	for {
		conn, err := ln.Accept()
		if err != nil {
			return
		}
		select {
		case conns <- conn.(*door.Conn):
		case <-ctx.Done():
			conn.Close()
		}
	}
}

// Submit verifies an entry and offers it to all members. It may yet be lost, so
// the caller watches the Machine for its effect and submits it again if need be.
func (l *Ledger) Submit(entry []byte) error {
	s := l.session.Load()
	if s == nil || !s.ready.Load() {
		return ErrNotReady
	}
	height := s.engine.height()
	added, err := s.engine.pool.add(l.self, height, entry)
	if added {
		s.broadcast(entryFrame(height, entry))
	}
	return err
}

// Status is how a Ledger is doing.
type Status struct {
	Ready   bool // it has caught up, and hears enough members to know it
	Voting  bool
	Height  int64
	Linked  int // other members heard lately
	Waiting int // entries
}

// Status returns how the Ledger is doing.
func (l *Ledger) Status() Status {
	s := l.session.Load()
	if s == nil {
		return Status{}
	}
	status := Status{Ready: s.ready.Load(), Linked: len(s.heard())}
	if e := s.engine; e != nil {
		status.Voting, status.Height, status.Waiting = e.voting(), e.height(), e.pool.Size()
	}
	return status
}

// Ready is a cheaper Status().Ready.
func (l *Ledger) Ready() bool {
	s := l.session.Load()
	return s != nil && s.ready.Load()
}

// A Note is what another member's Config.Note returned, at some moment between After and At.
type Note struct {
	Data      []byte
	After, At time.Time
}

// Notes returns the last note of each member heard lately.
func (l *Ledger) Notes() []Note {
	s := l.session.Load()
	if s == nil {
		return nil
	}
	var notes []Note
	for _, b := range s.heard() {
		notes = append(notes, Note{Data: b.Note, After: b.after, At: b.at})
	}
	return notes
}

// quorum is the fewest of n members that can decide a block.
func quorum(n int) int { return 2*n/3 + 1 }

// witnesses is the fewest of n members among whom is one of every quorum, and
// so also an honest one.
func witnesses(n int) int { return n - quorum(n) + 1 }
