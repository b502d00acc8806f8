package live

import (
	"cmp"
	"runtime"
	"time"

	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// throttlePeriod is that of a cgroup's quota, by default.
const throttlePeriod = 100 * time.Millisecond

// nodePeriod is longer, since to look at each of a thousand idle nodes so often would take several processors.
const nodePeriod = time.Second

// A quota is the processor time that a process may use in each second of the scenario, until some time.
type quota struct {
	cores         float64
	threads       int // that it can run at once
	period, until time.Duration
}

// throttle applies each of the faults of that kind to a child, when it is due.
func (m *machine) throttle(c *child, faults []plan.Fault) {
	for _, f := range faults {
		if f.Kind == scenario.Throttle && f.Until > m.now() {
			time.AfterFunc(f.From-m.now(), func() { m.ration(c, &quota{f.Cores * m.coreScale(), serverProcessors, throttlePeriod, f.Until}) })
		}
	}
}

// clientsFaults returns those of every event on clients, as if it hit all of them.
func (m *machine) clientsFaults() (faults []plan.Fault) {
	for _, o := range m.Scenario.Timeline() {
		if o.Event.Role == scenario.Client {
			faults = append(faults, plan.FaultOf(o, 0, 0, 1))
		}
	}
	return faults
}

func (m *machine) coreScale() float64 { return cmp.Or(m.cfg.CoreScale, 1) }

// threadsOf returns how many processors a server's process may use at once.
func (m *machine) threadsOf(role scenario.Role) int {
	switch {
	case role == scenario.Node:
		return 1
	case m.Layout.Shared():
		return runtime.GOMAXPROCS(0)
	}
	return min(serverProcessors, runtime.GOMAXPROCS(0))
}

// quotaOf returns what a server's machine would give it, or nil if its processors do. In slow motion each of
// those does the work of several, so it always needs one.
func (m *machine) quotaOf(role scenario.Role) *quota {
	q := &quota{float64(m.threadsOf(role)), m.threadsOf(role), throttlePeriod, plan.Never}
	if role == scenario.Node {
		q.period = nodePeriod
	} else if m.cfg.ServerCores > 0 {
		q.cores = m.cfg.ServerCores
	}
	if len(m.SlowMotion) == 0 && q.cores >= float64(q.threads) {
		return nil
	}
	return q
}

// quotasBegin returns when servers' quotas do. A large warm-up lets in more people a second than servers are sized for, and is not measured.
func (m *machine) quotasBegin() time.Duration {
	if populous(m.Scenario) {
		return 0
	}
	return -m.Warmup
}

// ration does what a cgroup's quota does, without privileges: in each period it lets a
// child run until it has used its share, and then stops it. An excess is carried over.
func (m *machine) ration(c *child, q *quota) {
	pid, share := c.cmd.Process.Pid, time.Duration(q.cores*float64(q.period))
	defer c.hold(q, false)
	allowed, ok := cpuOf(pid)
	for used := allowed; ok && m.now() < q.until; used, ok = cpuOf(pid) {
		next, fastest := time.Now().Add(q.period), time.Duration(q.threads*m.SlowMotion.FactorAt(m.now()))
		allowed = min(allowed, used) + share
		_ = c.hold(q, used >= allowed) // If it has ended, so will the loop.
		for ok && used < allowed && time.Now().Before(next) {
			time.Sleep(min(max(time.Millisecond, (allowed-used)/(2*fastest)), time.Until(next)))
			used, ok = cpuOf(pid)
		}
		_ = c.hold(q, used >= allowed)
		time.Sleep(time.Until(next))
	}
}
