package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/nettime"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// Files in a member's directory.
	confirmFile = "confirmed-time" // by which the operator vouches for the wall clock
	ClockFile   = "data/time"
	RefusedFile = "data/time-refused" // see [nettime.Saved]

	ClockInterval = 100 * time.Millisecond
	// ConfirmWithin is how near to a member's wall clock the time that its operator confirms must be.
	ConfirmWithin = 10 * time.Minute
	// TimeLayout is how operators are shown a time, and give one.
	TimeLayout = "2006-01-02T15:04Z07:00"
)

// ErrHeld begins the health of a member that is [nettime.Held].
var ErrHeld = errors.New("the council gives no time")

var errDoubting = errors.New("the council is checking its time, which takes up to 30 s: if the members' clocks have jumped, mend them now")

// A Clock drives a [nettime.Clock], and holds its result for any goroutine to read.
type Clock struct {
	*host.Clock
	state atomic.Uint32 // a nettime.State

	mu      sync.Mutex
	machine *nettime.Clock
}

func (c *Clock) is(s nettime.State) bool { return nettime.State(c.state.Load()) == s }

// with runs f on the machine, with a reading that is no earlier than any that it has had.
func (c *Clock) with(f func(*nettime.Clock, timebound.Reading)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// In this order, a pause between the two is a doubt that the next reading ends.
	f(c.machine, timebound.Reading{Steady: host.Steady(), Wall: c.Wall()})
}

// Confirmed returns the time to put in replies, from which everyone else takes theirs, or zero.
func (c *Clock) Confirmed() time.Time {
	// A step of the wall clock widens the span, until the machine has seen it.
	if span := c.Span(); span.Latest.Sub(span.Earliest) > nettime.Tolerance || !c.is(nettime.Keeping) {
		return time.Time{}
	}
	return c.Now()
}

// mayDecide reports whether the member's time is good enough to speak for the council by.
func (c *Clock) mayDecide() bool {
	s := nettime.State(c.state.Load())
	return s == nettime.Keeping || s == nettime.Doubting
}

// Note is [ledger.Config.Note].
func (c *Clock) Note() []byte {
	var note nettime.Note
	c.with(func(t *nettime.Clock, r timebound.Reading) { note = t.Note(r) })
	return wire.Marshal(&note)
}

// KeepTime steps the clock until ctx ends.
func (m *Core) KeepTime(ctx context.Context) {
	for host.Sleep(ctx, ClockInterval) {
		m.stepTime()
	}
}

// HearTime takes the time that a portal has reached.
func (m *Core) HearTime(portal record.Key, reached time.Time) {
	m.Clock.with(func(t *nettime.Clock, r timebound.Reading) { t.Hear(portal, reached, r.Steady) })
	if m.Clock.is(nettime.Doubting) || reached.Sub(m.Clock.Now()) > nettime.Tolerance {
		m.stepTime()
	}
}

func (m *Core) stepTime() {
	// A first time is judged against the state's, which a restore is about to replace.
	if !m.Clock.IsSet() && (m.Declared() || !m.Ledger.Status().Loaded) {
		return
	}
	in := nettime.Input{Roster: m.Network.Roster()}
	m.View(func(s *state.State) { in.Decided = s.Now() })
	suspended := time.Until(host.Steady())
	for _, note := range m.Ledger.Notes() {
		h := nettime.Heard{Asked: note.After.Add(suspended), Answered: note.At.Add(suspended)}
		if wire.UnmarshalPrefix(note.Data, &h.Note) == nil {
			in.Others = append(in.Others, h)
		}
	}
	m.Clock.with(func(t *nettime.Clock, r timebound.Reading) {
		in.Reading = r
		if t.Step(in); t.State() != nettime.Keeping {
			m.Clock.state.Store(uint32(t.State())) // before the span is narrowed
		}
		if now := t.At(r.Steady); !now.IsZero() {
			m.Clock.SetAt(r, now)
		}
		m.Clock.state.Store(uint32(t.State()))
	})
}

// TimeHealth explains why a member that could have a time gives none.
func (m *Core) TimeHealth() (err error) {
	m.Clock.with(func(t *nettime.Clock, r timebound.Reading) {
		switch t.State() {
		case nettime.Doubting:
			err = errDoubting
		case nettime.Held:
			side := "after"
			if t.Jump() < 0 {
				side = "before"
			}
			err = fmt.Errorf(`%w: most members' clocks are %v %s the last time that it knew, and this one says %s. If they are wrong, mend them. `+
				`If they are right, %d of the operators must run "hopscotchd confirm-time" with the present time`,
				ErrHeld, t.Jump().Abs().Round(time.Second), side, r.Wall.UTC().Format(TimeLayout), m.Network.Roster().Majority())
			if left := t.Waiting(); left > 0 {
				err = fmt.Errorf("%w. Otherwise it takes that for an outage in %v, which cannot be undone", err, left.Round(time.Second))
			}
		}
	})
	return err
}

// ConfirmTime tells the member that runs in dir that its wall clock is right, given the true time.
// It returns once the member has read that. If ctx ends first, nothing is confirmed.
func ConfirmTime(ctx context.Context, dir string, now time.Time) error {
	path := filepath.Join(dir, confirmFile)
	if err := host.WriteFile(path, []byte(now.Format(time.RFC3339)), 0o600); err != nil {
		return err
	}
	for host.Sleep(ctx, ClockInterval) {
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("no council member is running in %s: check --dir, or start it first", dir), os.Remove(path))
}

// takeConfirmation uses up what ConfirmTime wrote.
func (m *Core) takeConfirmation() {
	path := filepath.Join(m.Dir, confirmFile)
	text, err := os.ReadFile(path)
	if err != nil || os.Remove(path) != nil {
		return
	}
	said, err := time.Parse(time.RFC3339, string(text))
	m.Clock.with(func(t *nettime.Clock, r timebound.Reading) {
		if err != nil || said.Sub(r.Wall).Abs() > ConfirmWithin {
			m.Log.Warn("the time that the operator confirmed is not this machine's", "confirmed", said, "clock", r.Wall)
			return
		}
		m.Log.Info("the operator has confirmed this machine's clock")
		t.Confirm(r)
	})
}

// savedTime is the content of ClockFile. The steady part is of use until the machine restarts.
type savedTime struct {
	steady []byte
	lead   uint64 // nanoseconds
	gained time.Duration
}

func (s *savedTime) Code(c *wire.Codec) {
	c.Bytes(&s.steady, host.MaxSavedClock)
	c.U64(&s.lead)
	c.U32(new(uint32)) // unused
	c.Duration(&s.gained)
}

// Saved returns what outlasts a restart.
func (c *Clock) Saved() (saved nettime.Saved) {
	c.with(func(t *nettime.Clock, _ timebound.Reading) { saved = t.Saved() })
	return saved
}

// Load takes up what KeepTimeFiles wrote in dir. Without that, the time comes from the others or the wall clocks.
func (c *Clock) Load(dir string) error {
	var saved savedTime
	if data, _ := os.ReadFile(filepath.Join(dir, ClockFile)); wire.Unmarshal(data, &saved) != nil {
		saved = savedTime{}
	}
	text, err := host.ReadIfWritten(filepath.Join(dir, RefusedFile))
	if err != nil {
		return fmt.Errorf("cannot tell whether a jump of the clocks was refused: %w", err)
	}
	refused, _ := time.Parse(time.RFC3339, string(text))
	var now time.Time
	if c.Restore(saved.steady); c.IsSet() {
		now = c.Now()
	}
	c.machine = nettime.Resume(nettime.Saved{Lead: time.Duration(saved.lead), Gained: saved.gained, Refused: refused}, host.Steady(), now)
	return nil
}

// KeepTimeFiles saves the clock whenever it has strayed from the saved one, and takes the operator's word, until ctx ends.
// It is apart from KeepTime, so that a slow disk holds up no step.
func (m *Core) KeepTimeFiles(ctx context.Context) {
	onDisk, last := m.Host.NewClock(), nettime.Saved{Refused: time.Unix(0, 0)} // so that the first pass brings RefusedFile up to date
	for host.Sleep(ctx, ClockInterval) {
		m.takeConfirmation()
		now := m.Clock.Saved()
		var err error
		if !now.Refused.Equal(last.Refused) {
			if err = saveRefused(filepath.Join(m.Dir, RefusedFile), now.Refused); err == nil {
				last.Refused = now.Refused
			}
		}
		strayed := max(onDisk.Now().Sub(m.Clock.Now()).Abs(), (now.Lead-last.Lead).Abs()) > nettime.Tolerance
		if m.Clock.IsSet() && (strayed || !onDisk.IsSet()) {
			saved := savedTime{m.Clock.Save(), uint64(now.Lead), now.Gained}
			if err = host.WriteFile(filepath.Join(m.Dir, ClockFile), wire.Marshal(&saved), 0o600); err == nil {
				onDisk.Set(m.Clock.Now())
				last.Lead = now.Lead
			}
		}
		if err != nil { // The ledger is on the same disk, and reports its faults.
			host.Sleep(ctx, time.Second)
		}
	}
}

// saveRefused durably writes a date, or removes the file if there is none.
func saveRefused(path string, date time.Time) error {
	if date.IsZero() {
		return os.RemoveAll(path)
	}
	return host.WriteFile(path, []byte(date.Format(time.RFC3339)), 0o600)
}
