package check

import (
	"fmt"
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
)

// checkWrites tests P1's premise: a relay holds a record saved only once a
// majority of the region's own replicas have acknowledged it.
func (j *judge) checkWrites() {
	for _, writes := range j.writes {
		for _, w := range writes {
			nodes := j.replicasOf(w.record.place)
			stranger := func(key history.Key) bool { return nodes != nil && !slices.Contains(nodes, j.byKey[key]) }
			if w.Saved && (!w.saved || slices.ContainsFunc(w.Acks, stranger)) {
				j.violated("P1", "a relay held a record saved without a majority of its replicas", w.Write, w.record)
			}
		}
	}
}

// asked returns the place that a lookup put to the replicas, and those replicas.
func (j *judge) asked(e *history.Lookup) (place, []member) {
	d := j.directory(e)
	if d == nil || e.Council || e.Greedy {
		return place{}, nil
	}
	p := d.placeOf(j.Bytes(e.Secret))
	return p, j.replicasOf(p)
}

// checkFinding tests that every complete lookup holds every relay that is saved,
// and none that has withdrawn. It also counts the lookups that failed.
func (j *judge) checkFinding() {
	var lookups, failed int
	regions, eclipsed := map[place]bool{}, map[place]bool{}
	for i := range j.Lookups {
		e := &j.Lookups[i]
		p, nodes := j.asked(e)
		if nodes == nil || e.Abandoned && !e.Complete {
			continue
		}
		regions[p] = true
		if count(nodes, func(m member) bool { return j.hostile[m] }) >= majority(len(nodes)) {
			eclipsed[p] = true
		}
		missed := false
		if e.Complete {
			for _, w := range j.owed(e, p) {
				missed = !j.checkFound(e, w, nodes) || missed
			}
		}
		if e.Complete || len(e.Found) > 0 {
			j.checkWithdrawn(e, p, nodes)
		}
		if e.Client.Role != history.Sybil {
			lookups++
			if missed || !e.Complete {
				failed++
			}
		}
	}
	f := j.report.Figures
	f["lookups"] = report.Number(lookups)
	f["lookups_failed_share"] = report.Number(report.Ratio(failed, lookups))
	f["regions_looked_up"] = report.Number(len(regions))
	f["regions_eclipsed"] = report.Number(len(eclipsed))
	f["regions_eclipsed_share"] = report.Number(report.Ratio(len(eclipsed), len(regions)))
	f["regions_eclipsed_share_binomial"] = report.Number(binomialTail(replicas, majority(replicas), j.scenario.Censor.Nodes))
}

// owed returns, for each relay that a lookup should find, the first write by
// which it was saved until after the lookup's end.
func (j *judge) owed(e *history.Lookup, p place) (owed []write) {
	ended := e.End
	if len(j.Clocks) > 0 { // Leases go by another machine's clock.
		ended = ended.Add(maxClockDifference)
	}
	for _, w := range j.writes[p] {
		start, end := j.during(e, w.Relay)
		if w.End.After(start) {
			continue
		}
		withdrew, ok := j.withdrew[seated{p, w.record.relay}]
		leaving := ok && !withdrew.After(end) && !j.returned(w, end)
		if w.saved && !w.record.withdrawn && !leaving && w.record.expires.After(ended) &&
			!slices.ContainsFunc(owed, func(o write) bool { return o.record.relay == w.record.relay }) {
			owed = append(owed, w)
		}
	}
	return owed
}

// returned reports whether w came after every withdrawal that its relay began by t.
func (j *judge) returned(w write, t time.Time) bool {
	return !slices.ContainsFunc(j.writes[w.record.place], func(o write) bool {
		return o.record.relay == w.record.relay && o.record.withdrawn && !o.Start.After(t) && o.End.After(w.Start)
	})
}

// checkFound judges one lookup against one saved write, and reports whether it found the relay.
func (j *judge) checkFound(e *history.Lookup, w write, nodes []member) bool {
	if slices.ContainsFunc(j.found(e), func(g *registration) bool { return g.relay == w.record.relay }) {
		j.held("P1")
		return true
	}
	if !j.excused(e, w, nodes) {
		j.violated("P1", "a complete lookup missed a saved, unexpired registration", w.Write, w.record, e, j.describeShard(nodes, w.Start, e.End))
	}
	return false
}

// excused reports whether a lookup's miss of a saved write has a known cause, and if so counts it.
func (j *judge) excused(e *history.Lookup, w write, nodes []member) bool {
	attacking := count(nodes, func(m member) bool { return j.attacking(m, e.End) })
	switch {
	case j.certain(w, e, len(nodes)):
		return false
	case attacking >= majority(len(nodes)):
		j.apart("P1")
	case attacking <= 1: // Two majorities share two.
		return false
	case j.countWell(nodes, w.Start, e.End) < majority(len(nodes)), e.Start.Before(j.savedSince(w).Add(findIn)): // before repair
		j.apart("P1")
	default:
		return false
	}
	return true
}

// certain reports whether four honest replicas acknowledged w's record before a lookup.
// It must then be found, since any majority includes one, and those
// that have lost it must wait for one that has not, or refuse.
func (j *judge) certain(w write, e *history.Lookup, size int) bool {
	acked := map[member]bool{}
	start, _ := j.during(e, w.Relay)
	for _, o := range j.writes[w.record.place] {
		for _, key := range o.Acks {
			if m := j.byKey[key]; o.Record == w.Record && !o.End.After(start) && !j.attacking(m, e.End) {
				acked[m] = true
			}
		}
	}
	return len(acked) > size-majority(size)
}

// savedSince is when the unbroken chain of renewals that leads to w was first saved.
func (j *judge) savedSince(w write) time.Time {
	since := w.End
	if w.record.withdrawn {
		return since
	}
	for _, o := range slices.Backward(j.writes[w.record.place]) {
		if o.saved && o.record.relay == w.record.relay && !o.record.withdrawn && o.End.Before(since) && o.record.expires.After(since) {
			since = o.End
		}
	}
	return since
}

// checkWithdrawn tests that a saved withdrawal hides the records before it.
func (j *judge) checkWithdrawn(e *history.Lookup, p place, nodes []member) {
	for _, w := range j.writes[p] {
		if start, _ := j.during(e, w.Relay); !w.record.withdrawn || !w.saved || w.End.After(start) {
			continue
		}
		stale := slices.ContainsFunc(j.found(e), func(g *registration) bool {
			return g.relay == w.record.relay && g.sequence < w.record.sequence
		})
		j.require("P1", !stale || j.excused(e, w, nodes), "a complete lookup returned a relay whose withdrawal was saved", w.Write, w.record, e)
	}
}

// describeShard says how each replica fared from a to b.
func (j *judge) describeShard(nodes []member, a, b time.Time) string {
	text := "replicas:"
	for _, m := range nodes {
		text += " " + m.String()
		if j.hostile[m] {
			text += "(hostile)"
		}
		if f := j.fault(m, a, b); f != nil {
			text += fmt.Sprintf("(%s at %s)", f.Kind, j.clock(f.From))
		}
	}
	return text
}

// binomialTail is the chance of least or more in n tries of chance p.
func binomialTail(n, least int, p float64) float64 {
	if least <= 0 {
		return 1
	}
	if n == 0 {
		return 0
	}
	return p*binomialTail(n-1, least-1, p) + (1-p)*binomialTail(n-1, least, p)
}
