package council

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/wire"
)

const (
	clockInterval = 100 * time.Millisecond
	// A member whose clock stays further than clockTolerance from the others' for
	// clockPatience takes theirs. Notes read just after a pause are stale.
	clockTolerance = 500 * time.Millisecond
	clockPatience  = 2 * time.Second
	// The network's time creeps towards the wall clocks by 1%, so that even a
	// jump of all of them moves it no faster than every server can follow.
	clockSlew = clockInterval / 100
)

// A clock is a member's part in keeping the network's time.
type clock struct {
	*host.Clock
	host   *host.Host
	strays int // intervals for which it has been out of tolerance
}

// A reading is what a member tells the others of its clocks.
type reading struct {
	Wall, Network time.Time
	Set           bool
}

func (r *reading) Code(c *wire.Codec) {
	c.Time(&r.Wall)
	c.Time(&r.Network)
	c.Bool(&r.Set)
}

func (c *clock) read() reading { return reading{c.host.Now(), c.Now(), c.IsSet()} }
func (c *clock) note() []byte  { return wire.Marshal(new(c.read())) }

// confirmed returns the time to put in replies, from which everyone else takes
// theirs. It is zero until the member has compared clocks with the others.
func (c *clock) confirmed() time.Time {
	if !c.IsSet() {
		return time.Time{}
	}
	return c.Now()
}

func (m *member) keepTime(ctx context.Context) {
	for host.Sleep(ctx, clockInterval) {
		if !m.ledger.Ready() {
			continue
		}
		var others []report
		for _, note := range m.ledger.Notes() {
			var r reading
			if wire.Unmarshal(note.Data, &r) == nil {
				others = append(others, report{r, time.Since(note.At), time.Since(note.After)})
			}
		}
		var agreed time.Time
		m.machine.view(func(s *state.State) { agreed = s.Now() })
		m.clock.adjust(others, len(m.Network.Roster().Members), agreed)
	}
}

// A report is a member's reading, and the least and the most that its age can be.
type report struct {
	reading
	least, most time.Duration
}

// median returns the span within which the median of some clocks lies now. Were
// the time on the way ignored, every member would seem ahead of the others, and
// over slow links they would keep putting one another back.
func median(reports []report, shown func(reading) time.Time) timebound.Span {
	var earliest, latest []time.Time
	for _, r := range reports {
		earliest = append(earliest, shown(r.reading).Add(r.least))
		latest = append(latest, shown(r.reading).Add(r.most))
	}
	return timebound.Span{Earliest: host.Median(earliest), Latest: host.Median(latest)}
}

// adjust takes one step, given the others' readings and the state's time.
func (c *clock) adjust(others []report, members int, agreed time.Time) {
	all := append(others, report{reading: c.read()})
	if len(all) <= members/2 {
		return
	}
	// Those who have kept the time across a restart know it better than a wall clock.
	keepers := slices.DeleteFunc(slices.Clone(all), func(r report) bool { return !r.Set })
	if len(keepers) <= members/2 {
		keepers = all
	}
	now := c.Now()
	common := median(keepers, func(r reading) time.Time { return r.Network }).Clamp(now)
	wall := median(all, func(r reading) time.Time { return r.Wall }).Clamp(c.host.Now())

	if c.strays++; common.Sub(now).Abs() <= clockTolerance {
		c.strays = 0
	}
	if !c.IsSet() || c.strays > int(clockPatience/clockInterval) {
		now, c.strays = common, 0
	} else {
		now = now.Add(min(max(wall.Sub(now), -clockSlew), clockSlew))
	}
	if now.Before(agreed.Add(-clockTolerance)) {
		now = agreed // epochs never run backwards
	}
	c.Set(now)
}
