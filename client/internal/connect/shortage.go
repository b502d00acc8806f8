package connect

import (
	"fmt"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/timing"
)

// leastCalm is how long a starved process must run without a stall, before any of its time counts as free of starvation.
const leastCalm = 500 * time.Millisecond

// A shortageWatch reads the host's meter while a relay is in doubt. At other times that would only cost a phone its battery.
type shortageWatch struct {
	meter        *host.Meter // nil unless it is watching
	close        func()
	opened, last time.Time // by host.Steady
	unsent       uint64    // the meter's, at the last reading
}

// watch starts or stops it.
func (w *shortageWatch) watch(h *host.Host, on bool) {
	switch {
	case on && w.meter == nil:
		w.meter, w.close = h.OpenMeter()
		w.opened = host.Steady()
		w.last, w.unsent = w.opened, w.meter.Unsent.Load()
	case !on && w.meter != nil:
		w.close()
		w.meter = nil
	}
}

// read returns machine.Now's Starved and Dropping. Steps may be close together, so it judges by a longer period than that since the last.
func (w *shortageWatch) read() (starved, dropping bool) {
	if w.meter == nil {
		return false, false
	}
	now := host.Steady()
	fresh := w.meter.Between(now.Add(-max(now.Sub(w.last), leastCalm)), now)
	metered := min(max(now.Sub(w.opened), 2*leastCalm), timing.MaxGap) // The meter may know nothing of the time before.
	lately := w.meter.Between(now.Add(-max(fresh.Period, metered)), now)
	before := w.unsent
	w.last, w.unsent = now, w.meter.Unsent.Load()
	starved = fresh.Lost > 0 && lately.Starved()
	return starved, w.unsent > before || starved && lately.Dropping() // Its own sockets fill only while it is starved, and other programs' say nothing of it.
}

// String is for the record of a payment.
func (w *shortageWatch) String() string {
	var s host.Shortage
	if w.meter != nil {
		s = w.meter.Between(w.opened, w.last)
	}
	return fmt.Sprintf("metered=%v lost=%v drops=%d", s.Period.Round(10*time.Millisecond), s.Lost.Round(10*time.Millisecond), s.Drops)
}
