// Package sim runs the real replica and lookup logic of one shard on a fake
// clock, network and disk, through a fault schedule that follows from a seed.
// It checks every lookup against what relays were told had been saved.
//
// It leaves out sealed requests, sockets and the council; live runs cover those.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

const (
	epoch   = 2 * time.Minute
	lease   = time.Minute
	renewal = lease / 2
	homes   = 3

	// Faults end at heal. The run crosses two epoch boundaries.
	heal     = 200 * time.Second
	recovery = 30 * time.Second
	duration = heal + recovery + 20*time.Second
)

// A Flaw is a deliberate mistake, to show that the simulation would catch it.
type Flaw string

// The flaws.
const (
	None        Flaw = ""
	AckEarly    Flaw = "acknowledge before syncing"
	SkipCatchUp Flaw = "skip catching up"
	SkipRepair  Flaw = "skip repair"

	// These are for RunFalseTime.
	BelieveReplicas  Flaw = "take the time from a shard's majority"
	BelieveOneMember Flaw = "take the time from one council member"
	BelievePhone     Flaw = "take the phone's word for the time"
	IgnoreSuspension Flaw = "go by the steady clock alone"
)

// A Result sums up one or more schedules.
type Result struct {
	Faults, Saved int
	Lookups       int
	Hinted        int // lookups that got no majority
	Checked       int // lookups that had to find a saved registration
	Forced        int // refusals after the heal that lost disks made unavoidable
	Exchanges     int
	Violations    []string
}

// Add adds o to r.
func (r *Result) Add(o Result) {
	r.Faults += o.Faults
	r.Saved += o.Saved
	r.Lookups += o.Lookups
	r.Hinted += o.Hinted
	r.Checked += o.Checked
	r.Forced += o.Forced
	r.Exchanges += o.Exchanges
	r.Violations = append(r.Violations, o.Violations...)
}

type world struct {
	*fixture
	Result
	seed  uint64
	flaw  Flaw
	trace io.Writer
	rand  *rand.Rand

	now    time.Duration
	events queue
	serial int

	nodes  []*node
	links  [places][places]link
	parted [places][places]time.Duration // when each link was last seen to be faulty
	writes []*write
}

// Run plays one schedule; those with odd seeds have ambushes. If trace is not nil it gets a transcript.
func Run(seed uint64, flaw Flaw, trace io.Writer) Result {
	w := newWorld(seed, flaw, trace)
	hostile := max(w.rand.IntN(5)-2, 0)
	for i := range record.Replicas {
		w.nodes = append(w.nodes, newNode(w, i, i < hostile))
	}
	for home := range homes {
		w.planRelay(home)
	}
	w.planFaults()
	w.planLookups()
	w.followCatchingUp()
	w.play()
	w.checkRepair()
	return w.Result
}

func newWorld(seed uint64, flaw Flaw, trace io.Writer) *world {
	return &world{fixture: sharedFixture(), seed: seed, flaw: flaw, trace: trace, rand: rand.New(rand.NewPCG(seed, 0))}
}

func (w *world) play() {
	for len(w.events) > 0 && w.events[0].at <= duration {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
}

func (w *world) time() time.Time { return w.params.Genesis.Add(w.now) }

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) violation(format string, args ...any) {
	w.logf("VIOLATION: "+format, args...)
	w.Violations = append(w.Violations, fmt.Sprintf("seed %d at %v: %s", w.seed, w.now, fmt.Sprintf(format, args...)))
}

// upTo returns a random duration below limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(limit)))
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, do})
}

type event struct {
	at     time.Duration
	serial int // breaks ties, so that a seed repeats
	do     func()
}

type queue []event

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(e any)   { *q = append(*q, e.(event)) }

func (q queue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
