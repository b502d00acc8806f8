package council

import (
	"context"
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
	// The network's time creeps towards the wall clocks by 1%, so that even a
	// jump of all of them moves it no faster than every server can follow.
	clockSlew = clockInterval / 100
)

// A clock is a member's view of the network's time, which everyone else takes from the council.
// Members exchange their readings several times a second, and each adjusts its own:
//
//   - If it has no time yet, or has strayed, it takes the network's time from enough members to include an honest one.
//   - If too few have one, as after a restart of all, it takes a time on which a majority of the roster agree.
//   - Otherwise it drifts slowly towards the wall clocks, if a majority of the roster's agree.
//
// Majorities are of the whole roster, so a minority cannot move the time by being most of those that are up.
type clock struct {
	*host.Clock
	host *host.Host
}

// A reading is what a member tells the others of its clocks. Network is zero
// until the member has set it.
type reading struct{ Wall, Network time.Time }

func (r *reading) Code(c *wire.Codec) {
	c.Time(&r.Wall)
	c.Time(&r.Network)
}

func (c *clock) read() reading { return reading{c.host.Now(), c.confirmed()} }
func (c *clock) note() []byte  { return wire.Marshal(new(c.read())) }

// confirmed returns the time to put in replies, from which everyone else takes
// theirs. It is zero until the member has compared clocks with the others.
func (c *clock) confirmed() time.Time {
	if !c.IsSet() {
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
		var others []timedReading
		for _, note := range m.ledger.Notes() {
			var r reading
			if wire.Unmarshal(note.Data, &r) == nil {
				others = append(others, timedReading{r, note.After, note.At})
			}
		}
		var decided time.Time
		m.machine.view(func(s *state.State) { decided = s.Now() })
		m.clock.adjust(others, m.Network.Roster(), decided)
	}
}

// adjust takes one step, given the others' readings and the state's time.
func (c *clock) adjust(others []timedReading, roster *record.Roster, decided time.Time) {
	steady, own, before := time.Now(), c.read(), c.Now()
	if time.Since(steady) > clockInterval { // it was paused, so those readings are not of one moment
		return
	}
	now := before
	agree := func(quorum int, shown func(reading) time.Time) timebound.Span {
		var witnesses []timebound.Sample
		for _, r := range append(others, timedReading{own, steady, steady}) {
			witnesses = append(witnesses, timebound.Sample{Said: timebound.Exactly(shown(r.reading)), Sent: r.after, Received: r.before})
		}
		return timebound.Agree(witnesses, quorum, roster.Params.Slack(), steady)
	}
	// A wrong wall clock does not affect the network's time, so one honest member's reading of that is enough.
	kept := agree(roster.HonestAmong(), func(r reading) time.Time { return r.Network })
	walls := agree(roster.Majority(), func(r reading) time.Time { return r.Wall })
	if !c.IsSet() {
		now = own.Wall
	}
	switch {
	case kept.Known() && (!c.IsSet() || kept.Clamp(now).Sub(now).Abs() > clockTolerance):
		now = kept.Clamp(now)
	case !c.IsSet():
		// Most members have restarted, so the time begins again from their wall clocks.
		fresh := agree(roster.Majority(), reading.best)
		if !fresh.Known() {
			return
		}
		now = fresh.Clamp(now)
	case walls.Known():
		now = now.Add(min(max(walls.Clamp(own.Wall).Sub(now), -clockSlew), clockSlew))
	}
	if now.Before(decided.Add(-clockTolerance)) {
		now = decided // epochs never run backwards
	}
	c.Shift(now.Sub(before))
}

// best returns the network's time if the member has it, or else its wall clock's.
func (r reading) best() time.Time {
	if r.Network.UnixMilli() > 0 {
		return r.Network
	}
	return r.Wall
}
