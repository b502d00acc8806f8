package relay

import (
	"cmp"
	"context"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/uplink"
)

// networkTime returns zero until a portal has told the time.
func (r *relay) networkTime() time.Time {
	if !r.clock.IsSet() {
		return time.Time{}
	}
	return r.clock.Now()
}

// date returns the time by which traffic is counted. It is zero until a portal has given
// the council's time, since a wrong date would erase the counts.
func (r *relay) date() time.Time {
	if !r.calendar.IsSet() {
		return time.Time{}
	}
	return r.calendar.Now()
}

// takeDate believes an enroller that has the council's time.
func (r *relay) takeDate(d *uplink.Decision) {
	if !d.Guessed {
		r.calendar.Set(d.Time)
	}
}

func monthOf(t time.Time) string { return t.UTC().Format("2006-01") }

// askDate asks one enroller after another until the date is known.
func (r *relay) askDate(ctx context.Context) {
	answered := false
	for _, enroller := range r.search.round() {
		if !r.calendar.IsSet() {
			_, err := r.callEnroller(ctx, enroller, record.NewSeed().Signer(), &uplink.Application{}) // The caller tries again.
			answered = answered || err == nil
		}
	}
	if answered || r.calendar.IsSet() {
		r.endSearch()
	} else {
		r.search.widen(ctx)
	}
}

func clockFile(dir string) string { return filepath.Join(dir, "data", "clock") }

// keepClock saves the council's time for the next process, which can use it until the machine restarts.
func (r *relay) keepClock(ctx context.Context) {
	const check, every = 5 * time.Second, time.Minute
	var saved time.Time
	for live := r.Dir != ""; live; {
		live = host.Await(ctx, check, r.opening, nil)
		if r.timed.Load() && (!live || time.Since(saved) >= every) && r.saveClock() == nil {
			saved = time.Now()
		}
	}
}

func (r *relay) saveClock() error {
	path, saved := clockFile(r.Dir), r.clock.Save()
	err := r.saved.disk.Try(func() error { return host.WriteFile(path, saved, 0o600) })
	r.saved.disk.Note(path, err)
	return err
}

// recallTime goes on from the last process's time, if that can be had. It is better than a portal's guess.
func (r *relay) recallTime() {
	if r.timed.Load() {
		return
	}
	if last := r.lastClock(); last.IsSet() {
		r.timed.Store(true)
		r.clock.Set(last.Now())
		r.open(last.Span().Latest)
	}
}

// lastClock returns the last process's. It is not set if the machine has restarted since.
func (r *relay) lastClock() *host.Clock {
	last := r.Host.NewClock()
	if r.Dir != "" {
		saved, _ := host.ReadIfWritten(clockFile(r.Dir)) // Without it the relay only knows less.
		last.Restore(saved)
	}
	return last
}

// timeForIngress dates a flight. An ingress ignores one that is at all ahead, as the machine's own clock may be.
func (r *relay) timeForIngress() time.Time {
	if !r.clock.IsSet() {
		if passed := r.lastClock().Span(); passed.Known() {
			return passed.Earliest
		}
	}
	return r.clock.Now()
}

// takeTime sets the clock by a portal's, unless one has already given the council's time. The
// decision was asked for at sent, and took time to arrive, so the clock is never ahead of the portal's.
func (r *relay) takeTime(d *uplink.Decision, sent time.Time) {
	if d.Guessed {
		r.recalled.Do(r.recallTime)
	}
	if !r.timed.Load() {
		r.clock.Set(d.Time)
	}
	// A guess opens nothing, even if this machine's clock agrees. Both may be behind, and its disk an old one. See wantedSkew.
	if !d.Guessed {
		r.open(d.Time)
	}
}

// open lets the listener answer flights dated from said, which a portal told this process.
// However long that took to arrive, it is later than any flight that an earlier process answered.
func (r *relay) open(said time.Time) {
	for old := r.opened.Load(); old == nil || said.Before(*old); old = r.opened.Load() {
		r.opened.CompareAndSwap(old, &said)
		host.Wake(r.opening)
	}
}

// notBefore is [carrier.ListenConfig.NotBefore].
func (r *relay) notBefore() time.Time { return *cmp.Or(r.opened.Load(), new(time.Time)) }

// answers reports whether the time has come from which it may answer flights.
func (r *relay) answers() bool {
	from := r.notBefore()
	return !from.IsZero() && from.Sub(r.clock.Now()) <= 2*timestampLeeway
}

// wantedSkew returns what those who dial must be told, while the relay has only a guess at the time. Otherwise it returns zero.
func (in *instance) wantedSkew() time.Duration {
	if in.answers() || !in.clock.IsSet() {
		return 0
	}
	return in.skew
}

// noTime tells the volunteer of that.
const noTime = "the portal cannot confirm the time, so until the network is back the relay answers only those who have looked it up again"

// maxStatusLag is the longest round trip that excuses a late status. With uplink.MaxStatusDelay
// it is under the 5 s of silence after which a relay whose uplink is open can be replaced.
const maxStatusLag = 4 * time.Second

// checkClock asks the portal for the time if a status message suggests that the relay's clock
// is wrong. The message's own time is not enough, since it may have been delayed. Replicas'
// clocks are never used, or four hostile replicas could stop a relay in all of its homes.
//
// It reports whether the message is fresh: not much older than the uplink's lag explains.
func (in *instance) checkClock(ctx context.Context, u *uplink.Uplink, status *uplink.Status) (fresh bool) {
	fresh = true
	// Even a portal's unconfirmed clock is more likely to be right than a volunteer's.
	portalKnowsBetter := status.Timed || !in.timed.Load()
	if portalKnowsBetter && status.Time.Sub(in.clock.Now()).Abs() > uplink.MaxStatusDelay {
		w := timebound.Sample{Sent: host.Steady()}
		if u.Call(ctx, uplink.Time, nil, &w.Said) != nil {
			u.Close() // the next uplink begins with a status message
			return false
		}
		w.Received = host.Steady()
		in.clock.Sync([]timebound.Sample{w}, 1, 0)
		in.changed.Notify()
		lag := w.Received.Sub(w.Sent)
		fresh = lag <= maxStatusLag && w.Said.Earliest.Sub(status.Time) <= uplink.MaxStatusDelay+lag
	}
	if status.Timed {
		in.timed.Store(true)
		in.open(status.Time)
		in.calendar.Set(in.clock.Now())
	}
	return fresh
}
