package admission

import (
	"container/heap"
	"container/list"
	"slices"
	"time"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	// A job is refused once it has waited for maxWait, and maxPassed others have started
	// meanwhile. The count keeps a pause of the process from being taken for overload,
	// and gives servers of different speeds much the same jobs to choose from.
	maxWait   = 100 * time.Millisecond
	maxPassed = 256
	// At a starved server that count takes longer than any caller waits. So a job is also refused once the server has run
	// for maxRun since it came. Of the time between two turns only maxStep counts, so a pause is still not overload.
	maxRun, maxStep = 5 * time.Second, 500 * time.Millisecond
	// maxWaiting bounds each class. Beyond it the oldest job is refused early, so that
	// a flood cannot keep a newcomer from its owner's turn.
	maxWaiting = 2048
	// One turn in unknownTurn goes to a job that is not Known, whatever else waits.
	// So nobody can shut newcomers out by first becoming known.
	unknownTurn = 32
	// One turn in openingTurn goes to a job that is Opening, so a series may have that many steps.
	openingTurn = 8
	// openingWait bounds the Room of such jobs. Their senders have yet to invest anything, so they had better wait at home.
	openingWait = 2 * time.Second
)

type job struct {
	Priority
	run, refuse func()

	arrived time.Time
	turn    uint64              // the queue's, when it arrived
	ran     time.Duration       // likewise
	place   *list.Element       // nil once it has left the queue
	serial  uint64              // in order of arrival
	index   int                 // among its owner's
	group   *quota.Node[ranked] // its owner
}

// A queue is the jobs that wait. It has no clock and no lock.
type queue struct {
	known, opening, unknown class
	turn                    uint64        // how many jobs have been taken
	ran                     time.Duration // for how long the server has been taking them
	took                    time.Time     // when it last did
}

func (q *queue) len() int { return q.known.byAge.Len() + q.opening.byAge.Len() + q.unknown.byAge.Len() }

func (q *queue) classOf(p Priority) *class {
	switch {
	case !p.Known:
		return &q.unknown
	case p.Opening:
		return &q.opening
	}
	return &q.known
}

func (q *queue) makeRoom(r Room) {
	q.known.room, q.opening.room = r, Room{r.Jobs, min(r.Wait, openingWait)}
}

// add queues a job, and returns any that are refused.
func (q *queue) add(j *job, now time.Time) (refused []*job) {
	j.arrived, j.turn, j.ran = now, q.turn, q.ran
	c := q.classOf(j.Priority)
	c.add(j)
	return q.shed(c, now)
}

// take removes the job to start next, and any that are refused. The queue must not be empty.
func (q *queue) take(now time.Time) (next *job, refused []*job) {
	q.turn++
	q.ran, q.took = q.ran+min(now.Sub(q.took), maxStep), now
	c := q.known.or(&q.opening, q.turn%openingTurn == 1).or(&q.unknown, q.turn%unknownTurn == 0)
	next = c.next()
	c.remove(next)
	return next, slices.Concat(q.shed(&q.unknown, now), q.shed(&q.opening, now), q.shed(&q.known, now))
}

// shed removes the jobs of one class that have waited too long, or are too many.
func (q *queue) shed(c *class, now time.Time) (refused []*job) {
	for c.byAge.Len() > 0 {
		oldest := c.byAge.Front().Value.(*job)
		passed := q.turn-oldest.turn >= maxPassed || q.ran-oldest.ran >= maxRun
		overdue := passed && now.Sub(oldest.arrived) >= max(maxWait, c.room.Wait)
		if !overdue && c.byAge.Len() <= max(maxWaiting, c.room.Jobs) {
			break
		}
		c.remove(oldest)
		refused = append(refused, oldest)
	}
	return refused
}

// A class is the jobs that are Known, those that are also Opening, or the rest.
type class struct {
	backlog    Backlog // its own, so that a flood of strangers puts off nobody else
	room       Room
	owners     quota.Node[ranked] // each owner's jobs, by rank
	byAge      list.List          // of *job, oldest first
	arrivals   uint64
	roundRobin bool // the last turn went by round robin
}

// or returns a lesser class, if that has jobs and either c has none or the turn is its own.
func (c *class) or(lesser *class, itsTurn bool) *class {
	if lesser.byAge.Len() > 0 && (itsTurn || c.byAge.Len() == 0) {
		return lesser
	}
	return c
}

func (c *class) add(j *job) {
	j.group = c.owners.Find(j.Owner)
	c.arrivals++
	j.serial = c.arrivals
	heap.Push(&j.group.Value, j)
	j.place = c.byAge.PushBack(j)
}

// next picks an owner, and returns its best-ranked job. Half the turns go by round robin, at
// each level of the tree, so that a flood from a few owners cannot starve the rest. The other
// half go to whoever asked last, and so in proportion to demand. That keeps a flood from many
// owners from starving one that is rightly busy, such as a gateway or a mobile network's NAT.
func (c *class) next() *job {
	c.roundRobin = !c.roundRobin
	if !c.roundRobin {
		return c.byAge.Back().Value.(*job).group.Value[0]
	}
	owner := &c.owners
	for len(owner.Value) == 0 {
		owner = owner.Rotate()
	}
	return owner.Value[0]
}

func (c *class) remove(j *job) {
	c.byAge.Remove(j.place)
	j.place = nil
	if heap.Remove(&j.group.Value, j.index); len(j.group.Value) == 0 {
		j.group.Prune()
	}
}

// ranked is a heap of one owner's jobs. Among equal ranks the newest goes first: its sender is the likeliest to be still waiting.
type ranked []*job

func (r ranked) Len() int { return len(r) }

func (r ranked) Less(i, j int) bool {
	return r[i].Rank < r[j].Rank || r[i].Rank == r[j].Rank && r[i].serial > r[j].serial
}

func (r ranked) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].index, r[j].index = i, j
}

func (r *ranked) Push(x any) {
	x.(*job).index = len(*r)
	*r = append(*r, x.(*job))
}

func (r *ranked) Pop() any {
	*r = slices.Delete(*r, len(*r)-1, len(*r))
	return nil // no caller wants it
}
