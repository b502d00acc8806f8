package model

import (
	"container/heap"
	"time"
)

// A clock runs functions in order of their time, and then of their scheduling.
type clock struct {
	now    time.Duration
	timers timers
	count  uint64
}

type timer struct {
	at    time.Duration
	order uint64
	do    func()
}

func (c *clock) after(d time.Duration, do func()) {
	c.count++
	heap.Push(&c.timers, &timer{c.now + max(0, d), c.count, do})
}

func (c *clock) every(first, period time.Duration, do func()) {
	c.after(first, func() {
		do()
		c.every(period, period, do)
	})
}

func (c *clock) runUntil(end time.Duration) {
	for len(c.timers) > 0 && c.timers[0].at <= end {
		t := heap.Pop(&c.timers).(*timer)
		c.now = t.at
		t.do()
	}
	c.now = end
}

type timers []*timer

func (t timers) Len() int      { return len(t) }
func (t timers) Swap(i, j int) { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(x any)   { *t = append(*t, x.(*timer)) }

func (t timers) Less(i, j int) bool {
	return t[i].at < t[j].at || t[i].at == t[j].at && t[i].order < t[j].order
}

func (t *timers) Pop() any {
	last := (*t)[len(*t)-1]
	*t = (*t)[:len(*t)-1]
	return last
}
