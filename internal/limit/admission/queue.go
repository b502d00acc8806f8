package admission

import (
	"cmp"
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
	// maxWaiting bounds each class. Beyond it the oldest job is refused early, so that
	// a flood cannot keep a newcomer from its owner's turn.
	maxWaiting = 2048
	// One turn in unknownTurn goes to a job that is not Known, whatever else waits.
	// So nobody can shut newcomers out by first becoming known.
	unknownTurn = 32
)

type job struct {
	Priority
	run, refuse func()

	arrived time.Time
	turn    uint64 // the queue's, when it arrived
	place   *list.Element
	group   *quota.Node[[]*job] // its owner
}

// A queue is the jobs that wait. It has no clock and no lock.
type queue struct {
	known, unknown class
	turn           uint64 // how many jobs have been taken
}

func (q *queue) len() int { return q.known.byAge.Len() + q.unknown.byAge.Len() }

// add queues a job, and returns any that are refused.
func (q *queue) add(j *job, now time.Time) (refused []*job) {
	j.arrived, j.turn = now, q.turn
	c := &q.unknown
	if j.Known {
		c = &q.known
	}
	c.add(j)
	return q.shed(c, now)
}

// take removes the job to start next, and any that are refused. The queue must not be empty.
func (q *queue) take(now time.Time) (next *job, refused []*job) {
	q.turn++
	c := &q.known
	unknownDue := q.turn%unknownTurn == 0 && q.unknown.byAge.Len() > 0
	if unknownDue || q.known.byAge.Len() == 0 {
		c = &q.unknown
	}
	next = c.next()
	c.remove(next)
	return next, slices.Concat(q.shed(&q.unknown, now), q.shed(&q.known, now))
}

// shed removes the jobs of one class that have waited too long, or are too many.
func (q *queue) shed(c *class, now time.Time) (refused []*job) {
	for c.byAge.Len() > 0 {
		oldest := c.byAge.Front().Value.(*job)
		overdue := now.Sub(oldest.arrived) >= max(maxWait, c.room.Wait) && q.turn-oldest.turn >= maxPassed
		if !overdue && c.byAge.Len() <= max(maxWaiting, c.room.Jobs) {
			break
		}
		c.remove(oldest)
		refused = append(refused, oldest)
	}
	return refused
}

// A class is the jobs that are Known, or those that are not.
type class struct {
	room       Room
	owners     quota.Node[[]*job] // each owner's jobs, by rank
	byAge      list.List          // of *job, oldest first
	roundRobin bool               // the last turn went by round robin
}

func (c *class) add(j *job) {
	j.group = c.owners.Find(j.Owner)
	// Among equal ranks the newest goes first: its sender is the likeliest to be still waiting.
	at, _ := slices.BinarySearchFunc(j.group.Value, j.Rank, func(o *job, rank uint16) int { return cmp.Compare(o.Rank, rank) })
	j.group.Value = slices.Insert(j.group.Value, at, j)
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
	at := slices.Index(j.group.Value, j)
	if j.group.Value = slices.Delete(j.group.Value, at, at+1); len(j.group.Value) == 0 {
		j.group.Prune()
	}
}
