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
	e, impossible := s.first, false
	for a := e.Start; !a.Add(findIn).After(s.end()); a = a.Add(time.Second) {
		b := a.Add(findIn)
		if !j.well(e.Client, a, b) || j.countWell(j.byRole[scenario.Gateway], a, b) == 0 {
			continue
		}
		shards := j.shardsOver(j.Bytes(e.Secret), a, b)
		if shards == nil {
			if j.spotless(a, b) {
				j.violated("P1", fmt.Sprintf("a client got no directory from %s to %s", j.clock(a), j.clock(b)), s.first, s.last)
				return
			}
			continue
		}
		isShort := func(nodes []member) bool {
			return count(nodes, func(m member) bool { return j.reachable(m, a, b) }) < majority(len(nodes))
		}
		if short := slices.IndexFunc(shards, isShort); short >= 0 {
			impossible = impossible || slices.ContainsFunc(shards[short], func(m member) bool { return j.attacking(m, b) })
			continue
		}
		if !slices.ContainsFunc(shards, func(nodes []member) bool { return j.lacksDisks(j.Bytes(e.Secret), nodes, a, b) }) {
			claim := fmt.Sprintf("a client that could reach a majority got no answer from %s to %s", j.clock(a), j.clock(b))
			j.violated("P1", claim, s.first, s.last, j.describeShard(shards[0], a.Add(-j.net.lease), b))
			return
		}
		impossible = true
	}
	if impossible {
		j.apart("P1")
	}
}

// spotless reports whether any shard at all could have answered from a to b, and its directory been had.
func (j *judge) spotless(a, b time.Time) bool {
	restarted := func(m member) bool { return j.fault(m, j.Run.Start, a, restarting...) != nil }
	return j.allWell(scenario.Node, a, b) && !slices.ContainsFunc(j.byRole[scenario.Node], restarted) &&
		j.countWell(j.byRole[scenario.Council], a, b) >= j.net.threshold
}

func (j *judge) allWell(role scenario.Role, a, b time.Time) bool {
	return j.countWell(j.byRole[role], a, b) == len(j.byRole[role])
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

// lacksDisks reports whether a shard with a well majority has lost so many disks that it must refuse a home's lookups from a to b.
func (j *judge) lacksDisks(secret []byte, nodes []member, a, b time.Time) bool {
	p := j.epochs[j.net.epochAt(a)].placeOf(secret)
	// The council vouches at once for a relay that has had its home to itself so far.
	sole := j.homeAt[p] != nil && count(j.homeAt[p].tenants, func(t *tenant) bool { return t.since.Before(b.Add(findIn)) }) == 1 &&
		!slices.ContainsFunc(j.restores, func(r restore) bool { return r.lost.Before(b) }) &&
		j.allWell(scenario.Portal, a, b) && j.countWell(j.byRole[scenario.Council], a, b) >= j.net.threshold
	var live, assured bool
	for _, w := range j.writes[p] {
		withdrew, ok := j.withdrew[seated{p, w.record.relay}]
		if w.saved && !w.record.withdrawn && w.End.Before(a) && w.record.expires.After(a) && (!ok || withdrew.After(b)) && j.renewed(w, b) {
			live = true
			assured = assured || sole && w.record.term <= 1 && j.well(w.Relay, w.Start, b)
		}
	}
	ready, whole := j.caughtUp(nodes, a, b)
	return !assured && ready < majority(len(nodes)) || !live && whole < majority(len(nodes))
}

// renewed reports whether w, or an unbroken chain of its relay's saved renewals, lasts until after t.
func (j *judge) renewed(w write, t time.Time) bool {
	until := w.record.expires
	for _, o := range j.writes[w.record.place] {
		if o.saved && o.record.relay == w.record.relay && !o.record.withdrawn && o.End.Before(until) && o.record.expires.After(until) {
			until = o.record.expires
		}
	}
	return until.After(t)
}

// caughtUp counts the replicas that were in reach from a to b and could show a relay, and those of them that could say "none". One that
// has lost its disk needs a lease's wait, or a while with a majority that have not. To show a relay, all its peers will do, unless a majority have lost theirs.
func (j *judge) caughtUp(nodes []member, a, b time.Time) (ready, whole int) {
	const while = 5 * time.Second
	need, wait := majority(len(nodes)), j.net.lease+2*j.net.slack()
	since := a.Add(-wait)
	if start := j.net.start(j.net.epochAt(b)); start.After(since) && start.Before(a) { // Its first leases were written before it began.
		since = start.Add(-wait)
	}
	behind, lost := map[member]bool{}, map[member]bool{}
	losses := slices.ContainsFunc(nodes, func(m member) bool { return j.fault(m, since, a, wiping...) != nil })
	for t := since; losses && t.Before(a.Add(while)); t = t.Add(time.Second) {
		for _, m := range nodes {
			if j.fault(m, t, t.Add(while), wiping...) != nil {
				behind[m], lost[m] = true, true
			}
		}
		well := slices.DeleteFunc(slices.Clone(nodes), func(m member) bool { return !j.well(m, t, t.Add(while)) })
		kept := count(well, func(m member) bool { return !lost[m] })
		for _, m := range well {
			lost[m] = lost[m] && kept < need
			behind[m] = behind[m] && lost[m] && (len(well) < len(nodes) || kept <= len(nodes)-need)
		}
	}
	inReach := slices.DeleteFunc(slices.Clone(nodes), func(m member) bool { return !j.reachable(m, a, b) })
	return count(inReach, func(m member) bool { return !behind[m] }), count(inReach, func(m member) bool { return !lost[m] })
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
		settled := func(m member) bool {
			return j.well(m, a, e.End) && j.fault(m, a.Add(-j.net.lease-j.net.slack()), a, restarting...) == nil
		}
		need := majority(len(nodes))
		if !e.Complete || nodes == nil || j.homeAt[p] == nil || j.countWell(nodes, a, e.End) <= need && count(nodes, settled) < need ||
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

// calm reports whether, from a to b, every gateway, portal, node and council member
// was well, save that a few may have been killed earlier, and that nodes may fail which every shard can spare.
func (j *judge) calm(a, b time.Time) bool {
	key := [2]period{j.periodOf(a), j.periodOf(b)}
	if _, known := j.calmIn[key]; !known {
		j.calmIn[key] = j.findCalm(a, b)
	}
	return j.calmIn[key]
}

// A period is all the times that calm cannot tell apart. In a country that has collapsed
// it is asked millions of times, and each answer takes a look at every node.
type period struct {
	next   int // of the turns
	atTurn bool
	epoch  uint32
}

func (j *judge) periodOf(t time.Time) period {
	next, atTurn := slices.BinarySearchFunc(j.turns, t, time.Time.Compare)
	return period{next, atTurn, j.net.epochAt(t)}
}

func (j *judge) findCalm(a, b time.Time) bool {
	for role, need := range map[scenario.Role]int{
		scenario.Gateway: 1, scenario.Portal: 1, scenario.Council: j.net.threshold, scenario.Node: majority(replicas),
	} {
		disturbed := func(m member) bool { return j.hurt(m, a, b, mild) && !j.longGone(m, a) }
		// No seat is given before a threshold of members and a portal have saved it.
		mustSave := role == scenario.Council || role == scenario.Portal
		saves := func(m member) bool {
			return j.well(m, a, b) && !(mustSave && j.fault(m, a, b, scenario.DiskFull) != nil)
		}
		if count(j.byRole[role], saves) < need ||
			slices.ContainsFunc(j.byRole[role], disturbed) && (role != scenario.Node || !j.shardsHaveMajorities(a, b)) {
			return false
		}
	}
	return true
}

// shardsHaveMajorities reports whether, from a to b, every shard had a well majority.
func (j *judge) shardsHaveMajorities(a, b time.Time) bool {
	for id, nodes := range j.shards {
		if id.epoch >= j.net.epochAt(a) && id.epoch <= j.net.epochAt(b) && j.countWell(nodes, a, b) < majority(len(nodes)) {
			return false
		}
	}
	return true
}

// checkAsks tests that nobody is left waiting through a calm minute. Dead relays
// are no excuse, nor is a lost carrier. Where the censor has spoilt the living, each relay gets its minute.
func (j *judge) checkAsks() {
	const enough = 2 * findIn
	moves := map[member][]history.Redeemed{}
	for _, e := range j.Redeemed {
		if e.Voucher != "" {
			moves[e.Client] = append(moves[e.Client], e)
		}
	}
	for i := range j.Asks {
		e, stuck := &j.Asks[i], false
		if j.spoilt(e, moves[e.Client]) {
			j.checkMinute(e, moves[e.Client])
			continue
		}
		for a := e.Due.Add(e.Puzzle); !stuck && a.Add(enough).Before(e.End); a = a.Add(5 * time.Second) {
			stuck = j.well(e.Client, a, a.Add(enough)) && j.calm(a, a.Add(enough)) && j.hasWayOut(e.Client, a, a.Add(enough))
		}
		j.require(recovery, !stuck, "someone waited through a minute in which nothing was wrong", e)
	}
}
