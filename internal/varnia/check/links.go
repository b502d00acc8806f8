package check

import (
	"cmp"
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// linkFailure is the kind of a fault that nobody planned. It excuses what a
// partition would, but proves no member unreachable, since it may be one link of many.
const linkFailure scenario.Kind = "link_failure"

// An outage is a time in which some of one machine's links had failed.
type outage struct {
	machine int
	span
	peers []int
}

// outagesOf lays each failed link to one of its ends: the one that had more links
// down, or else the later, since the first machines run the listed servers. Were
// both blamed, one bad machine would excuse everything on all the others.
func outagesOf(failures []history.LinkFailure) (outages []*outage) {
	of := map[int][]history.LinkFailure{}
	for _, f := range failures {
		for _, machine := range f.Machines {
			of[machine] = append(of[machine], f)
		}
	}
	linksDown := func(machine int, during history.LinkFailure) int {
		ends := map[int]bool{}
		for _, f := range of[machine] {
			if f.From.Before(during.Until) && during.From.Before(f.Until) {
				ends[f.Machines[0]], ends[f.Machines[1]] = true, true
			}
		}
		return len(ends) - 1
	}
	latest := map[int]*outage{}
	for _, f := range failures {
		blamed, peer := f.Machines[0], f.Machines[1]
		if cmp.Or(cmp.Compare(linksDown(blamed, f), linksDown(peer, f)), cmp.Compare(blamed, peer)) < 0 {
			blamed, peer = peer, blamed
		}
		o := latest[blamed]
		if o == nil || o.until.Before(f.From) {
			o = &outage{machine: blamed, span: span{f.From, f.Until}}
			latest[blamed], outages = o, append(outages, o)
		}
		o.until = later(o.until, f.Until)
		if !slices.Contains(o.peers, peer) {
			o.peers = append(o.peers, peer)
		}
	}
	return outages
}

// withOutages returns the fault log with a fault for each outage, in order of time.
func withOutages(h *history.History, outages []*outage) []history.Fault {
	if len(outages) == 0 {
		return h.Faults
	}
	faults, members := slices.Clone(h.Faults), h.Members()
	for _, o := range outages {
		faults = append(faults, history.Fault{Kind: linkFailure, Who: members[o.machine], From: o.from, Until: o.until})
	}
	slices.SortStableFunc(faults, func(a, b history.Fault) int { return a.From.Compare(b.From) })
	return faults
}

// reportOutages lists the unplanned faults, and marks them on the plots.
func (j *judge) reportOutages(outages []*outage) {
	for _, o := range outages {
		from, until := o.from.Sub(j.Run.Start), o.until.Sub(j.Run.Start)
		j.report.LinkFailures = append(j.report.LinkFailures, report.LinkFailure{
			Machine: o.machine, Peers: slices.Sorted(slices.Values(o.peers)),
			From: from.Round(time.Millisecond).Seconds(), Until: until.Round(time.Millisecond).Seconds(),
		})
		j.report.Marks = append(j.report.Marks, report.Mark{From: from, Until: until, Label: "unplanned link failure"})
	}
}
