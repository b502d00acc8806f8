package update

import (
	"context"
	"math/rand/v2"
	"time"
)

// DefaultSpread is the longest that a relay waits before it installs a release unattended. It waits at least a quarter
// of that, in which a bad release can be replaced.
const DefaultSpread = 96 * time.Hour

// saveEvery is the most of a wait that a kill can lose.
const saveEvery = 10 * time.Minute

// A countdown is the wait before a release is installed unattended. It counts only time for which a process has run, on a
// clock that cannot be set. What has been saved is never more than that, so no fault shortens it.
type countdown struct {
	program       Program
	spread, first time.Duration

	release *Release  // that is on offer, or nil
	trial   trial     // as it was when the count began
	began   time.Time // for its monotonic reading
	saved   time.Time
}

func newCountdown(p Program, spread time.Duration) *countdown {
	return &countdown{program: p, spread: spread, first: spread - rand.N(spread*3/4+1)}
}

// offer takes the release that is offered now, or nil if none is newer than the program.
func (c *countdown) offer(r *Release) {
	if r == nil || c.release == nil || !c.trial.isOf(r) {
		c.release = r
		c.begin()
	}
}

// begin goes on from what an earlier process has saved of the same release, or else from nothing.
func (c *countdown) begin() {
	if c.release == nil {
		return
	}
	c.trial, _ = c.program.load()
	if !c.trial.isOf(c.release) || c.trial.inUse() {
		c.trial = trial{}.heard(c.release, 0)
	}
	c.began, c.saved = time.Now(), time.Time{}
}

// due reports whether the wait is over. It saves how far it has come, now and then.
func (c *countdown) due() bool {
	if c.release == nil {
		return false
	}
	now, err := c.program.load()
	if err == nil && now.isOf(c.release) && now.Strikes > c.trial.Strikes && !now.inUse() { // Another role has tried it meanwhile.
		c.begin()
	}
	waited := c.trial.Waited + time.Since(c.began)
	if time.Since(c.saved) >= min(saveEvery, c.spread/16) {
		c.saved = time.Now()
		c.program.step(func(t trial) (trial, error) { return t.heard(c.release, waited), nil }) // If that fails, a restart waits longer.
	}
	return waited >= c.trial.wait(c.first, c.spread)
}

// installUnattended installs a release and restarts.
func (w *Watcher) installUnattended(ctx context.Context, f *Fetcher, r *Release) {
	err := w.Program.Install(ctx, f, r, nil)
	if err == nil {
		w.Log.Info("restarting as the new version", "version", r.version)
		w.Restart()
	} else if ctx.Err() == nil {
		w.Log.Warn("could not update, and will try again", "err", err)
	}
}
