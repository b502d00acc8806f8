package host

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// meterTick is the mean time between a Meter's checks. They are irregular, so that no regular stall can hide between them.
	meterTick = 50 * time.Millisecond
	// leastStall is the lateness from which a check counts. Phones and laptops put timers off by less, to save power.
	leastStall = 50 * time.Millisecond
	// The kernel's drops are read every dropsEvery, and after a stall if the last reading is dropsRest old.
	dropsEvery, dropsRest = time.Second, 200 * time.Millisecond

	// MeterMemory is how far back a Meter can tell.
	MeterMemory = 10 * time.Minute

	// A process is starved if it loses one part in starvedShare of a period, or stands still for longStall in it.
	starvedShare = 5
	longStall    = 500 * time.Millisecond
)

// A Shortage is what a process lacked in some period.
type Shortage struct {
	Period  time.Duration
	Lost    time.Duration // in which it was stopped, suspended or waiting for a processor
	Longest time.Duration // of that, on end
	Drops   uint64        // packets that the machine's kernel dropped for lack of room
	// Uncounted says that the system does not tell of drops. Only Linux does.
	Uncounted bool
}

// Share returns the part of the period that was lost, from 0 to 1.
func (s Shortage) Share() float64 { return float64(s.Lost) / float64(max(s.Period, 1)) }

// Starved reports whether the process ran too little for its silence, or any that it met, to mean anything.
func (s Shortage) Starved() bool {
	return s.Longest >= longStall || s.Lost > 0 && s.Lost >= s.Period/starvedShare
}

// Dropping reports whether packets may have been lost because the process stood still. Drops
// alone do not count, since anyone can cause a few, and could so make a block look like a shortage.
func (s Shortage) Dropping() bool { return s.Starved() && (s.Drops > 0 || s.Uncounted) }

// LogValue is for the record of a decision that rests on s.
func (s Shortage) LogValue() slog.Value {
	return slog.GroupValue(
		slog.Duration("period", s.Period.Round(time.Millisecond)),
		slog.Duration("lost", s.Lost.Round(time.Millisecond)),
		slog.Duration("longest", s.Longest.Round(time.Millisecond)),
		slog.Uint64("drops", s.Drops),
	)
}

// A Meter records when a process stands still, and when its machine drops packets. Its times are those of [Steady].
// The zero Meter knows only what it is told. It is safe for concurrent use.
type Meter struct {
	// Unsent counts the datagrams that the machine had no room to send, up to a second late. A socket that nobody reads adds none.
	Unsent atomic.Uint64

	mu        sync.RWMutex
	lapses    []lapse   // in the order in which they ended
	due       time.Time // of the next check; zero if there is to be none
	uncounted bool

	users int
	stop  func()
}

// A lapse is a stall, or else a period with drops.
type lapse struct {
	from, to time.Time
	drops    uint64
}

// processMeter serves all the clients, relays and portals of one process, since they stall together.
var processMeter Meter

// OpenMeter returns the host's Meter, which measures until all who have opened it have called done. That wakes the process 20 times a second.
func (h *Host) OpenMeter() (m *Meter, done func()) {
	if h != nil && h.Meter != nil {
		return h.Meter, func() {}
	}
	if now := time.Now(); now == now.Round(0) { // A clock with no monotonic reading is simulated, and nothing is late by it.
		return new(Meter), func() {}
	}
	m = &processMeter
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.users++; m.users == 1 {
		ctx, cancel := context.WithCancel(context.Background())
		m.stop = cancel
		last := uint64(math.MaxUint64)
		go m.measure(ctx, Sleep, func() (uint64, bool) {
			count, unsent, known := countDrops(os.DirFS("/proc/net"))
			m.Unsent.Add(unsent - min(last, unsent))
			last = unsent
			return count, known
		})
	}
	return m, sync.OnceFunc(m.release)
}

func (m *Meter) release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.users--; m.users == 0 {
		m.stop()
		m.due = time.Time{}
	}
}

// measure makes the checks. Each is due a while after the last woke, so a stall in the midst of one counts too.
func (m *Meter) measure(ctx context.Context, sleep func(context.Context, time.Duration) bool, drops func() (uint64, bool)) {
	woke := Steady()
	read := woke
	count, counted := drops()
	for stalled := false; ; {
		due := woke.Add(meterTick/2 + rand.N(meterTick))
		m.mu.Lock()
		if ctx.Err() == nil {
			m.due, m.uncounted = due, !counted
		}
		m.mu.Unlock()
		if age := woke.Sub(read); age >= dropsEvery || stalled && age >= dropsRest {
			now, known := drops()
			if known && counted && now > count {
				m.NoteDrops(read, woke, now-count)
			}
			read, count, counted = woke, now, known
		}
		if !sleep(ctx, due.Sub(Steady())) {
			return
		}
		runtime.Gosched() // A timer goes ahead of other work that is waiting.
		woke = Steady()
		stalled = woke.Sub(due) >= leastStall
		if stalled {
			m.NoteStall(due, woke)
		}
	}
}

// NoteStall records that the process stood still.
func (m *Meter) NoteStall(from, to time.Time) { m.note(lapse{from: from, to: to}) }

// NoteDrops records that packets were dropped at some time in a period.
func (m *Meter) NoteDrops(from, to time.Time, drops uint64) {
	if drops > 0 {
		m.note(lapse{from, to, drops})
	}
}

func (m *Meter) note(l lapse) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l.from.Equal(m.due) {
		m.due = l.to // or it would count again, as one that goes on
	}
	m.lapses = append(m.lapses, l)
	for l.to.Sub(m.lapses[0].to) > MeterMemory {
		m.lapses = m.lapses[1:]
	}
}

// Last returns the Shortage of the period that ends now.
func (m *Meter) Last(period time.Duration) Shortage {
	now := Steady()
	return m.Between(now.Add(-period), now)
}

// Between returns the Shortage of a period. It includes a stall from which the caller has woken before the Meter.
// Drops are known up to a second late, and count in every period that they may have been in.
func (m *Meter) Between(from, to time.Time) Shortage {
	m.mu.RLock()
	defer m.mu.RUnlock()
	s := Shortage{Period: to.Sub(from), Uncounted: m.uncounted}
	add := func(l lapse) {
		within := min(l.to.Sub(from), s.Period) - max(l.from.Sub(from), 0)
		if within > 0 && l.drops == 0 {
			s.Lost, s.Longest = s.Lost+within, max(s.Longest, within)
		} else if within > 0 {
			s.Drops += l.drops
		}
	}
	if now := Steady(); !m.due.IsZero() && now.Sub(m.due) >= leastStall {
		add(lapse{from: m.due, to: now})
	}
	for _, l := range slices.Backward(m.lapses) {
		if !l.to.After(from) {
			break
		}
		add(l)
	}
	return s
}
