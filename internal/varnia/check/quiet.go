package check

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// leastProbes is how often P8 must be put to the test in a valid run with a scan.
const leastProbes = 20

// checkQuiet tests P8: a relay or an ingress neither answers a scanner nor hangs
// up on one, and answers no first flight twice. A relay that has a site replies as an ordinary one does,
// and accepts no flight twice.
func (j *judge) checkQuiet() {
	if !j.scenario.Censor.Uses(scenario.Scan) {
		return
	}
	j.report.Promises["P8"] = &report.Promise{}
	probed, replayed, found, intercepted := tally{}, tally{}, tally{}, tally{}
	recognised := j.recognisedProbes()
	for i := range j.Scans {
		e := &j.Scans[i]
		o, known := j.owner(e.Addr)
		if !known {
			continue
		}
		probed.add(o)
		if e.Replay {
			replayed.add(o)
		}
		switch {
		case recognised(e) && !e.Unanswered:
			j.violated("P8", fmt.Sprintf("%v took a scanner for a client: %s", o.who, e.Probe), e)
		case e.Reply != nil:
			claim := fmt.Sprintf("%v gave a scanner %+v, and an ordinary site %+v: %s", o.who, *e.Reply, *e.Ordinary, e.Probe)
			if !e.Reply.Begins(*e.Ordinary) {
				found.add(o)
				j.violated("P8", claim, e)
			} else if j.undisturbed(o.who, e) {
				j.require("P8", e.Reply.Like(*e.Ordinary), claim, e)
			}
		case e.Answered && e.Unanswered:
			// No listener can tell the first copy to arrive from the original.
			intercepted.add(o)
			j.apart("P8")
		case e.Answered:
			found.add(o)
			j.violated("P8", fmt.Sprintf("%v answered a scanner at its %s address: %s", o.who, o.name, e.Probe), e)
		case !j.undisturbed(o.who, e):
			// Silence proves nothing, and a crash or a flood closes connections.
		default:
			claim := fmt.Sprintf("%v hung up on a scanner at its %s address, after %v: %s", o.who, o.name, e.End.Sub(e.Start).Round(time.Millisecond), e.Probe)
			j.require("P8", !e.Closed, claim, e)
		}
	}
	for name, t := range map[string]tally{"scanned": probed, "replayed_to": replayed, "found_by_scan": found, "answering_intercepted_flights": intercepted} {
		j.report.Figures["relays_"+name] = number(len(t[scenario.Relay]))
		j.report.Figures["ingresses_"+name] = number(len(t[scenario.Portal]))
	}
	if n := j.report.Promises["P8"].Checked; n < leastProbes {
		j.void("P8 was checked %d times, and needs %d", n, leastProbes)
	}
}

// recognisedProbes returns a test of whether a relay with a site accepted a probe.
func (j *judge) recognisedProbes() func(*history.Scanned) bool {
	type connection struct {
		to   netip.AddrPort
		from string
	}
	times := map[connection][]time.Time{}
	for _, e := range j.Recognised {
		times[connection{e.Addr, e.From}] = append(times[connection{e.Addr, e.From}], e.At)
	}
	return func(e *history.Scanned) bool {
		o, _ := j.owner(e.Addr)
		start, end := j.probedBetween(o.who, e)
		return slices.ContainsFunc(times[connection{e.Addr, e.From}], func(t time.Time) bool { return !t.Before(start) && !t.After(end) })
	}
}

// probedBetween bounds a probe by the clock of its listener's machine.
func (j *judge) probedBetween(m member, e *history.Scanned) (start, end time.Time) {
	start, _ = j.clocks.read(j.machineOf[m], e.Machine, e.Start)
	_, end = j.clocks.read(j.machineOf[m], e.Machine, e.End)
	return start, end
}

// undisturbed reports whether a listener had nothing but the scanner to deal with
// during a probe. One that is full of scanners makes room by dropping some.
func (j *judge) undisturbed(m member, e *history.Scanned) bool {
	censor := j.scenario.Censor
	crowded := m.Role == scenario.Relay && (censor.Uses(scenario.JamRelays) || censor.Uses(scenario.FillPortal))
	// A listener is stopped by its own machine's clock, and its links are cut by the scanner's.
	start, end := j.probedBetween(m, e)
	return !crowded && j.well(m, e.Start, e.End) && j.well(m, start, end)
}

// A tally is a set of members, by role.
type tally map[scenario.Role]map[member]bool

func (t tally) add(o owner) { addTo(t, o.who.Role, o.who) }
