// Package bundler holds the short moves that a member has been sent, until a block has them.
//
// Gateways send each move to every member, so none is gossiped. Whoever proposes a block verifies the signatures of those that
// it holds, and bundles them. A proposer that leaves one out only delays it until the next. The others need a signature only
// for a move that its owner has not sent them too.
//
// It trusts its caller to know who asks. It trusts no proposer, and keeps nothing on disk.
package bundler

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
)

const (
	// Capacity is how many moves are held at most. A whole wave fits, so all members hold the same ones, and each keeps its place.
	Capacity = 1 << 20
	// Patience is how near its turn must seem for a caller to wait for its result.
	Patience = 4 * time.Second
	// longestWait is how long it may then wait. To be told "late" costs it the parts that it has, a pause and a new signature.
	// Any longer, and a move would be held beyond its life.
	longestWait = life - Patience

	maxWaiters = 4 // for one move, which a client may send through several gateways
	// life is how long a move is held after it was last sent, so that a council that was stalled does not act on old news.
	// One that is far back in the queue is held until its owner is due to return.
	life = 10 * time.Second
	// A move that the ledger turned down is not taken again for a while. After a forgery has spoilt a batch, nor is any for its voucher.
	declinedRest, forgedRest = time.Second, time.Minute
)

// A Verdict is what became of a move.
type Verdict uint8

const (
	Moved   Verdict = iota + 1 // the spare has a home in the committed state, which witnesses may not have saved yet
	Stay                       // as moves.Stay
	Expired                    // as moves.Expired
	Unarmed                    // it can pay for nothing, though a whole home request may
	NoHome                     // there is none to give just now
	Forged
	Busy // it was not taken
	Late // it was not or would not be decided in time, and still may be
)

// A Result is the end of one caller's wait.
type Result struct {
	Verdict Verdict
	Home    seating.HomeID // with Moved
	Retry   time.Duration  // with NoHome, and with Late if many are ahead of it
}

// Config is what a Queue needs of its member.
type Config struct {
	View    func(func(*state.State)) // shows the committed state
	Network func() *record.Network   // the state's
	Now     func() time.Time         // the network's time
	Wake    func()                   // has the members start on a block
}

// A Queue is safe for concurrent use.
type Queue struct {
	cfg                      Config
	arrived, settled, filled chan struct{} // signal the loops of Run
	size                     atomic.Int64  // of held
	pace                     pace

	mu        sync.RWMutex
	held      map[name]*held
	order     []*held // oldest first. Those that have gone are cleared out from time to time
	undecided int     // how many could be proposed
	decided   []decision
}

// A name tells moves apart. It has the signer, so that nobody can displace another's.
type name struct {
	from  record.Key
	spare [16]byte
}

func nameOf(m *message.ShortMove) name { return name{m.From, m.Spare} }

type held struct {
	move    *message.ShortMove // the latest that was signed, unless that only repeats it
	stage   stage
	due     time.Time // when its owner was told to come back, if ever
	until   time.Time // when it is forgotten
	waiters []waiter  // oldest first
	latest  time.Time // of any move that was sent
	expires time.Time // when the ledger would no longer take it
	spare   record.Key
}

// repeats reports whether m is only h's move signed again, by someone who comes back in time for their turn. All members then keep the first.
func (h *held) repeats(m *message.ShortMove, now time.Time) bool {
	again := *m
	again.Time, again.Signature = h.move.Time, h.move.Signature
	return !h.due.IsZero() && h.stage < inBlock && h.expires.Sub(now) >= life && h.move.Equal(&again)
}

type stage uint8

const (
	unverified stage = iota
	verified
	inBlock // which is being applied
	declined
	forged
	gone
)

type waiter struct {
	done  func(Result)
	until time.Time
}

// A decision is a result that has yet to be told.
type decision struct {
	Result
	move    *message.ShortMove
	spare   record.Key
	waiters []waiter
}

// New returns a Queue that is idle until Run.
func New(cfg Config) *Queue {
	return &Queue{cfg: cfg, arrived: make(chan struct{}, 1), settled: make(chan struct{}, 1), filled: make(chan struct{}, 1), held: map[name]*held{}}
}

// Submit has the ledger decide a move that is paid for with spare, and calls done once: at once, or else from Run.
// Done must not block. Submit waits only to read the state, and keeps m.
//
// The caller must know that whoever asks holds both keys, and sent all of m. That stands in for the signature, unless this member proposes the move.
func (q *Queue) Submit(m *message.ShortMove, spare record.Key, done func(Result)) {
	result, now := Result{Verdict: Forged}, q.cfg.Now()
	if m.Spends(spare) {
		q.cfg.View(func(s *state.State) { // No block comes between the two, so Applied misses nothing.
			result = foregone(s, m, spare, now)
			if result.Verdict == 0 {
				result = q.add(m, spare, m.Time.Add(timing.MoveLife).Sub(now), done)
			}
		})
	}
	if result.Verdict != 0 {
		done(result)
	}
}

// Made is for a move that the caller has no room to Submit. It returns Moved if the spare has a home already, and otherwise Busy.
func (q *Queue) Made(spare record.Key) Result {
	result := Result{Verdict: Busy}
	q.cfg.View(func(s *state.State) {
		if home, moved := s.Seating().HomeOf(spare); moved {
			result = Result{Verdict: Moved, Home: home}
		}
	})
	return result
}

// foregone returns a move's result if the state shows it, and otherwise zero.
func foregone(s *state.State, m *message.ShortMove, spare record.Key, now time.Time) Result {
	if home, moved := s.Seating().HomeOf(spare); moved {
		return Result{Verdict: Moved, Home: home}
	}
	switch verdict, pays := s.Judge(m, now); {
	case !pays:
		return Result{Verdict: Unarmed}
	case verdict == moves.Expired:
		return Result{Verdict: Expired}
	case verdict == moves.Stay:
		return Result{Verdict: Stay}
	}
	return Result{}
}

// add takes a move that has some time left, and returns zero if its caller is to wait. One that is signed again keeps its place.
func (q *Queue) add(m *message.ShortMove, spare record.Key, left time.Duration, done func(Result)) Result {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	h := q.held[nameOf(m)]
	newer := h != nil && m.Time.After(h.latest)
	if h != nil && (!now.Before(h.until) || newer && h.stage == declined) {
		q.forget(h)
		h = nil
	}
	switch {
	case h == nil && len(q.held) >= Capacity:
		return Result{Verdict: Busy}
	case h == nil:
		h = &held{move: m, stage: gone, spare: spare, latest: m.Time, expires: now.Add(left)}
		q.held[nameOf(m)], q.order = h, append(q.order, h)
		if q.size.Add(1) == 1 {
			host.Wake(q.filled)
		}
		q.enter(h, unverified)
		if turn := q.turnAfter(q.Len()); turn > Patience {
			h.putOff(now, turn)
		}
	case h.stage >= declined, len(h.waiters) >= maxWaiters && !newer:
		return Result{Verdict: Busy}
	case newer:
		q.giveUp(h, len(h.waiters)+1-maxWaiters) // so that replays cannot keep it out
		h.latest = m.Time
		if !h.repeats(m, now) {
			h.move, h.expires = m, now.Add(left)
			q.enter(h, unverified)
		}
	}
	if !m.Time.Before(h.latest) {
		h.keep(now, life)
	}
	if hint := h.due.Sub(now); hint > Patience {
		return Result{Verdict: Late, Retry: hint}
	}
	wait := longestWait
	if !h.due.IsZero() { // It has been put off, and its hints must fit in the life of its move.
		wait = Patience
	}
	h.waiters = append(h.waiters, waiter{done, now.Add(wait)})
	return Result{}
}

// keep has h held for at least so long, or else until it expires.
func (h *held) keep(now time.Time, d time.Duration) {
	h.until = now.Add(min(max(d, h.until.Sub(now)), h.expires.Sub(now)))
}

// enter is called with the lock held, and so are giveUp, forget and settle.
func (q *Queue) enter(h *held, next stage) {
	if next < inBlock && q.undecided == 0 {
		host.Wake(q.arrived)
	}
	if h.stage < inBlock {
		q.undecided--
	}
	if next < inBlock {
		q.undecided++
	}
	h.stage = next
}

// giveUp ends the oldest n waits for a move, if n is positive.
func (q *Queue) giveUp(h *held, n int) {
	if n > 0 {
		q.decided, h.waiters = append(q.decided, decision{Result: Result{Verdict: Late}, waiters: h.waiters[:n]}), h.waiters[n:]
		host.Wake(q.settled)
	}
}

func (q *Queue) forget(h *held) {
	q.giveUp(h, len(h.waiters))
	q.enter(h, gone)
	delete(q.held, nameOf(h.move))
	q.size.Add(-1)
}

// settle ends all waits for a move.
func (q *Queue) settle(h *held, result Result) {
	q.decided, h.waiters = append(q.decided, decision{result, h.move, h.spare, h.waiters}), nil
	host.Wake(q.settled)
	switch result.Verdict {
	case Moved:
		q.forget(h)
	case Forged:
		h.until = time.Now().Add(forgedRest)
		q.enter(h, forged)
	default:
		h.until = time.Now().Add(declinedRest)
		q.enter(h, declined)
	}
}

// Len returns how many moves are held.
func (q *Queue) Len() int { return int(q.size.Load()) }

// Delay returns about how long a caller would wait for its result, if so many more came first.
func (q *Queue) Delay(more int) time.Duration {
	return min(q.pace.timeFor(q.Len()+more), Patience).Truncate(tick)
}

// Waiting returns about how many bytes Propose has, unless some are forged.
func (q *Queue) Waiting() int {
	q.mu.RLock()
	defer q.mu.RUnlock()
	return q.undecided * shortestMove
}

// Decided is told of bundles that have yet to be applied, so that the next block does not repeat them. Applied must follow.
func (q *Queue) Decided(bundles [][]message.ShortMove) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, bundle := range bundles {
		for i := range bundle {
			if h := q.held[nameOf(&bundle[i])]; h != nil && h.stage < inBlock && h.move.Equal(&bundle[i]) {
				q.enter(h, inBlock)
			}
		}
	}
}

// Applied is told how the moves of a block went. One that failed settles only itself, or a proposer could displace a good move with an old one.
func (q *Queue) Applied(outcomes []state.MoveOutcome) {
	q.pace.count(len(outcomes))
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, o := range outcomes {
		switch h := q.held[nameOf(o.ShortMove)]; {
		case h == nil, h.stage >= declined:
		case o.Home != 0:
			q.settle(h, Result{Verdict: Moved, Home: o.Home})
		case h.move.Equal(o.ShortMove):
			q.settle(h, Result{Verdict: NoHome, Retry: max(o.Retry, declinedRest)})
		}
	}
}
