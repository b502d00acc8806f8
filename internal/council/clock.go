package council

import (
	"context"
	"os"
	"slices"
	"sync"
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
	// Wall clocks that are far behind may be slow. Once it has given back what it took from them, it creeps only enough to undo drift.
	driftSlew = clockInterval / 5000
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
//   - No member's clocks need show a pause or a reboot. So it also steps to a time that every portal has reached.
//
// Majorities are of the whole roster, so a minority cannot move the time by being most of those that are up.
type clock struct {
	*host.Clock
	host *host.Host

	doubt atomic.Pointer[time.Time] // since when it has been waiting for the wall clocks to be mended, or nil
	// lead is how far the network's time was ahead of this member's wall clock, as it stays for
	// long after the clocks were wrong. A pause or a stop then shows only in that it shrinks.
	lead atomic.Int64
	// gained is how far it has stepped on the word of other clocks, and not crept back.
	gained atomic.Int64
	era    atomic.Uint32 // in which the time was kept: see restoring

	mu       sync.Mutex // is held to change the time, and guards the rest
	stepped  time.Time  // when it last followed the wall clocks or the portals
	measured time.Time  // when the lead was last measured
	portals  map[record.Key]portalTime
	granted  time.Duration // how far the portals have moved the time
}

// A portalTime is what a portal last said that the time had reached, and in which era.
type portalTime struct {
	era uint32
	timebound.Floor
}

// A reading is what a member tells the others of its clocks. Network is zero
// until the member has set it.
type reading struct {
	Wall, Network time.Time
	Lead          time.Duration
}

func (r *reading) Code(c *wire.Codec) {
	c.Time(&r.Wall)
	c.Time(&r.Network)
	c.Duration(&r.Lead)
}

func (c *clock) read() (r reading) {
	if r.Wall = c.host.Now(); c.IsSet() {
		r.Network, r.Lead = c.Now(), time.Duration(c.lead.Load())
	}
	return r
}

func (m *member) note() []byte {
	r := m.clock.read()
	return wire.Marshal(&r)
}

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
			if wire.UnmarshalPrefix(note.Data, &r) == nil {
				others = append(others, timedReading{r, note.After, note.At})
			}
		}
		var decided time.Time
		m.machine.view(func(s *state.State) { decided = s.Now() })
		m.clock.adjust(others, roster, decided)
	}
}

// restoring carries the time into a roster's era. The member answers nothing until then.
func (c *clock) restoring(roster *record.Roster) { c.era.Store(roster.Era) }

// hear takes the time that a portal has reached, and steps to it at once if all have.
func (c *clock) hear(portal record.Key, reached time.Time, roster *record.Roster) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reached.UnixMilli() <= 0 {
		return
	}
	if c.portals == nil {
		c.portals = map[record.Key]portalTime{}
	}
	c.portals[portal] = portalTime{roster.Era, timebound.Floor{Reached: reached, Steady: time.Now()}}
	if c.IsSet() && roster.Era == c.era.Load() {
		if step := c.behindPortals(c.Now(), roster, roster.Era); step > 0 {
			c.Shift(step)
			c.gain(step)
			c.stepped = time.Now()
		}
	}
}

// behindPortals returns the step from now to the time that every portal has reached, by what they have said since an
// era. One honest portal is thus enough to stop a lie. In case there is none, the steps add up to farLeap at most.
// Each member and each start could add as much again, so they also end farLeap past the wall clock, unless that is plainly wrong.
func (c *clock) behindPortals(now time.Time, roster *record.Roster, since uint32) time.Duration {
	step := farLeap - c.granted
	if lead := now.Sub(c.Wall()); lead < 2*farLeap {
		step = min(step, farLeap-max(lead, 0))
	}
	for _, p := range roster.Portals {
		said := c.portals[p.Key]
		if said.era < since {
			return 0
		}
		step = min(step, said.At(time.Now()).Sub(now))
	}
	if len(roster.Portals) == 0 || step <= clockTolerance {
		return 0
	}
	c.granted += step
	return step
}

// adjust takes one step, given the others' readings and the state's time.
func (c *clock) adjust(others []timedReading, roster *record.Roster, decided time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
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
	walls := timebound.Agree(samples(func(r reading) time.Time { return r.Wall }), roster.Majority(), slack, steady)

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
		// The lead was measured from its own wall clock, which may be slower than the others'.
		wall := fresh.Clamp(now)
		if now, ok = c.resume(wall, time.Duration(c.lead.Load())-max(0, wall.Sub(own.Wall)), decided, slack); !ok {
			return
		}
		now = now.Add(c.behindPortals(now, roster, 0))
	case walls.Known():
		now = now.Add(c.creep(walls.Clamp(own.Wall).Sub(now), slack))
	}
	if reached := reachedBy(networks, roster.HonestAmong(), steady); reached.After(now.Add(clockTolerance)) {
		now = reached
	}
	if now.Before(decided.Add(-clockTolerance)) {
		now = decided // epochs never run backwards
	}
	if walls.Known() {
		led := reachedBy(samples(func(r reading) time.Time { return r.Wall.Add(r.Lead) }), roster.Majority(), steady)
		now = c.follow(walls, led, now, slack)
	} else if own.Wall.Sub(now) <= clockTolerance { // Too few wall clocks are heard to judge by, so its own decides whether a doubt stays.
		c.doubt.Store(nil)
	}
	if step := now.Sub(before); set && step > clockTolerance {
		c.gain(step)
	} else if !set && decided.UnixMilli() > 0 { // It cannot know how much of the time since its last block has really passed.
		c.gain(max(now.Sub(own.Wall), now.Sub(decided)))
	}
	c.measure(now.Sub(own.Wall), slack)
	c.Shift(now.Sub(before))
}

// creep returns one step towards wall clocks that are ahead by gap.
func (c *clock) creep(gap, slack time.Duration) time.Duration {
	if gap >= -slack {
		return min(max(gap, -clockSlew), clockSlew)
	}
	if c.gained.Load() == 0 {
		return -driftSlew
	}
	c.gain(-clockSlew)
	return -clockSlew
}

func (c *clock) gain(d time.Duration) {
	const most = 100 * 365 * 24 * time.Hour // so that the sum cannot overflow
	c.gained.Store(int64(min(max(time.Duration(c.gained.Load())+min(d, most), 0), most)))
}

// measure takes how far the time is ahead of the member's own wall clock, which no liar can move. If that clock has
// stepped forward and is still behind, the old lead stands for longDoubt, to show the step until the others' do too.
func (c *clock) measure(lead, slack time.Duration) {
	stepped := lead > slack && time.Duration(c.lead.Load())-lead > slack
	if !stepped || time.Since(c.measured) > longDoubt && c.doubt.Load() == nil {
		c.lead.Store(int64(max(0, lead)))
		c.measured = time.Now()
	}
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

// follow returns the time to take, given the wall clocks, and the time that most of them reach with their leads. If they have
// stepped forward, either they are wrong or most members were paused. It waits for them to be mended, and then believes them.
func (c *clock) follow(walls timebound.Span, led, now time.Time, slack time.Duration) time.Time {
	step, least := walls.Earliest.Sub(now), clockTolerance
	if now.Sub(walls.Latest) > slack {
		step, least = min(led.Sub(now), farLeap), slack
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
	return now
}

// resume returns the time from which a council goes on after a restart, given that of its wall
// clocks. If that is before the last block, or long after it, it waits for them to be mended.
func (c *clock) resume(wall time.Time, lead time.Duration, decided time.Time, slack time.Duration) (now time.Time, ok bool) {
	if decided.UnixMilli() <= 0 {
		return wall, true
	}
	away := wall.Sub(decided)
	if away < -slack {
		away = min(away+max(0, lead), farLeap)
	}
	if (away < -slack || away >= farLeap) && !c.waited(longDoubt) {
		return now, false
	}
	if away < -slack {
		away = longDoubt // at least
	}
	c.doubt.Store(nil)
	c.lead.Store(0) // It is measured again.
	return decided.Add(away), true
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
	gained time.Duration
}

func (s *savedTime) Code(c *wire.Codec) {
	c.Bytes(&s.steady, host.MaxSavedClock)
	c.U64(&s.lead)
	c.U32(&s.era)
	if c.More() {
		c.Duration(&s.gained)
	}
}

// load takes up what keepSaved wrote. Without it, the time comes from the others or the wall clocks.
func (c *clock) load(path string) {
	var saved savedTime
	if data, _ := os.ReadFile(path); wire.Unmarshal(data, &saved) == nil {
		c.Restore(saved.steady)
		c.lead.Store(max(0, int64(saved.lead)))
		c.era.Store(saved.era)
		c.gain(saved.gained)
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
		saved := savedTime{c.Save(), uint64(c.lead.Load()), era, time.Duration(c.gained.Load())}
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
