package model

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

const (
	samples = 720
	// keptWaits is about how many background waits are kept for percentiles.
	keptWaits = 500_000
	// An ask is held if it connects within connectedIn, and has a working relay heldFor later.
	connectedIn, heldFor = time.Minute, 10 * time.Minute
)

// A meter collects what a run reports.
type meter struct {
	step, from, end, patience time.Duration

	honest, known int // live relays
	clients       int
	peak          float64 // of known, at any tick
	p3, p5        report.Promise
	notes         []string

	groups   []*group  // the background, then each crowd
	open     []*ask    // by client; nil where none
	mistaken int       // moves from a relay that worked
	moves    int       // vouchers that honest people spent to leave a home
	unready  int       // moves that had to wait for a puzzle
	repeated int       // asks that spent more than one
	slow     int       // asks that took over a minute
	stranded []float64 // waits in seconds, however long
	joining  []float64 // the same for newcomers

	attempts, watched, held int               // see watchAsk
	byRung                  [ladder.Rungs]int // honest people's vouchers
	phoneDays               []float64         // seconds of puzzles, for each day on which a phone did any

	partTimers, carriedAtOnce int // those that finished a first shift, and that carried someone in it

	landings, working [2]int // of newcomers' first puzzles: in all, and since the last sample

	series struct {
		known, blocked, knownInService, blockedInService []float64
		served, reserve, newcomers, rareKnown            []float64
		portsKnown, hardServed                           []float64
		loadP50, loadP99, loadMax                        []float64
	}
}

// A group is the asks of the background, or of one crowd.
type group struct {
	name             string
	count, stride    int // one wait in stride is kept
	waits, newcomers []report.Wait
}

// tally counts an ask, and reports whether to keep its wait.
func (g *group) tally() bool {
	g.count++
	return g.count%g.stride == 0
}

func newMeter(sc *scenario.Scenario) meter {
	end := sc.Duration.Duration
	stride := 1 + int(sc.Demand.Rate*end.Seconds()/keptWaits)
	return meter{
		step:     min(max(tick, (end/samples).Truncate(tick)), 6*time.Hour),
		from:     sc.MeasureFrom.Duration,
		end:      end,
		patience: sc.Demand.Patience.Duration,
		groups:   []*group{{name: "background", stride: stride}},
	}
}

func (m *meter) crowd(o scenario.Occurrence) *group {
	g := &group{name: fmt.Sprintf("crowd at %v", o.At), stride: 1}
	m.groups = append(m.groups, g)
	return g
}

func (m *meter) note(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(m.notes, text) {
		m.notes = append(m.notes, text)
	}
}

func judge(p *report.Promise, kept bool) {
	p.Checked++
	if !kept {
		p.Violations++
	}
}

func (m *meter) begin(a *ask) *ask {
	if missing := a.client + 1 - len(m.open); missing > 0 {
		m.open = append(m.open, make([]*ask, missing)...)
	}
	m.open[a.client] = a
	return a
}

// close records an ask's wait in seconds, which is infinite if it never got through.
func (m *meter) close(a *ask, waited float64) {
	m.open[a.client] = nil
	m.repeated += oneIf(a.landings > 1)
	if waited > time.Minute.Seconds() {
		m.slow++
	}
	// One still open at the end may simply not have had its hour.
	if a.stranded && (!math.IsInf(waited, 1) || a.start+time.Hour <= m.end) {
		m.stranded = append(m.stranded, waited)
	}
	if a.newcomer && a.start >= m.from && (!math.IsInf(waited, 1) || a.start+time.Hour <= m.end) {
		m.joining = append(m.joining, waited)
	}
	wait := report.Wait{Seconds: waited, Puzzle: a.puzzle.Seconds(), Stranded: a.stranded}
	if waited > m.patience.Seconds() {
		wait.Seconds = math.Inf(1)
	}
	if a.newcomer {
		a.group.newcomers = append(a.group.newcomers, wait)
	} else if a.group.tally() {
		a.group.waits = append(a.group.waits, wait)
	}
}

// watchAsk follows a sample of the attempts to connect, to see whether they are held.
// A newcomer's first is not one of them, but those of people who are waiting are.
func (w *world) watchAsk(i int) {
	m := &w.meter
	if m.attempts++; m.attempts%m.groups[0].stride != 0 || w.now < m.from || w.now+connectedIn+heldFor > m.end {
		return
	}
	w.after(connectedIn, func() {
		if w.clients[i].asking {
			m.watched++
			return
		}
		w.after(heldFor, func() {
			if c := &w.clients[i]; c.who != 0 { // else it has quit
				m.watched++
				m.held += oneIf(w.passes(c, w.workingRelay(&w.homes[c.home])) != 0 || c.last != 0 && w.passes(c, c.last) != 0 && w.works(c.last))
			}
		})
	})
}

// measured returns the part of a series that is from measure_from on.
func (m *meter) measured(series []float64) []float64 {
	return series[min(int((m.from+m.step-1)/m.step), len(series)-1):]
}

func (m *meter) landed(works bool) {
	for i := range m.landings {
		m.landings[i]++
		m.working[i] += oneIf(works)
	}
}

// loads returns the number of users, Sybils included, who have each relay in a seat.
func (w *world) loads() []int32 {
	loads := make([]int32, len(w.relays))
	for i := range w.homes {
		h := &w.homes[i]
		for _, r := range h.seats {
			loads[r] += h.clients + h.sybils
		}
	}
	return loads
}

func (w *world) sample() {
	m, s := &w.meter, &w.meter.series
	var inService []float64
	var reserve, blocked, knownInService, blockedInService int
	loads := w.loads()
	for _, id := range w.live {
		r := &w.relays[id]
		blocked += oneIf(r.blocked)
		reserve += oneIf(!r.hostile && w.dealer.relayState(id) <= seating.OnProbation)
		if loads[id] > 0 && !r.hostile {
			inService = append(inService, float64(loads[id]))
			knownInService += oneIf(r.known)
			blockedInService += oneIf(r.blocked)
		}
	}
	slices.Sort(inService)
	s.known = append(s.known, report.Ratio(m.known, m.honest))
	s.blocked = append(s.blocked, report.Ratio(blocked, m.honest))
	s.knownInService = append(s.knownInService, report.Ratio(knownInService, len(inService)))
	s.blockedInService = append(s.blockedInService, report.Ratio(blockedInService, len(inService)))
	s.loadP50 = append(s.loadP50, float64(report.Percentile(inService, 50)))
	s.loadP99 = append(s.loadP99, float64(report.Percentile(inService, 99)))
	s.loadMax = append(s.loadMax, float64(report.Percentile(inService, 100)))
	s.reserve = append(s.reserve, report.Ratio(reserve, m.honest))
	s.rareKnown = append(s.rareKnown, w.rareKnown())
	s.served = append(s.served, w.served())
	w.samplePorts()

	s.newcomers = append(s.newcomers, float64(m.working[1])/float64(m.landings[1])) // NaN leaves a gap
	m.working[1], m.landings[1] = 0, 0
}

// served returns the share of clients whose home has a working relay. A flapping
// one counts for the two thirds of the time that it is up.
func (w *world) served() float64 {
	if w.meter.clients == 0 {
		return 1
	}
	served := -float64(w.filteredOut())
	for i := range w.homes {
		h, dark := &w.homes[i], 1.0
		for _, r := range h.seats {
			switch {
			case r == 0 || h.clients == 0 || !w.works(r):
			case w.relays[r].flaps:
				dark /= 3
			default:
				dark = 0
			}
		}
		served += float64(h.clients) * (1 - dark)
	}
	return served / float64(w.meter.clients)
}
