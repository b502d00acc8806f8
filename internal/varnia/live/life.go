package live

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A body is a member's running self: a process, or a relay packed into this one.
type body interface {
	start() error
	// stop ends it, if it runs: in good order, or as in a crash.
	stop(orderly bool)
	// adjust applies the faults that leave it running.
	adjust(plan.State) error
	// exited is ready if it has ended by itself.
	exited() <-chan error
}

// restartDelay is how soon a member that ended by itself is started again, as a
// service manager would.
const restartDelay = time.Second

// A life takes one member through the faults that the plan has in store for it.
type life struct {
	*country
	member *plan.Member
	body   body
	up     bool
}

// live runs the member from its birth until ctx ends.
func (c *country) live(ctx context.Context, m *plan.Member, b body) {
	l := &life{country: c, member: m, body: b}
	defer b.stop(false)
	if !c.sleepUntil(ctx, m.Born) {
		return
	}
	l.reconcile(c.now())
	for _, t := range l.turns() {
		if !l.tend(ctx, t) {
			return
		}
		l.turn(t)
	}
	l.tend(ctx, plan.Never)
}

// turns lists the times to come at which something must be done to the member.
func (l *life) turns() (times []time.Duration) {
	for _, f := range l.member.Faults {
		times = append(times, f.From, f.Until)
		if f.Kind == scenario.RestartOld {
			times = append(times, f.From-f.Offset)
		}
	}
	for _, r := range l.restores {
		times = append(times, r.at)
	}
	now := l.now()
	times = slices.DeleteFunc(times, func(t time.Duration) bool { return t < now || t == plan.Never })
	slices.Sort(times)
	return slices.Compact(times)
}

// tend restarts the member whenever it ends by itself, until time t.
func (l *life) tend(ctx context.Context, t time.Duration) bool {
	due, cancel := context.WithDeadline(ctx, l.at(min(t, l.end()+time.Hour)))
	defer cancel()
	for {
		select {
		case <-due.Done():
			return ctx.Err() == nil
		case err := <-l.body.exited():
			l.crashed(ctx, err)
		}
	}
}

// errCannotRun ends a run that is void before it has begun, so that no more machines' time goes into it.
var errCannotRun = errors.New("ended in the warm-up, so the run is given up")

// crashed deals with an exit that was not planned. Only a full disk excuses one.
func (l *life) crashed(ctx context.Context, err error) {
	from := time.Now()
	l.body.stop(false)
	l.up = false
	full := plan.StateAt(l.member.Faults, l.now()).DiskFull || plan.StateAt(l.member.Faults, l.now()-restartDelay).DiskFull
	if full {
		l.note("A %s ended when its disk was full, and was started again.", l.member.Role)
	} else {
		l.void("%s ended by itself: %v", l.member.Name(), err)
		if l.now() < 0 {
			l.abandon(fmt.Errorf("%s %w: %w", l.member.Name(), errCannotRun, err))
		}
	}
	if l.sleepUntil(ctx, l.now()+restartDelay) {
		l.reconcile(l.now())
	}
	l.failed(scenario.Restart, from)
}

func (l *life) turn(t time.Duration) {
	for i, f := range l.member.Faults {
		if f.Kind == scenario.RestartOld && f.From-f.Offset == t {
			l.check(l.keepDisk(i))
		}
		if f.From == t && f.Stops() {
			l.body.stop(f.Orderly())
			l.up = false
			l.check(l.swapDisk(i))
		}
	}
	l.awaitOperator(t)
	l.reconcile(t)
	// The plan's own record of a fault would end too soon if this ran late.
	for _, f := range l.member.Faults {
		if f.Until == t && l.now()-t > 100*time.Millisecond {
			l.history.Log(history.Fault{Kind: f.Kind, Who: []history.Member{who(l.member)}, From: l.at(f.From), Until: time.Now(), Offset: f.Offset, Routine: true})
		}
	}
}

// reconcile brings the member to the state that the plan has for time t.
func (l *life) reconcile(t time.Duration) {
	state := plan.StateAt(l.member.Faults, t)
	l.check(l.body.adjust(state))
	if !l.up && !state.Down {
		l.vouchForDisk(t)
		l.check(l.body.start())
		l.up = true
	}
}

func (l *life) failed(kind scenario.Kind, from time.Time) {
	l.history.Log(history.Fault{Kind: kind, Who: []history.Member{who(l.member)}, From: from, Until: time.Now(), Routine: true})
}

func (l *life) check(err error) {
	if err != nil {
		l.void("%s could not be handled as planned: %v", l.member.Name(), err)
	}
}

func (l *life) disk() string { return filepath.Join(l.dirOf(l.member), "data") }

func (l *life) oldDisk(fault int) string {
	return filepath.Join(l.State, "old", fmt.Sprintf("%s-%d", l.member.Name(), fault))
}

// keepDisk copies the member's disk while it is held still, for a later fault.
func (l *life) keepDisk(fault int) error {
	from, held := time.Now(), plan.StateAt(l.member.Faults, l.now())
	held.PausedUntil = plan.Never
	if err := l.body.adjust(held); err != nil {
		return err
	}
	defer l.failed(scenario.Pause, from)
	return copyDir(l.oldDisk(fault), l.disk())
}

// swapDisk gives the stopped member the disk that a fault leaves it. A disk from
// before the run is an empty one.
func (l *life) swapDisk(fault int) error {
	if kind := l.member.Faults[fault].Kind; kind != scenario.RestartEmpty && kind != scenario.RestartOld {
		return nil
	}
	if err := os.RemoveAll(l.disk()); err != nil {
		return err
	}
	return copyDir(l.disk(), l.oldDisk(fault))
}

// copyDir copies a directory, if there is one. Files that vanish are passed over.
func copyDir(to, from string) error {
	return filepath.WalkDir(from, func(path string, d fs.DirEntry, err error) error {
		target := filepath.Join(to, path[len(from):])
		if err == nil && d.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		var data []byte
		if err == nil {
			data, err = os.ReadFile(path)
		}
		if err == nil {
			return os.WriteFile(target, data, 0o600)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
