// Package nettime keeps one council member's view of the network's time, which everyone else takes
// from the council. It has no network, disk or clock: readings are passed in.
//
// The time runs on the steady clock, and the council's never goes back. A machine can lose time unnoticed,
// in a pause or a reboot, but never gains any. So a member steps forward on the word of:
//
//   - enough members to include an honest one, however far;
//   - most of the portals, up to [MaxAbsence] past its wall clock, or half of them, up to [MaxByHalf] (portals.go);
//   - a majority of the members' wall clocks, if the step is small;
//   - a majority of the operators, if it is large. Until then the member is [Held], and gives no time.
//
// After a reboot it believes any outage that nothing speaks against, but a long one only after a wait.
//
// Majorities are of the whole roster, so a minority cannot move the time by being most of those that are up.
package nettime

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

const (
	// Tolerance is how far members' times may differ before one takes the others'.
	Tolerance = 500 * time.Millisecond
	// MaxStep is the furthest that wall clocks move the time, against a steady clock that has run on.
	// It also bounds the sum of their recent steps.
	MaxStep = 15 * time.Minute
	// MaxAbsence is the longest outage that is believed at once if no steady clock has run on. The directories last as long.
	MaxAbsence = 72 * time.Hour
	// MaxByHalf is the furthest that portals move the time if they are no majority, as one of two is. That still ends every lease.
	MaxByHalf = 3 * time.Hour
	// MaxDoubt is the longest that wall clocks must insist on a small step. It is time to mend them in.
	MaxDoubt = 30 * time.Second

	// The time creeps towards the wall clocks by one part in slew. Clocks that are far behind may be slow,
	// so once it has given back what it has gained, it creeps towards those only enough to undo drift.
	slew      = 100
	driftSlew = 5000

	// A longer outage looks like clocks that are wrong, and their time could never be taken back. So they must first
	// have stood for one part in outageDoubt of it, which is time to mend them in: 9 minutes for a month, and 4 days for 60 years.
	outageDoubt = 5000

	// stall is a gap between steps in which the member cannot have been listening.
	stall = time.Second
)

// A State says what a member may do with its time.
type State uint8

const (
	Starting State = iota // It has no time: too few members agree on one.
	Keeping               // It gives the time.
	Doubting              // It may be about to step. It gives no time for some seconds, but goes on deciding.
	Held                  // The wall clocks have jumped far. It neither gives a time nor decides, until they are mended or confirmed.
)

func (s State) String() string { return [...]string{"starting", "keeping", "doubting", "held"}[s] }

// An Input is what a member knows at one moment.
type Input struct {
	timebound.Reading // its own clocks
	Others            []Heard
	Roster            *record.Roster
	Decided           time.Time // the time of its last block, or zero in a new network
}

// Saved is what must outlast a reboot.
type Saved struct {
	Lead   time.Duration // see Note
	Gained time.Duration // how far the time has stepped, and not crept back
	// Refused is the date of wall clocks that it is Held by, or zero. A reboot would otherwise turn that jump into an outage.
	Refused time.Time
}

// A Clock is one member's time. The zero Clock is Starting. It is not safe for concurrent use.
type Clock struct {
	state   State
	refused time.Time     // see Saved
	jump    time.Duration // that it is Held by

	steady time.Time     // the last reading
	now    time.Time     // the time at that reading, or zero if it has none
	passed time.Duration // since the reading before, up to a stall
	gained time.Duration // see Saved
	spent  time.Duration // of MaxStep; it comes back at one part in slew
	// unvouched is how much further the wall clocks may be right, just after a step on the portals' word.
	unvouched time.Duration

	wall    wall
	portals portals
	// Since when the others have said that it is earlier, and the wall clocks that it is later.
	astray, late insistence
	// Before it has a time: since when they have shown a long outage, and too few have agreed.
	absent, divided insistence
}

// Resume returns the Clock of a member that has run before. If its machine has not restarted, the time was now
// at the steady reading. Otherwise now is zero.
func Resume(saved Saved, steady, now time.Time) *Clock {
	return &Clock{steady: steady, now: now, refused: saved.Refused, gained: max(saved.Gained, 0), wall: wall{lead: max(saved.Lead, 0)}}
}

// Saved returns what Resume needs.
func (c *Clock) Saved() Saved { return Saved{c.wall.lead, c.gained, c.refused} }

// State returns the state that the last Step left.
func (c *Clock) State() State { return c.state }

// Jump returns how far the wall clocks are from the last time that was known, while the member is Held.
func (c *Clock) Jump() time.Duration { return c.jump }

// At returns the time at a steady reading, or zero if there is none. Give it out only while Keeping.
func (c *Clock) At(steady time.Time) time.Time {
	if c.now.IsZero() {
		return time.Time{}
	}
	return c.now.Add(steady.Sub(c.steady))
}

// Step adjusts the time and the state. Call it several times a second.
func (c *Clock) Step(in Input) {
	if c.state = c.step(in); c.state == Keeping {
		c.refused, c.unvouched = time.Time{}, 0
	}
}

func (c *Clock) step(in Input) State {
	c.passed = min(in.Steady.Sub(c.steady), stall)
	c.steady, c.now = in.Steady, c.At(in.Steady)
	c.spent -= min(c.passed/slew, c.spent)
	c.wall.watch(in.Reading, c.now, in.Roster.Params.Slack())
	c.portals.watch(in, c.passed == stall)
	council := c.council(in)
	if c.now.IsZero() {
		if state := c.start(in, council); state != Keeping {
			return state
		}
		council = c.council(in)
	}
	members := c.followMembers(in, council)
	portals := c.followPortals(in)
	return max(members, portals, c.followWalls(in, council))
}

// start finds a first time, and returns Keeping if it has.
func (c *Clock) start(in Input, council council) State {
	// A wrong wall clock does not affect the network's time, so one honest member's word on that is enough.
	if kept := council.agreed(Note.kept, in.Roster.HonestAmong()); kept.Known() {
		return c.begin(in, kept.Clamp(in.Wall))
	}
	// Most members have rebooted, so the time begins again from their wall clocks.
	walls := council.agreed(Note.keptOrWall, in.Roster.Majority())
	if !walls.Known() {
		walls = council.agreed(Note.wall, in.Roster.Majority())
	}
	if !walls.Known() {
		walls = c.vouchedWalls(in, council)
	}
	if few, wait := c.fewWalls(in, council); c.divided.hasLasted(!walls.Known() && few.Known(), in.Steady, wait) {
		walls = few
	}
	absent := c.absent // It lasts only while it is reached below.
	c.absent = insistence{}
	if !walls.Known() {
		return Starting
	}
	date, last, slack := walls.Clamp(in.Wall), in.Decided, in.Roster.Params.Slack()
	if !known(last) && !c.refuses(in, date) {
		c.portals.firstDue = in.Steady // A new network has lost no time.
		return c.begin(in, date)
	}
	behind := date.Before(last.Add(-slack))
	if behind {
		// The time may have been ahead of them. The lead was measured from its own, which may be slower than the others'.
		led := in.Wall.Add(c.wall.lead)
		if enough := leasesEnd(last, in.Roster.Params); c.wall.isMended(last.Sub(date)) && led.After(enough) {
			led = enough
		}
		date = later(date, led)
	}
	away := date.Sub(last)
	vouched, _ := c.portals.reached(in)
	confirmed := council.agreed(Note.confirmedWall, in.Roster.Majority()).Known()
	switch {
	case away >= -slack && away <= MaxStep, away > 0 && date.Sub(vouched) <= MaxStep+shortfall(away):
		return c.begin(in, date)
	case away < 0 && vouched.After(last):
		return c.begin(in, last) // and then follow the portals
	case c.portals.justStarted(in) && !c.portals.allHeard(in):
		return Starting
	case away > 0 && away <= MaxAbsence && c.mayBeOutage(in, date):
		return c.begin(in, date)
	case !behind && !confirmed && c.mayBeOutage(in, date):
		if absent.hasLasted(true, in.Steady, away/outageDoubt) {
			return c.begin(in, date)
		}
		c.absent, c.jump = absent, away
		return Held
	case !confirmed:
		return c.hold(last, date)
	case behind: // Nobody vouches for the lead, so nothing says how long it was away. Every lease must count as ended.
		return c.begin(in, leasesEnd(last, in.Roster.Params))
	}
	return c.begin(in, date)
}

// vouchedWalls is for wall clocks of which no majority agree. It returns the date of enough of them to include an
// honest one, counting only those that the portals bear out. A majority of the members must still be heard.
func (c *Clock) vouchedWalls(in Input, all council) timebound.Span {
	vouched, settled := c.portals.reached(in)
	if !known(vouched) || !settled || !known(in.Decided) || len(all.notes) < in.Roster.Majority() {
		return timebound.Span{}
	}
	latest := vouched.Add(shortfall(max(vouched.Sub(in.Decided), 0)))
	samples := slices.DeleteFunc(all.samples(Note.wall), func(s timebound.Sample) bool {
		return !s.At(in.Steady).Meets(timebound.Span{Earliest: vouched, Latest: latest}, all.slack)
	})
	return timebound.Agree(samples, in.Roster.HonestAmong(), all.slack, in.Steady)
}

// fewWalls is for when neither a majority of the wall clocks nor the portals give a date. It returns one that no minority
// has chosen, and for how long that must be all that there is. Of a majority's clocks one is right. So if all are near,
// the latest is not far ahead, and prolongs no lease. Otherwise it takes half of the council, who outnumber the rest that are heard.
func (c *Clock) fewWalls(in Input, all council) (_ timebound.Span, wait time.Duration) {
	heard := len(all.notes)
	if vouched, _ := c.portals.reached(in); known(vouched) || !known(in.Decided) || heard < in.Roster.Majority() {
		return timebound.Span{}, 0
	}
	if latest := all.reached(Note.wall, 1); latest.Sub(all.reached(Note.wall, heard)) <= MaxStep {
		return timebound.Exactly(latest), MaxDoubt
	}
	if half := all.agreed(Note.wall, max((len(in.Roster.Members)+1)/2, heard/2+1)); half.Past(leasesEnd(in.Decided, in.Roster.Params)) {
		return half, MaxStep
	}
	return timebound.Span{}, 0
}

// Waiting returns how much longer a member that is Held takes to believe a long outage by itself, or 0 if it never will.
func (c *Clock) Waiting() time.Duration {
	if c.absent.since.IsZero() {
		return 0
	}
	return c.jump/outageDoubt - c.steady.Sub(c.absent.since)
}

// mayBeOutage reports whether nothing speaks against the council's having been away until a date.
func (c *Clock) mayBeOutage(in Input, date time.Time) bool {
	away := date.Sub(in.Decided)
	return known(in.Decided) && !c.refuses(in, date) && !c.portals.deny(in, date.Add(-MaxStep-shortfall(away)))
}

// refuses reports whether wall clocks that show a date may be those that it was Held by.
func (c *Clock) refuses(in Input, date time.Time) bool {
	return known(c.refused) && date.After(c.refused.Add(-in.Roster.Params.Slack()))
}

func (c *Clock) hold(from, date time.Time) State {
	if c.jump = date.Sub(from); c.jump > 0 && (!known(c.refused) || date.Before(c.refused)) {
		c.refused = date
	}
	return Held
}

func (c *Clock) begin(in Input, now time.Time) State {
	c.now = now
	c.wall.measure(in.Reading, now)
	if known(in.Decided) { // It cannot know how much of the time since its last block has really passed.
		c.gain(now.Sub(in.Decided))
	}
	if c.wall.lead < 2*MaxAbsence { // Nor whether the time has stepped past its wall clock, unless that has plainly lost the date.
		c.gained = max(c.gained, c.wall.lead)
	}
	return Keeping
}

// followMembers keeps the member with the others.
func (c *Clock) followMembers(in Input, council council) State {
	if reached := later(council.reached(Note.kept, in.Roster.HonestAmong()), in.Decided); reached.Sub(c.now) > Tolerance {
		c.stepTo(in, reached)
	}
	// If it is ahead of them they may be about to follow. If they do not, it has strayed: nobody takes the time from so few.
	back := later(council.notPast(in.Roster.HonestAmong(), c.now), in.Decided)
	ahead := c.now.Sub(back)
	if c.astray.lasted(ahead > Tolerance, in.Steady, min(ahead, MaxDoubt)) {
		c.stepTo(in, back)
	}
	return c.astray.state()
}

// followPortals makes up time that none of the members' clocks shows as lost.
// Portals can keep it from giving the time only in its first seconds.
func (c *Clock) followPortals(in Input) State {
	vouched, settled := c.portals.reached(in)
	// Each member and each start could add as much again, so the bound is on how far past the
	// wall clock its steps have taken the time. A wall clock that has lost the date does not count.
	used := min(c.gained, max(c.now.Sub(in.Wall), 0)) - max(in.Wall.Sub(c.now), 0)
	byMost := nthLatest(c.portals.times(in), len(in.Roster.Portals)/2+1)
	step := min(vouched.Sub(c.now), MaxAbsence-used, max(byMost.Sub(c.now), MaxByHalf-used))
	switch {
	case step > Tolerance && settled:
		c.unvouched += shortfall(step)
		c.stepTo(in, c.now.Add(step))
	case step > Tolerance && c.portals.justStarted(in), c.portals.awaited(in):
		return Doubting
	}
	return Keeping
}

// followWalls answers a step of the wall clocks. Either they are wrong, or most members were paused.
// A step back is always their mistake, since no steady clock gains time.
func (c *Clock) followWalls(in Input, council council) State {
	majority := in.Roster.Majority()
	// Too few to move the time are still a reason for doubt, if they are all that it hears.
	step := council.reached(Note.date, min(majority, len(council.notes))).Sub(c.now)
	least := Tolerance
	if c.wall.lead > 0 { // Leads are measured less exactly.
		least = in.Roster.Params.Slack()
	}
	large, heard := step > MaxStep-c.spent+c.unvouched, len(council.notes) >= majority
	insisted := c.late.lasted(step > least && heard && !large, in.Steady, min(step, MaxDoubt))
	switch {
	case step <= least:
		c.creep(in, council)
	case insisted:
		c.spent += max(step-c.unvouched, 0)
		c.stepTo(in, c.now.Add(step))
	case !heard || !large:
		return Doubting
	default:
		confirmed := council.reached(func(n Note) time.Time { return n.confirmedDate(in.Roster.Params) }, majority)
		if confirmed.Sub(c.now) <= least {
			return c.hold(c.now, c.now.Add(step))
		}
		c.spent = 0
		c.stepTo(in, confirmed)
	}
	return Keeping
}

// creep moves the time a little towards the wall clocks, if a majority of them agree, but not away from the other members'.
func (c *Clock) creep(in Input, council council) {
	most := c.passed / slew
	if c.now.Sub(council.notPast(in.Roster.HonestAmong(), c.now)) > Tolerance/2 {
		c.now = c.now.Add(-most)
		return
	}
	walls := council.agreed(Note.wall, in.Roster.Majority())
	if !walls.Known() {
		return
	}
	gap := walls.Clamp(in.Wall).Sub(c.now)
	if gap < -in.Roster.Params.Slack() {
		if c.gained == 0 {
			most = c.passed / driftSlew
		}
		c.gain(-most)
	}
	c.now = c.now.Add(min(max(gap, -most), most))
}

func (c *Clock) stepTo(in Input, now time.Time) {
	c.gain(now.Sub(c.now))
	c.now = now
	c.wall.measure(in.Reading, now)
}

func (c *Clock) gain(d time.Duration) {
	const most = 100 * 365 * 24 * time.Hour // so that the sum cannot overflow
	c.gained = min(max(min(c.gained, most)+min(d, most), 0), most)
}

// An insistence is the steady reading since which something has been so without a break. It is zero while that is not so.
type insistence struct{ since time.Time }

// lasted takes whether it is so now. It reports whether it has been for long enough to act on, and then begins anew.
func (i *insistence) lasted(so bool, steady time.Time, enough time.Duration) bool {
	lasted := i.hasLasted(so, steady, enough)
	if lasted {
		i.since = time.Time{}
	}
	return lasted
}

// hasLasted is lasted, but does not begin anew.
func (i *insistence) hasLasted(so bool, steady time.Time, enough time.Duration) bool {
	if !so {
		i.since = time.Time{}
	} else if i.since.IsZero() {
		i.since = steady
	}
	return so && steady.Sub(i.since) >= enough
}

func (i *insistence) state() State {
	if i.since.IsZero() {
		return Keeping
	}
	return Doubting
}

// known reports whether t is a time. On the wire, none is the start of 1970.
func known(t time.Time) bool { return t.UnixMilli() > 0 }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
