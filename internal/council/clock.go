package council

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	clockInterval = 100 * time.Millisecond
	// A member whose clock is further than clockTolerance from the others' takes theirs.
	clockTolerance = 500 * time.Millisecond
	// The network's time creeps towards the wall clocks by 1%. It never steps back with them.
	clockSlew = clockInterval / 100
	// A step forward cannot be taken back, so the wall clocks must insist on it for shortDoubt.
	// After farLeap the directories have run out anyway, and a mistake is likelier: that takes longDoubt.
	shortDoubt = 30 * time.Second
	longDoubt  = 10 * time.Minute
	farLeap    = 72 * time.Hour
)

// A clock is a member's view of the network's time, which everyone else takes from the council.
// Members exchange their readings several times a second, and each adjusts its own:
//
//   - If it has no time yet, or has strayed, it takes the network's time from enough members to include an honest one.
//   - If too few have one, as after a restart of all, it takes a time on which a majority of the roster agree.
//   - Otherwise it drifts slowly towards the wall clocks, if a majority of the roster's agree.
//   - A pause loses time, and nothing gains it. So it steps forward to any time that an honest member has reached.
//   - If the wall clocks step forward, it tells nobody the time until they are mended or it has followed them.
//     That may have been a pause, and leases had better end early than late.
//
// Majorities are of the whole roster, so a minority cannot move the time by being most of those that are up.
type clock struct {
	*host.Clock
	host *host.Host

	doubt atomic.Pointer[time.Time] // since when it has been waiting for the wall clocks to be mended, or nil
	// lead is how far the network's time was ahead of the wall clocks, as it stays for long after they
	// were wrong. A pause or a stop then shows only in that it shrinks.
	lead    atomic.Int64
	stepped time.Time // when it last followed a step of the wall clocks

	era atomic.Uint32 // in which the time was kept: see restoring
}

// A reading is what a member tells the others of its clocks. Network is zero
// until the member has set it.
type reading struct{ Wall, Network time.Time }

func (r *reading) Code(c *wire.Codec) {
	c.Time(&r.Wall)
	c.Time(&r.Network)
}

func (c *clock) read() (r reading) {
	if r.Wall = c.host.Now(); c.IsSet() {
		r.Network = c.Now()
	}
	return r
}

func (c *clock) note() []byte { return wire.Marshal(new(c.read())) }

// confirmed returns the time to put in replies, from which everyone else takes
// theirs. It is zero until the member has compared clocks with the others, and while it is in doubt.
func (c *clock) confirmed() time.Time {
	if !c.IsSet() || c.doubt.Load() != nil {
		return time.Time{}
	}
	return c.Now()
}

// A timedReading is a reading that was taken at some moment between after and before.
type timedReading struct {
	reading
	after, before time.Time
}

// keepTime adjusts the clock until ctx ends.
func (m *member) keepTime(ctx context.Context) {
	for host.Sleep(ctx, clockInterval) {
		declared, roster := m.declared.Load() != nil, m.Network.Roster()
		if declared || roster.Era != m.clock.era.Load() {
			m.clock.restoring(roster)
		}
		// A first time is judged against the state's, which a restore is about to replace.
		if !m.clock.IsSet() && (declared || !m.ledger.Status().Loaded) {
			continue
		}
		var others []timedReading
		for _, note := range m.ledger.Notes() {
			var r reading
			if wire.Unmarshal(note.Data, &r) == nil {
				others = append(others, timedReading{r, note.After, note.At})
			}
		}
		var decided time.Time
		m.machine.view(func(s *state.State) { decided = s.Now() })
		m.clock.adjust(others, roster, decided)
	}
}

// restoring gives up a time that is ahead of the wall clock, since a restore is how operators undo a jump.
func (c *clock) restoring(roster *record.Roster) {
	if -c.Skew() > roster.Params.Slack() {
		c.Forget()
		c.doubt.Store(nil)
	}
	c.era.Store(roster.Era)
}

// adjust takes one step, given the others' readings and the state's time.
func (c *clock) adjust(others []timedReading, roster *record.Roster, decided time.Time) {
	steady, own, before := time.Now(), c.read(), c.Now()
	if time.Since(steady) > clockInterval { // it was paused, so those readings are not of one moment
		return
	}
	samples := func(shown func(reading) time.Time) (witnesses []timebound.Sample) {
		for _, r := range append(others, timedReading{own, steady, steady}) {
			witnesses = append(witnesses, timebound.Sample{Said: timebound.Exactly(shown(r.reading)), Sent: r.after, Received: r.before})
		}
		return witnesses
	}
	slack, networks := roster.Params.Slack(), samples(func(r reading) time.Time { return r.Network })
	// A wrong wall clock does not affect the network's time, so one honest member's reading of that is enough.
	kept := timebound.Agree(networks, roster.HonestAmong(), slack, steady)
	wallClocks := samples(func(r reading) time.Time { return r.Wall })
	walls := timebound.Agree(wallClocks, roster.Majority(), slack, steady)

	now, set := before, c.IsSet()
	if !set {
		now = own.Wall
	}
	switch {
	case kept.Known() && kept.Latest.Before(now) && steady.Sub(c.stepped) < shortDoubt: // The others have yet to step.
	case kept.Known() && (!set || kept.Clamp(now).Sub(now).Abs() > clockTolerance):
		now = kept.Clamp(now)
		c.lead.Store(0) // It was of another time, and is measured again.
	case !set:
		// Most members have restarted, so the time begins again from their wall clocks.
		fresh, ok := timebound.Agree(samples(reading.best), roster.Majority(), slack, steady), false
		if !fresh.Known() {
			fresh = walls
		}
		if !fresh.Known() {
			return
		}
		if now, ok = c.resume(fresh.Clamp(now), decided, slack); !ok {
			return
		}
	case walls.Known():
		now = now.Add(min(max(walls.Clamp(own.Wall).Sub(now), -clockSlew), clockSlew))
	}
	if reached := reachedBy(networks, roster.HonestAmong(), steady); reached.After(now.Add(clockTolerance)) {
		now = reached
	}
	if now.Before(decided.Add(-clockTolerance)) {
		now = decided // epochs never run backwards
	}
	if walls.Known() {
		// If its own wall clock is slow, it goes by a time that an honest one has reached, which a liar cannot put back.
		wall := timebound.Exactly(own.Wall).Reaching(reachedBy(wallClocks, roster.HonestAmong(), steady)).Latest
		now = c.follow(walls, wall, now, slack)
	} else if own.Wall.Sub(now) <= clockTolerance { // Too few wall clocks are heard to judge by, so its own decides whether a doubt stays.
		c.doubt.Store(nil)
	}
	c.Shift(now.Sub(before))
}

// reachedBy returns the latest time that a quorum of samples have reached, or zero.
func reachedBy(samples []timebound.Sample, quorum int, steady time.Time) time.Time {
	var times []time.Time
	for _, s := range samples {
		if s.Said.Known() {
			times = append(times, s.At(steady).Earliest)
		}
	}
	if len(times) < quorum {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-quorum]
}

// follow returns the time to take, given the wall clocks and an honest reading of them. If they have stepped forward, either
// they are wrong or most members were paused. It waits for them to be mended, and then believes them.
func (c *clock) follow(walls timebound.Span, honest, now time.Time, slack time.Duration) time.Time {
	step, least := walls.Earliest.Sub(now), clockTolerance
	if lead := time.Duration(c.lead.Load()); lead > 0 && now.Sub(walls.Latest) > slack {
		step, least = min(step+lead, farLeap), slack
	}
	if step > least {
		wait := min(step, shortDoubt)
		if step >= farLeap {
			wait = longDoubt
		}
		if !c.waited(wait) {
			return now
		}
		now, c.stepped = now.Add(step), time.Now()
	}
	c.doubt.Store(nil)
	// A liar can widen the span, so its ends would show a step where no clock has made one.
	c.lead.Store(int64(max(0, now.Sub(walls.Clamp(honest)))))
	return now
}

// resume returns the time from which a council goes on after a restart, given that of its wall
// clocks. If that is before the last block, or long after it, it waits for them to be mended.
func (c *clock) resume(wall, decided time.Time, slack time.Duration) (now time.Time, ok bool) {
	if decided.UnixMilli() <= 0 {
		return wall, true
	}
	away := wall.Sub(decided)
	if away < -slack {
		away = min(away+time.Duration(c.lead.Load()), farLeap)
	}
	if (away < -slack || away >= farLeap) && !c.waited(longDoubt) {
		return now, false
	}
	if away < -slack {
		away = longDoubt // at least
	}
	c.doubt.Store(nil)
	now = decided.Add(away)
	c.lead.Store(int64(max(0, now.Sub(wall))))
	return now, true
}

// waited begins to doubt the wall clocks, unless it does already, and reports whether that has lasted for d.
func (c *clock) waited(d time.Duration) bool {
	c.doubt.CompareAndSwap(nil, new(time.Now()))
	return time.Since(*c.doubt.Load()) >= d
}

// savedTime is what a member keeps of its clock. The steady part is of use until the machine restarts.
type savedTime struct {
	steady []byte
	lead   uint64
	era    uint32
}

func (s *savedTime) Code(c *wire.Codec) {
	c.Bytes(&s.steady, host.MaxSavedClock)
	c.U64(&s.lead)
	c.U32(&s.era)
}

// load takes up what keepSaved wrote. Without it, the time comes from the others or the wall clocks.
func (c *clock) load(path string) {
	var saved savedTime
	if data, _ := os.ReadFile(path); wire.Unmarshal(data, &saved) == nil {
		c.Restore(saved.steady)
		c.lead.Store(max(0, int64(saved.lead)))
		c.era.Store(saved.era)
	}
}

// keepSaved saves the clock whenever it has strayed from the saved one, until ctx ends.
func (c *clock) keepSaved(ctx context.Context, path string) {
	onDisk, last := c.host.NewClock(), savedTime{}
	for host.Sleep(ctx, clockInterval) {
		strayed := max(onDisk.Now().Sub(c.Now()).Abs(), time.Duration(c.lead.Load()-int64(last.lead)).Abs()) > clockTolerance
		era := c.era.Load() // before the time, which may be given up as the era changes
		if !c.IsSet() || onDisk.IsSet() && !strayed && era == last.era {
			continue
		}
		saved := savedTime{c.Save(), uint64(c.lead.Load()), era}
		if host.WriteFile(path, wire.Marshal(&saved), 0o600) != nil {
			host.Sleep(ctx, time.Second)
			continue
		}
		onDisk.Set(c.Now())
		last = saved
	}
}

// best returns the network's time if the member has it, or else its wall clock's.
func (r reading) best() time.Time {
	if r.Network.UnixMilli() > 0 {
		return r.Network
	}
	return r.Wall
}
