package admission

import (
	"cmp"
	"container/list"
	"slices"
	"time"
)

const (
	// A job is refused once it has waited for maxWait while maxPassed others were
	// started. That count keeps a pause of the process from being taken for
	// overload, and lets servers that are slow or jerky choose among the same jobs.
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
	group   *group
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
	unknownDue := q.turn%unknownTurn == 0 && !q.unknown.owners.empty()
	if unknownDue || q.known.owners.empty() {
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
	room   Room
	owners group
	byAge  list.List // of *job, oldest first
	byRota bool      // the last turn went by rotation, and not to whoever asked last
}

func (c *class) add(j *job) {
	j.group = &c.owners
	for _, name := range j.Owner {
		j.group = j.group.child(name)
	}
	// Among equal ranks the newest goes first: its asker is the likeliest to be still waiting.
	at, _ := slices.BinarySearchFunc(j.group.jobs, j.Rank, func(o *job, rank uint16) int { return cmp.Compare(o.Rank, rank) })
	j.group.jobs = slices.Insert(j.group.jobs, at, j)
	j.place = c.byAge.PushBack(j)
}

// next gives every other turn to the owners in rotation, so that a flood from a few
// cannot drown the rest. It gives the others to whoever asked last, and so in
// proportion to demand. That keeps a flood from many owners from drowning a few that
// are rightly busy, such as a gateway, or a mobile network's one address.
func (c *class) next() *job {
	c.byRota = !c.byRota
	if c.byRota {
		return c.owners.next()
	}
	newest := c.byAge.Back().Value.(*job)
	return newest.group.jobs[0] // its owner's best
}

func (c *class) remove(j *job) {
	c.byAge.Remove(j.place)
	at := slices.Index(j.group.jobs, j)
	j.group.jobs = slices.Delete(j.group.jobs, at, at+1)
	for g := j.group; g.parent != nil && g.empty(); g = g.parent {
		g.parent.rota.Remove(g.place)
		delete(g.parent.children, g.name)
	}
}

// A group is a node in the tree of owners. It exists only while a job waits below it.
type group struct {
	parent *group
	name   string
	place  *list.Element // in parent.rota

	children map[string]*group
	rota     list.List // of *group, the children in the order of their turns
	jobs     []*job    // at a leaf, by rank
}

func (g *group) empty() bool { return g.rota.Len() == 0 && len(g.jobs) == 0 }

func (g *group) child(name string) *group {
	c := g.children[name]
	if c == nil {
		if g.children == nil {
			g.children = make(map[string]*group)
		}
		c = &group{parent: g, name: name}
		c.place, g.children[name] = g.rota.PushBack(c), c
	}
	return c
}

// next gives a turn to one child at each level, and returns the leaf's best job.
func (g *group) next() *job {
	for len(g.jobs) == 0 {
		first := g.rota.Front()
		g.rota.MoveToBack(first)
		g = first.Value.(*group)
	}
	return g.jobs[0]
}
