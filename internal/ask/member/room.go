package member

import (
	"cmp"
	"container/heap"
	"iter"
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/limit/share"
	"example.com/hopscotch/internal/proto/record"
)

// placesEach bounds one identity's requests in a Room, with space for its client's copies through other gateways.
const placesEach = 8

// A Waiter is a request that has yet to be answered. It waits for news on a home uint64.
type Waiter[V any] struct {
	Identity record.Key
	Signed   time.Time // the time in the request
	Gateway  []string  // see [share.Table]
	Rank     uint16
	Until    time.Time // when it is answered in any case
	Request  V

	home           uint64
	inHome, inHeap int
	waits          bool
}

// A Room holds waiters, in places that are shared fairly among gateways.
type Room[V any] struct {
	places     share.Table
	byHome     map[uint64][]*Waiter[V]
	byIdentity map[record.Key][]*Waiter[V]
	byDeadline deadlines[V]
}

// NewRoom returns one with so many places.
func NewRoom[V any](places int) *Room[V] {
	return &Room[V]{places: share.Table{Limit: places}}
}

// Add has w wait on a home. It returns the waiter that has no place after all: nil, w or another of the same identity.
// A gateway can fill an identity's places with replays, but not keep out its next request, or a copy that comes through another.
func (r *Room[V]) Add(home uint64, w *Waiter[V]) (refused *Waiter[V]) {
	if own := r.byIdentity[w.Identity]; len(own) >= placesEach {
		refused = leastNeeded(append([]*Waiter[V]{w}, own...))
		if refused == w {
			return w
		}
	}
	if !r.places.Take(w.Gateway, w.Rank) {
		return w
	}
	if r.byHome == nil {
		r.byHome, r.byIdentity = map[uint64][]*Waiter[V]{}, map[record.Key][]*Waiter[V]{}
	}
	w.waits, r.byIdentity[w.Identity] = true, append(r.byIdentity[w.Identity], w)
	w.home, w.inHome, r.byHome[home] = home, len(r.byHome[home]), append(r.byHome[home], w)
	heap.Push(&r.byDeadline, w)
	if refused != nil {
		r.Remove(refused)
	}
	return refused
}

// leastNeeded returns the oldest of one identity's requests. Among equals it is the first whose gateway has sent the most.
func leastNeeded[V any](own []*Waiter[V]) *Waiter[V] {
	company := func(w *Waiter[V]) (groups int) {
		for _, o := range own {
			for _, group := range o.Gateway {
				if slices.Contains(w.Gateway, group) {
					groups++
				}
			}
		}
		return groups
	}
	return slices.MinFunc(own, func(a, b *Waiter[V]) int { return cmp.Or(a.Signed.Compare(b.Signed), company(b)-company(a)) })
}

// Remove reports whether w was still waiting. If so, it is the caller's to answer.
func (r *Room[V]) Remove(w *Waiter[V]) bool {
	if !w.waits {
		return false
	}
	w.waits = false
	r.places.Give(w.Gateway, 1)
	r.leaveHome(w)
	heap.Remove(&r.byDeadline, w.inHeap)
	if own := r.byIdentity[w.Identity]; len(own) > 1 {
		r.byIdentity[w.Identity] = slices.DeleteFunc(own, func(o *Waiter[V]) bool { return o == w })
	} else {
		delete(r.byIdentity, w.Identity)
	}
	if len(r.byDeadline) == 0 { // Maps never shrink, and a wave's are large.
		r.byHome, r.byIdentity, r.byDeadline = nil, nil, nil
	}
	return true
}

func (r *Room[V]) leaveHome(w *Waiter[V]) {
	all := r.byHome[w.home]
	last := len(all) - 1
	if last == 0 {
		delete(r.byHome, w.home)
		return
	}
	all[last].inHome = w.inHome
	all[w.inHome], all[last] = all[last], nil
	r.byHome[w.home] = all[:last]
}

// On returns those who wait on a home. The list is good until the Room is next changed.
func (r *Room[V]) On(home uint64) []*Waiter[V] { return r.byHome[home] }

// Len returns how many wait.
func (r *Room[V]) Len() int { return len(r.byDeadline) }

// Homes yields those that have waiters.
func (r *Room[V]) Homes() iter.Seq[uint64] { return maps.Keys(r.byHome) }

// Next returns the waiter whose time ends first, or nil.
func (r *Room[V]) Next() *Waiter[V] {
	if len(r.byDeadline) == 0 {
		return nil
	}
	return r.byDeadline[0]
}

// deadlines is a heap.
type deadlines[V any] []*Waiter[V]

func (d deadlines[V]) Len() int           { return len(d) }
func (d deadlines[V]) Less(i, j int) bool { return d[i].Until.Before(d[j].Until) }

func (d deadlines[V]) Swap(i, j int) {
	d[i], d[j] = d[j], d[i]
	d[i].inHeap, d[j].inHeap = i, j
}

func (d *deadlines[V]) Push(x any) {
	w := x.(*Waiter[V])
	w.inHeap, *d = len(*d), append(*d, w)
}

func (d *deadlines[V]) Pop() any {
	*d = slices.Delete(*d, len(*d)-1, len(*d))
	return nil // no caller wants it
}
