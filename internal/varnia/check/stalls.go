package check

import (
	"fmt"
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A stall is a run of one client's lookups that all failed, with no pause
// between them but those that the retry hints asked for.
type stall struct {
	first, last *history.Lookup
}

func (s stall) end() time.Time { return s.last.End.Add(s.last.Retry) }

// checkStalls tests the time limit in P1: a client that can reach a majority is
// not kept waiting for 30 seconds.
func (j *judge) checkStalls() {
	// Clients add jitter to a hint.
	pause := func(e *history.Lookup) time.Duration { return 2*e.Retry + 5*time.Second }
	open := map[member]stall{}
	for i := range j.Lookups {
		e := &j.Lookups[i]
		if e.Council || e.Client.Role != scenario.Client {
			continue
		}
		s, ok := open[e.Client]
		if ok && (e.Complete || e.Home != s.last.Home || e.Start.After(s.last.End.Add(pause(s.last)))) {
			if e.Complete && e.End.Before(s.end()) {
				s.last = &history.Lookup{End: e.End} // it did not wait the hint out
			}
			j.checkStall(s)
			delete(open, e.Client)
			ok = false
		}
		switch {
		case e.Complete:
			j.checkStall(stall{e, e}) // it may be slow all by itself
		case ok:
			open[e.Client] = stall{s.first, e}
		default:
			open[e.Client] = stall{e, e}
		}
	}
	for _, s := range open {
		j.checkStall(s)
	}
}

// checkStall looks for 30 seconds of a stall in which nothing stood in the client's way.
func (j *judge) checkStall(s stall) {
	e, eclipsed := s.first, false
	for a := e.Start; !a.Add(findIn).After(s.end()); a = a.Add(time.Second) {
		b := a.Add(findIn)
		if !j.well(e.Client, a, b) || j.countWell(j.byRole[scenario.Gateway], a, b) == 0 {
			continue
		}
		shards := j.shardsOver(j.Bytes(e.Secret), a, b)
		if shards == nil {
			continue
		}
		short := slices.IndexFunc(shards, func(nodes []member) bool { return !j.able(j.Bytes(e.Secret), nodes, a, b) })
		if short < 0 {
			claim := fmt.Sprintf("a client that could reach a majority got no answer from %s to %s", j.clock(a), j.clock(b))
			j.violated("P1", claim, s.first, s.last, j.describeShard(shards[0], a.Add(-j.net.lease), b))
			return
		}
		eclipsed = eclipsed || slices.ContainsFunc(shards[short], func(m member) bool { return j.attacking(m, b) })
	}
	if eclipsed {
		j.apart("P1")
	}
}

// shardsOver returns a home's replicas in each epoch from a to b, or nil if some are unknown.
func (j *judge) shardsOver(secret []byte, a, b time.Time) (shards [][]member) {
	for epoch := j.net.epochAt(a); epoch <= j.net.epochAt(b); epoch++ {
		d := j.epochs[epoch]
		if d == nil || j.replicasOf(d.placeOf(secret)) == nil {
			return nil
		}
		shards = append(shards, j.replicasOf(d.placeOf(secret)))
	}
	return shards
}

// able reports whether a shard could safely complete a home's lookups from a to b. A bare majority
// cannot show that there is no relay. Replicas that are not ready can still go by the relay's word.
func (j *judge) able(secret []byte, nodes []member, a, b time.Time) bool {
	need, well := majority(len(nodes)), j.countWell(nodes, a, b)
	if j.ready(nodes, a, b) && (well > need || well == len(nodes)) {
		return true
	}
	allWell := func(role scenario.Role) bool { return j.countWell(j.byRole[role], a, b) == len(j.byRole[role]) }
	return well >= need && slices.ContainsFunc(j.writes[j.epochs[j.net.epochAt(a)].placeOf(secret)], func(w write) bool {
		withdrew, ok := j.withdrew[seated{w.record.place, w.record.relay}]
		live := w.saved && !w.record.withdrawn && w.End.Before(a) && w.record.expires.After(b) && (!ok || withdrew.After(b))
		assures := w.record.term == 1 && j.well(w.Relay, w.Start, b) && allWell(scenario.Portal) && allWell(scenario.Council)
		return live && (j.ready(nodes, a, b) || assures)
	})
}

// ready reports whether a majority of a shard had caught up from a to b. A replica that has
// restarted needs a majority of others that have not, or all the others, or a lease's wait.
func (j *judge) ready(nodes []member, a, b time.Time) bool {
	need := majority(len(nodes))
	wait := j.net.lease + 2*j.net.slack()
	since := a.Add(-wait)
	if start := j.net.start(j.net.epochAt(b)); start.After(since) && start.Before(a) { // Its first leases were written before it began.
		since = start.Add(-wait)
	}
	settled := func(m member) bool {
		return j.well(m, a, b) && j.fault(m, since, a, restarting...) == nil
	}
	return j.countWell(nodes, a, b) == len(nodes) || count(nodes, settled) >= need
}

// checkRenewals tests that a relay which never failed is registered, in every
// epoch, whenever its replicas and a portal have been well for 30 seconds. The
// state of the council is no excuse.
func (j *judge) checkRenewals() {
	portals := j.byRole[scenario.Portal]
	for i := range j.Lookups {
		e := &j.Lookups[i]
		p, nodes := j.asked(e)
		a := e.Start.Add(-findIn)
		if a.Before(j.Run.Start) {
			a = j.Run.Start
		}
		disturbed := func(m member) bool { return !j.well(m, a, e.End) && !j.longGone(m, a) }
		if !e.Complete || nodes == nil || j.homeAt[p] == nil || !j.ready(nodes, a, e.End) && j.countWell(nodes, a, e.End) <= majority(len(nodes)) ||
			j.countWell(portals, a, e.End) == 0 || slices.ContainsFunc(portals, disturbed) {
			continue
		}
		for _, t := range j.homeAt[p].tenants {
			if t.since.Before(a) && t.left.After(e.End) && !j.hostile[t.who] && j.fault(t.who, j.Run.Start, e.End) == nil {
				if len(e.Found) == 0 && j.forgotten(t.since, e.End) {
					j.apart(recovery) // Its seat was given after the copy.
					break
				}
				j.require(recovery, len(e.Found) > 0, "a relay that never failed was not registered",
					fmt.Sprintf("%v serves home %d", t.who, j.homeAt[p].id), t.proof, e, j.describeShard(nodes, a.Add(-j.net.lease), e.End))
				break
			}
		}
	}
}

// longGone reports whether m was killed before t.
func (j *judge) longGone(m member, t time.Time) bool {
	return j.fault(m, t, t, scenario.Kill) != nil
}

// calm reports whether, from a to b, nothing was wrong with any gateway, portal,
// node or council member, save that a few may have been killed earlier.
func (j *judge) calm(a, b time.Time) bool {
	for role, need := range map[scenario.Role]int{
		scenario.Gateway: 1, scenario.Portal: 1, scenario.Council: j.net.threshold, scenario.Node: majority(replicas),
	} {
		disturbed := func(m member) bool { return j.fault(m, a, b) != nil && !j.longGone(m, a) }
		if j.countWell(j.byRole[role], a, b) < need || slices.ContainsFunc(j.byRole[role], disturbed) {
			return false
		}
	}
	return true
}

// checkAsks tests that nobody is left waiting through a calm minute. Dead relays
// are no excuse, nor is a lost carrier. Where the censor can spoil the living, each relay gets its minute.
func (j *judge) checkAsks() {
	const enough = 2 * findIn
	if len(j.Blocked) > 0 || j.scenario.Censor.Relays > 0 || j.scenario.Censor.Uses(scenario.KnockOut) {
		j.checkMinute()
		return
	}
	for i := range j.Asks {
		e, stuck := &j.Asks[i], false
		for a := e.Due.Add(e.Puzzle); !stuck && a.Add(enough).Before(e.End); a = a.Add(5 * time.Second) {
			stuck = j.well(e.Client, a, a.Add(enough)) && j.calm(a, a.Add(enough)) && j.hasWayOut(e.Client, a, a.Add(enough))
		}
		j.require(recovery, !stuck, "someone waited through a minute in which nothing was wrong", e)
	}
}
