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

// outagesOf lays each failed link to one of its ends: the one with a declared fault for all
// of that time, or that had more links down, or else the later, since the first machines run the listed
// servers. Were both blamed, one bad machine would excuse everything on all the others.
func outagesOf(failures []history.LinkFailure, faults []history.Fault) (outages []*outage) {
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
	declared := declaredFaults(faults)
	explained := func(machine int, during history.LinkFailure) bool {
		return slices.ContainsFunc(declared[machine], func(f *history.Fault) bool { return !f.From.After(during.From) && !until(f).Before(during.Until) })
	}
	latest := map[int]*outage{}
	for _, f := range failures {
		blamed, peer := f.Machines[0], f.Machines[1]
		other := cmp.Or(cmp.Compare(linksDown(blamed, f), linksDown(peer, f)), cmp.Compare(blamed, peer)) < 0
		if explained(blamed, f) != explained(peer, f) {
			other = explained(peer, f)
		}
		if other {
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

// silencing has the kinds of fault that keep a machine from answering probes.
var silencing = []scenario.Kind{
	scenario.Kill, scenario.Pause, scenario.Restart, scenario.RestartEmpty, scenario.RestartOld, scenario.Shutdown,
	scenario.Partition, scenario.PartitionIn, scenario.PartitionOut,
}

// declaredFaults returns those that were made from outside and explain a failed link, by machine.
func declaredFaults(faults []history.Fault) map[int][]*history.Fault {
	declared := map[int][]*history.Fault{}
	for i := range faults {
		if !slices.Contains(silencing, faults[i].Kind) {
			continue
		}
		for _, machine := range faults[i].Machines {
			declared[machine] = append(declared[machine], &faults[i])
		}
	}
	return declared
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

// maxFailedShare is for how much of a run links may fail unplanned. It is a share
// of the time, not of the machines, because some rules hold only while all are well.
const maxFailedShare = 0.1

// checkLinks voids a run of which link failures excuse too much. It does not count
// a link while one of its ends has a fault that was made from outside, on purpose.
func (j *judge) checkLinks() {
	const step = 100 * time.Millisecond
	declared := declaredFaults(j.Faults)
	explained := func(machine int, t time.Time) bool {
		return slices.ContainsFunc(declared[machine], func(f *history.Fault) bool { return !f.From.After(t) && until(f).After(t) })
	}
	failed := make([]bool, j.scenario.Duration.Duration/step)
	for _, f := range j.LinkFailures {
		first, last := int(f.From.Sub(j.Run.Start)/step), int(f.Until.Sub(j.Run.Start)/step)
		for i := max(first, 0); i < min(last, len(failed)); i++ {
			t := j.Run.Start.Add(time.Duration(i) * step)
			failed[i] = failed[i] || !explained(f.Machines[0], t) && !explained(f.Machines[1], t)
		}
	}
	share := report.Ratio(count(failed, func(yes bool) bool { return yes }), len(failed))
	if len(j.LinkFailures) > 0 {
		j.report.Figures["links_failed_share"] = report.Number(share)
	}
	if share > maxFailedShare {
		j.void("links between machines failed unplanned for %.1f%% of the run, and may for %.0f%%", 100*share, 100*maxFailedShare)
	}
}
