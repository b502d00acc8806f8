package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

const (
	// Patience is how long the remaining witnesses are awaited once enough have answered, where no person is waiting.
	Patience = 5 * time.Second
	// GoAheadFile is how the operator says to do without the witnesses, for one start or one amendment.
	GoAheadFile = "go-ahead"
	// goAheadAfter gives those that are up time to show their checkpoints, before the operator's word is taken.
	goAheadAfter = 3 * time.Second
	// stuckAfter is how long a save or an amendment waits before the member's health says so.
	stuckAfter = 30 * time.Second
)

// ErrCopied is the health of a member that will wait for its operator, unless enough others have kept their disks.
var ErrCopied = errors.New(`this member's data has been copied or lost, and too few others can vouch for it, so the council may have gone back. ` +
	`Start any member that is down. If all were put back from a backup, see "hopscotchd restore --help". If they were only moved, see "After a restart" in the operating guide`)

// Config is what Witnesses needs of its member.
type Config struct {
	Dir     string
	Signer  record.Signer
	Network *record.Network
	Ledger  *ledger.Ledger
	Source  *directory.Source        // reaches the gateways
	View    func(func(*state.State)) // lends the committed state
	Now     func() time.Time         // the network's
}

// Witnesses is one member's dealings with the portals and gateways. It is safe for concurrent use, and
// never calls Config.View with its lock held, so any method but Heard may be called with the state locked.
type Witnesses struct {
	Config
	started time.Time
	news    host.Notifier // more is saved, or wanted
	sealer  sealer
	parcels sync.Map // by its hash, each *control.Parcel that a deposit under way names
	intact  sync.Map // the names of the snapshots that have been read through, and match them
	copy    logCopy

	mu         sync.Mutex
	tally      tally
	quorumAt   time.Time // when a restart had heard enough; zero while it has not
	progressAt time.Time // when more was last saved, or a wait for that began
	receipts   map[witness]receipt
	drafts     []*pendingDraft
	amendment  amendment
	drafted    *record.Roster // the last amendment that this member drafted, perhaps before it lost its disk
}

// NewWitnesses returns Witnesses that have shown nothing yet. Call Run to deal with the gateways.
func NewWitnesses(cfg Config) *Witnesses {
	w := &Witnesses{Config: cfg, started: time.Now(), receipts: map[witness]receipt{}}
	w.noteLink()
	return w
}

// Run keeps this member's deposits and drafts at the gateways, until ctx ends.
func (w *Witnesses) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { w.keepDeposits(ctx) })
	wg.Go(func() { w.keepLogCopy(ctx) })
	wg.Go(func() { w.followLink(ctx) })
	w.followDrafts(ctx)
}

func (w *Witnesses) lock() *tally {
	w.mu.Lock()
	w.tally.follow(w.Network.Roster())
	return &w.tally
}

// Applied is told of each block of a roster's era, while the state is still locked. If what it did must last, the witnesses save it as soon as they can.
func (w *Witnesses) Applied(in *record.Roster, height int64, mustLast bool) {
	t := w.lock()
	defer w.mu.Unlock()
	if !t.roster.SameEra(in) {
		return
	}
	if t.applied = height; mustLast {
		w.want(height)
	}
}

// wantState has the witnesses save the state as it now is, and returns its height.
func (w *Witnesses) wantState() int64 {
	loaded, _ := w.Ledger.Loaded()
	w.want(max(loaded, w.tally.applied))
	return w.tally.wanted
}

func (w *Witnesses) want(height int64) {
	t := &w.tally
	if height <= t.wanted {
		return
	}
	if t.wanted <= t.saved {
		w.progressAt = time.Now()
	}
	t.wanted = height
	w.news.Notify()
}

// Wanted returns a height that covers all that must last. That includes whatever the member has loaded.
func (w *Witnesses) Wanted() int64 {
	t := w.lock()
	defer w.mu.Unlock()
	if loaded, ok := w.Ledger.Loaded(); ok {
		w.want(loaded)
	}
	return t.wanted
}

// Saved reports whether enough witnesses have a checkpoint that covers a height, and all that the member has loaded.
func (w *Witnesses) Saved(height int64) bool {
	loaded, ok := w.Ledger.Loaded()
	return ok && max(height, loaded) <= w.SavedUpTo()
}

// SavedUpTo returns the highest height whose checkpoint enough witnesses have saved.
func (w *Witnesses) SavedUpTo() int64 {
	defer w.mu.Unlock()
	t := w.lock()
	return min(t.saved, w.limit(t))
}

// limit returns the highest height that may count as saved, whatever the witnesses have.
func (w *Witnesses) limit(t *tally) int64 {
	if w.copy.linked.Load() != nil {
		return min(t.ceiling, t.copied)
	}
	return t.ceiling
}

// SavedWith reports whether a height from Wanted is saved once a portal has the answer to its poll.
func (w *Witnesses) SavedWith(p record.Portal, height int64) bool {
	who, t := witness{portal: p}, w.lock()
	defer w.mu.Unlock()
	return height <= w.limit(t) && (height <= t.saved || t.keeps(who, time.Now()) && t.savedWith(who, height))
}

// Owes reports whether a portal has yet to save a height, and should be given it.
func (w *Witnesses) Owes(p record.Portal, height int64) bool {
	who, t := witness{portal: p}, w.lock()
	defer w.mu.Unlock()
	return t.heights[who] < height && t.keeps(who, time.Now())
}

// Needs reports whether a portal should be given a checkpoint at once.
func (w *Witnesses) Needs(p record.Portal) bool { return w.needs(witness{portal: p}) }

func (w *Witnesses) needs(who witness) bool {
	wanted := w.Wanted()
	t := w.lock()
	defer w.mu.Unlock()
	return t.keeps(who, time.Now()) && wanted > max(t.saved, t.heights[who])
}

// AwaitState waits until the state as it now is has been saved, and reports whether that was before ctx ended.
func (w *Witnesses) AwaitState(ctx context.Context) bool {
	w.lock()
	height := w.wantState()
	w.mu.Unlock()
	return w.Await(ctx, func() bool { return w.Saved(height) })
}

// Await waits until saved is true, and reports whether that was before ctx ended.
func (w *Witnesses) Await(ctx context.Context, saved func() bool) bool {
	for {
		news := w.news.Next()
		if saved() {
			return true
		}
		if !host.Await(ctx, time.Second, news, nil) {
			return false
		}
	}
}

// TakePoll takes the checkpoint in a poll that a portal signed some time ago.
func (w *Witnesses) TakePoll(p record.Portal, q *control.Poll, age time.Duration) {
	said := sound
	if age >= time.Since(w.started) { // It may be a replay, with an old checkpoint.
		said = unheard
	} else if q.Doubtful {
		said = forgetful
	}
	w.lock().wants[witness{portal: p}] = q.Wants
	w.mu.Unlock()
	w.take(witness{portal: p}, w.Network.Roster(), q.Checkpoint, q.Roster, said)
}

// take notes a witness's checkpoint, which is verified by a roster or a later one, and the version of its own newest.
func (w *Witnesses) take(from witness, roster *record.Roster, checkpoint []byte, version uint32, said word) {
	height := w.Ledger.Show(checkpoint)
	t := w.lock()
	defer w.mu.Unlock()
	if !t.roster.SameEra(roster) {
		return
	}
	if version > roster.Version {
		said = min(said, ahead)
	}
	if said != unheard {
		t.words[from] = said
	}
	before := t.saved
	if t.show(from, height); t.saved > before {
		w.progressAt = time.Now()
		w.news.Notify()
	}
}

// Heard returns nil once enough witnesses have shown their checkpoints since this member started, or the operator
// has said to go ahead without. A portal that may have forgotten proves nothing, which matters if there is a sign that
// this member has forgotten too. And witnesses may lie, so against such a sign their word is not enough without another member's.
func (w *Witnesses) Heard(copied, alone bool) error {
	var next *record.Roster
	w.View(func(s *state.State) {
		if s.AmendmentIsFinal() {
			next = new(*s.Amendment())
		}
	})
	err := cmp.Or(w.hearing(next, copied, alone), w.awaitsLogCopy())
	if err != nil && time.Since(w.started) > goAheadAfter && w.takeGoAhead() {
		return nil
	}
	return err
}

func (w *Witnesses) hearing(next *record.Roster, copied, alone bool) error {
	height := w.Ledger.Status().Height
	t := w.lock()
	defer w.mu.Unlock()
	missing, enough := t.hearing(t.roster, t.roster.Era == 0 && height == 0)
	if next != nil && enough { // It may have passed, and then its witnesses have confirmed saves.
		if more, ok := t.hearing(next, false); !ok {
			missing, enough = more, false
		}
	}
	if !enough {
		w.quorumAt = time.Time{}
	} else if w.quorumAt.IsZero() {
		w.quorumAt = time.Now()
	}
	done := enough && (len(missing) == 0 || time.Since(w.quorumAt) > Patience)
	forgot := func(p record.Portal) bool { return t.words[witness{portal: p}] == forgetful }
	if copied && (done && alone || slices.ContainsFunc(t.roster.Portals, forgot)) {
		return ErrCopied
	}
	if done {
		return nil
	}
	return metrics.Public(fmt.Sprintf(`most members have just started, and wait for these portals and gateways to show that their disks are not old: %s. `+
		`Start them, or see "After a restart" in the operating guide`, t.names(missing)))
}

func (t *tally) names(some []witness) string {
	var names []string
	for _, w := range some {
		if names = append(names, w.String()); t.words[w] == ahead {
			names[len(names)-1] += " (which has a newer roster: fetch the newest network file)"
		}
	}
	return strings.Join(names, ", ")
}

// takeGoAhead reports whether the operator has written GoAheadFile, and removes it durably.
func (w *Witnesses) takeGoAhead() bool {
	return os.Remove(filepath.Join(w.Dir, GoAheadFile)) == nil && host.SyncDir(w.Dir) == nil
}

// Check is a health check: it fails once a checkpoint or a directory has long been waiting to be saved.
func (w *Witnesses) Check() error {
	if f := w.copy.linked.Load(); f != nil {
		if err := f.disk.Check(); err != nil {
			return fmt.Errorf("this member gives out no new home or grant until it can write to %s. Mend that, or remove the link: %w", LogCopyLink, err)
		}
	}
	t := w.lock()
	defer w.mu.Unlock()
	if t.wanted > t.saved && time.Since(w.progressAt) > stuckAfter {
		return metrics.Public(fmt.Sprintf("the council gives out no new home, grant or directory until %d portals or gateways save its checkpoints, and these do not: %s. "+
			"Start them, or remove them by an amendment", QuorumOf(len(t.witnesses)).Save, t.names(t.behind(t.wanted))))
	}
	if slices.ContainsFunc(w.drafts, (*pendingDraft).overdue) {
		return errUndrafted
	}
	return nil
}
