// Package ledger replicates a deterministic state machine among members that do not trust
// one another. It runs CometBFT for consensus, and adds what that leaves out:
//
//   - phase.go, run.go: the phases that a member goes through after a start
//   - links.go, peer.go: connections through the host's dialer, and a status that members poll from one another
//   - pool.go: a fair quota of waiting entries for each member
//   - turns.go: which proposers are not waited for
//   - catchup.go, snapshot.go, database.go: fetching the blocks or the snapshot that a member lacks
//   - audit.go: the check of each snapshot, before older ones are dropped for it
//   - gate.go, log.go, unstick.go: what keeps other members, or a bad log, from stopping CometBFT
//   - checkpoint.go, signer.go, forgot.go: the rules that stop a member with an old disk from answering, or voting twice
//   - migrate.go: the switch from an earlier program's rules
//   - backup.go, extract.go: the signatures by which a copy of a disk proves itself, and the blocks that are replayed onto it
//   - export.go: the blocks that are given to others to keep
//   - witness.go: whose word a member takes, after a start, that its disk is not old
//
// It trusts that fewer than a third of the members are faulty. It does not trust
// its own disk to be current: after every start it asks the others what has
// happened, and what it has signed, before it votes or answers.
package ledger

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.com/hopscotch/internal/host"
)

// Bounds. Sizes are in bytes.
const (
	MaxEntry      = 256 << 10
	MaxNote       = 8 << 10
	MaxCheckpoint = 8 << 10
	MaxMembers    = 64

	maxBlock    = 4 << 20
	reopenDelay = 2 * time.Second
	blockWait   = time.Second // see AwaitReady
)

// Errors of Submit.
var (
	ErrNotReady = errors.New("this member is catching up, or cut off from the others")
	ErrFull     = errors.New("too many entries are waiting")
)

// A Key is a member's public Ed25519 key.
type Key [ed25519.PublicKeySize]byte

// A Peer is a member and the address where its ledger listens.
type Peer struct {
	Key  Key
	Addr string
}

// An Era is one chain of blocks. The council begins a new one when it is restored from a backup.
type Era struct {
	Chain  string   // names it in every vote, and on the disk; at most 50 bytes
	Origin [32]byte // what AddOrigin returned, or zero for the state given to Found
}

// A Machine is the state that a Ledger replicates. Verify and Members may be
// called at any time; the other methods are called one at a time.
type Machine interface {
	// Verify does the costly checks of an entry. Its result may depend only on
	// the entry and on the version that Members returns.
	Verify(entry []byte) error
	// Members returns who decides the blocks to come, and a version that grows
	// whenever they or Verify's rules change.
	Members() (version uint64, keys []Key)
	// Apply applies a decided block, whose entries all passed an honest member's checks in the
	// state before it. The same entry may be decided more than once. Apply
	// returns a digest of what it did, so that a member whose state diverges is stopped.
	// Some of its work may go on afterwards, if nobody can see the state until that is done.
	Apply(block [32]byte, entries [][]byte) (digest []byte)
	// Save writes the state. Equal states must give equal bytes.
	Save(w io.Writer) error
	// Load replaces the state by one that Save wrote, or by the initial state
	// if r is empty.
	Load(r io.Reader) error
}

// A Large Machine has its snapshots written while blocks go on, and the further apart the larger it is.
type Large interface {
	Machine
	// Freeze returns a Save for the state as it stands, which may run beside any other method.
	Freeze() func(io.Writer) error
	// Size is about the length of what Save writes. Equal states must give equal sizes.
	Size() int
	// VerifyAll is a quicker way to find that some entries all pass Verify. If it is false, they may still do so.
	// It may do without a signature if this member knows at first hand that the signer sent the entry.
	VerifyAll(entries [][]byte) bool
}

// A Bundler holds entries that every member is sent, so that they need no pool. Its methods may be called at any time.
type Bundler interface {
	// Waiting returns about how many bytes of them it has.
	Waiting() int
	// Propose returns some that pass Verify and fit in so many bytes of a block. It keeps them until they are applied.
	Propose(room int) [][]byte
	// Await is called before the entries of a proposed block are verified. It may wait so long for those that are still on their way to it.
	Await(entries [][]byte, patience time.Duration)
}

type noBundler struct{}

func (noBundler) Await([][]byte, time.Duration) {}
func (noBundler) Waiting() int                  { return 0 }
func (noBundler) Propose(int) [][]byte          { return nil }

// Config is what a Ledger needs.
type Config struct {
	Dir     string // holds all that the ledger writes, with a folder for each era
	Key     ed25519.PrivateKey
	Machine Machine
	Bundler Bundler          // may be nil
	Era     func() Era       // the newest known; the ledger moves to it by itself
	Peers   func() []Peer    // the newest known members, which may be ahead of the Machine
	Former  func(Key) string // the last address of a member that is no longer among Peers
	Note    func() []byte    // up to MaxNote bytes, for the other members' Notes
	Host    *host.Host
	Log     *slog.Logger

	// Outside, if anyone outside the council keeps checkpoints, returns nil once enough have
	// shown theirs since this member started. Until then it tells the operator who has not.
	// It is told whether this member's own data is a copy, or was fetched from others, and whether it hears no member that is sure.
	Outside func(copied, alone bool) error
	// Logged, if not nil, returns the height up to which the blocks are kept outside the council. No later one is pruned.
	Logged func() int64
	// Outgrown, if not nil, reports whether the Machine has this member as the whole council, and is known to be out of date.
	// The member could then decide blocks by itself. So it signs none, answers nothing, and shows others none of its blocks.
	Outgrown func() bool
	// Grew, if not nil, reports whether the council was one member from the start of the era up to a version, and has had more since.
	Grew func(version uint64) bool
	// TooOld, if not nil, returns an error once the Machine has reached rules that it does not know. No later block is applied.
	TooOld func() error
	// Earlier, if not nil, opens a chain that an earlier program began.
	Earlier Earlier

	snapshotBlocks int // the most blocks between snapshots, if a test wants fewer
}

// A Ledger is one member's part in the replication.
type Ledger struct {
	cfg       Config
	migrating *Migrating // which cfg.Machine is
	audited   Audited
	meter     *host.Meter // while it runs
	self      Key
	cert      tls.Certificate
	client    *http.Transport // takes a member's key, in hex, for a host's name
	statuses  sync.Map        // the last *status from each Key
	pollMu    sync.Mutex      // is held to change one
	serving   sync.Map        // each Key that is being sent blocks or a snapshot
	entering  sync.Mutex      // is held to change chain
	chain     atomic.Pointer[chain]
	repaired  atomic.Bool             // it has tried to repair its database, which is not done twice in a row
	stopped   atomic.Pointer[failure] // the latest
}

type failure struct {
	err error
	at  time.Time
}

// New returns a Ledger that is idle until Run.
func New(cfg Config) (_ *Ledger, err error) {
	cfg.snapshotBlocks = cmp.Or(cfg.snapshotBlocks, 2048)
	if cfg.Bundler == nil {
		cfg.Bundler = noBundler{}
	}
	audited, ok := cfg.Machine.(Audited)
	if !ok {
		audited = unaudited{}
	}
	migrating := Migrate(cfg.Machine, cfg.Earlier)
	cfg.Machine = migrating
	l := &Ledger{cfg: cfg, migrating: migrating, audited: audited, self: Key(cfg.Key.Public().(ed25519.PublicKey))}
	l.client = &http.Transport{DialTLSContext: l.dialHTTP, MaxResponseHeaderBytes: 4096}
	l.current()
	l.cert, err = certificate(cfg.Key)
	return l, err
}

// Run takes part in the ledger until ctx ends, and then closes ln. After a
// failure, such as a full disk, it keeps starting afresh from what the disk holds.
func (l *Ledger) Run(ctx context.Context, ln net.Listener) {
	defer l.migrating.Close()
	meter, done := l.cfg.Host.OpenMeter()
	defer done()
	l.meter = meter
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { l.serve(ctx, ln) })
	wg.Go(func() { l.pollAll(ctx) })
	for host.Sleep(ctx, stepInterval) {
		if err := l.current().run(ctx); err != nil && !errors.Is(err, context.Canceled) {
			if tooOld := l.tooOld(); tooOld != nil { // CometBFT passes on only the text of that error.
				l.stopped.Store(&failure{tooOld, time.Now()})
				return
			}
			l.cfg.Log.Error("the ledger stopped and will be reopened; check that its disk works and has room", "err", err)
			l.blameDisk(err)
			host.Sleep(ctx, reopenDelay)
		}
	}
}

// blameDisk has Status tell the operator of a failure.
func (l *Ledger) blameDisk(err error) {
	l.stopped.Store(&failure{fmt.Errorf("the ledger stopped; check that its disk works and has room: %w", err), time.Now()})
}

// Ready reports whether this member may answer: it hears enough members, and
// its chain has every checkpoint that it has been shown.
func (l *Ledger) Ready() bool { return l.ready() != nil }

// AwaitReady is Ready, but waits a moment if all that the member lacks is its next few blocks.
// Under load that is often so, since a portal shows it what a quicker member has just decided.
func (l *Ledger) AwaitReady(ctx context.Context) bool {
	for began := time.Now(); !l.Ready(); {
		e := l.chain.Load().engine.Load()
		if e == nil || e.phase() != Serving {
			return false
		}
		block := e.applied.Next()
		own, lacking, left := e.height.Load(), e.lacking(), blockWait-time.Since(began)
		if lacking == nil || lacking.Height <= own || lacking.Height > own+maxLag || left <= 0 || !host.Await(ctx, left, block, nil) {
			return l.Ready()
		}
	}
	return true
}

// ready returns the engine if the member may answer, and otherwise nil.
func (l *Ledger) ready() *engine {
	c := l.chain.Load()
	if e := c.engine.Load(); e != nil && e.phase() == Serving && c.lacking() == nil && c.Era == l.cfg.Era() && !l.outgrown() && l.migrating.switched() {
		return e
	}
	return nil
}

func (l *Ledger) outgrown() bool { return l.cfg.Outgrown != nil && l.cfg.Outgrown() }

func (l *Ledger) tooOld() error {
	if l.cfg.TooOld == nil {
		return nil
	}
	return l.cfg.TooOld()
}

// Submit verifies an entry and offers it to all members. It may yet be lost, so
// the caller watches the Machine for its effect and submits it again if need be.
func (l *Ledger) Submit(entry []byte) error { return l.SubmitWith(entry, l.migrating.Verify) }

// SubmitWith is Submit, with a function that stands in for the Machine's Verify. It must give the same verdict, but may wait.
func (l *Ledger) SubmitWith(entry []byte, verify func([]byte) error) error {
	return l.submit("", entry, verify)
}

// SubmitFor is Submit for a source that pays nothing for its entries, and so has a
// small quota of its own. The caller bounds the number of sources.
func (l *Ledger) SubmitFor(source string, entry []byte) error {
	return l.submit(sourceMark+source, entry, l.migrating.Verify)
}

func (l *Ledger) submit(from string, entry []byte, verify func([]byte) error) error {
	if e := l.ready(); e != nil {
		return e.pool.submitWith(p2p.ID(from), e.height.Load(), entry, verify)
	}
	return ErrNotReady
}

// Wake has the members start on a block, for which the Bundler has entries. The word may be lost, so call it again while they wait.
func (l *Ledger) Wake() {
	if e := l.ready(); e != nil {
		e.pool.wakeAll(e.height.Load())
	}
}

// Crowded reports whether this member's entries nearly fill its quota in the pool.
func (l *Ledger) Crowded() bool {
	e := l.ready()
	return e != nil && e.pool.usedBy("") > quotaBytes-4*MaxEntry
}

// A Note is what another member's Config.Note returned, at some moment between After and At.
type Note struct {
	From      Key
	Data      []byte
	After, At time.Time
}

// Notes returns the last note of each member heard lately, whatever its era.
func (l *Ledger) Notes() (notes []Note) {
	for key, s := range l.heard() {
		notes = append(notes, Note{key, s.Note, s.asked, s.answered})
	}
	return notes
}

// witnesses is the smallest number of members, out of n, that must include one from
// every quorum, and so also an honest one.
func witnesses(n int) int { return n - 2*n/3 }
