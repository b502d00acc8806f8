package live

import (
	"cmp"
	"time"

	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// throttlePeriod is that of a cgroup's quota, by default.
const throttlePeriod = 100 * time.Millisecond

// throttle applies each of the faults of that kind to a child, when it is due.
func (m *machine) throttle(c *child, faults []plan.Fault) {
	for _, f := range faults {
		if f.Kind == scenario.Throttle && f.Until > m.now() {
			time.AfterFunc(f.From-m.now(), func() { ration(c, f.Cores*m.coreScale(), m.at(f.Until)) })
		}
	}
}

func (m *machine) coreScale() float64 { return cmp.Or(m.cfg.CoreScale, 1) }

// ration does what a cgroup's quota does, without privileges: in each period it lets a
// child run until it has used its share, and then stops it. An excess is carried over.
func ration(c *child, cores float64, until time.Time) {
	p, share := c.cmd.Process, time.Duration(cores*float64(throttlePeriod))
	defer freeze(p, false)
	allowed, ok := cpuOf(p.Pid)
	for ok && time.Now().Before(until) {
		next := time.Now().Add(throttlePeriod)
		var used time.Duration
		used, ok = cpuOf(p.Pid)
		if allowed = min(allowed, used) + share; used < allowed {
			_ = freeze(p, false) // If it has ended, so will the loop.
		}
		for ok && used < allowed && time.Now().Before(next) {
			time.Sleep(max(time.Millisecond, (allowed-used)/(2*serverProcessors)))
			used, ok = cpuOf(p.Pid)
		}
		if used >= allowed {
			_ = freeze(p, true)
			time.Sleep(time.Until(next))
		}
	}
}
