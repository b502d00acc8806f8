package model

import (
	"cmp"
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/scenario"
)

// happen plays one occurrence of an event.
func (w *world) happen(o scenario.Occurrence) {
	e := o.Event
	switch e.Do {
	case scenario.Crowd:
		w.crowd(o)
	case scenario.BlockingWave:
		w.wave(o)
	case scenario.FloodIngress:
		w.floodIngresses(e)
	case scenario.BlockCarrier:
		w.blockCarrier(o)
	case scenario.Join:
		w.join(e)
	case scenario.DieOff, scenario.Withdraw, scenario.Readdress:
		for _, i := range w.pick(o, scenario.Relay) {
			w.after(e.Arrival(w.rng.Float64()), func() { w.depart(relayID(i), e.Do) })
		}
	case scenario.Degrade, scenario.ClockSkew, scenario.JunkFlood, scenario.DiskFull, scenario.RollingRestart, scenario.Restore, scenario.Split:
		w.pick(o, e.Role.Each()[0]) // for a later event that picks the same
		w.meter.note("Skipped %s: a model has no links, clocks, queues or disks.", e.Do)
	default:
		for _, role := range e.Role.Each() {
			w.fault(o, role)
		}
	}
}

func (w *world) depart(id relayID, how scenario.Kind) {
	switch {
	case w.relays[id].left:
	case how == scenario.Readdress: // a new address is a new relay
		w.replace(id)
	default:
		w.leave(id, how == scenario.Withdraw)
	}
}

// fault takes members away: for good if they are killed, and else while it lasts.
func (w *world) fault(o scenario.Occurrence, role scenario.Role) {
	e := o.Event
	kill, hit := e.Do == scenario.Kill, w.pick(o, role)
	if !kill {
		w.meter.note("Every pause, restart and partition is modelled as being unreachable for as long as it lasts.")
	}
	switch role {
	case scenario.Relay:
		for _, i := range hit {
			if kill {
				w.leave(relayID(i), false)
			} else {
				w.silence(relayID(i), e.Lasts.Duration)
			}
		}
	case scenario.Client:
		if !kill {
			w.meter.note("Skipped %s of clients: it would not change which relays they know.", e.Do)
			return
		}
		for _, i := range hit {
			w.quit(i)
		}
	default:
		w.addFaults(role, hit, 1, kill)
		if !kill {
			w.after(e.Lasts.Duration, func() { w.addFaults(role, hit, -1, false) })
		}
	}
}

func (w *world) addFaults(role scenario.Role, hit []int, n int, kill bool) {
	for _, i := range hit {
		switch {
		case role != scenario.Node:
			w.servers.of(role)[i] += n
		case kill:
			w.overlay.nodes[i].left = w.now
		default:
			w.overlay.nodes[i].faults += n
		}
	}
	w.surveyShards()
	w.regroup()
}

func (w *world) join(e *scenario.Event) {
	var one func()
	switch e.Role {
	case scenario.Relay:
		one = func() { w.tell(w.addRelay(w.volunteer()), false) }
	case scenario.Client:
		one = func() { w.arrive(len(w.clients), w.meter.groups[0]) }
	case scenario.Node:
		one = func() { w.addNode(false, w.now) }
	default:
		w.meter.note("Skipped join of %s: a model's listed servers are fixed.", e.Role)
		return
	}
	w.spread(e, func(int) { one() })
}

// spread calls do for each of an event's count, over its time and in its shape.
func (w *world) spread(e *scenario.Event, do func(i int)) {
	start := w.now
	var next func(i int)
	next = func(i int) {
		if at := start + e.Arrival(float64(i)/float64(e.Count)); i < e.Count && at <= w.sc.Duration.Duration {
			w.after(at-w.now, func() {
				do(i)
				next(i + 1)
			})
		}
	}
	next(0)
}

func (w *world) crowd(o scenario.Occurrence) {
	g, askers := w.meter.crowd(o), w.pick(o, scenario.Client)
	w.rng.Shuffle(len(askers), func(i, j int) { askers[i], askers[j] = askers[j], askers[i] })
	w.spread(o.Event, func(i int) {
		if w.rng.Float64() < o.Event.Newcomers {
			w.arrive(len(w.clients), g)
		} else if i < len(askers) {
			w.ask(askers[i], g)
		}
	})
}

// wave blocks all that the censor knows, and some relays found by outside means.
func (w *world) wave(o scenario.Occurrence) {
	if e := o.Event; e.Share > 0 || e.Count > 0 {
		for _, i := range w.pick(o, scenario.Relay) {
			w.learn(relayID(i))
		}
	}
	for _, id := range w.live {
		w.relays[id].blocked = w.relays[id].known
	}
}

// pick returns the members of a role that an event hits.
func (w *world) pick(o scenario.Occurrence, role scenario.Role) []int {
	e := o.Event
	members := w.members(role, e.Do == scenario.BlockingWave)
	switch {
	case e.Pick == scenario.Holders && role == scenario.Node:
		members = w.holders()
	case e.Pick == scenario.Same && w.sc.Events[o.Index-1].Role == role && e.Do != scenario.Crowd:
		members = slices.Clone(w.picked[o.Index-1])
	}
	w.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	if rank := w.ranking(o, role); rank != nil {
		slices.SortStableFunc(members, func(a, b int) int { return cmp.Compare(rank(a), rank(b)) })
	}
	n := e.Hits(len(members))
	if e.Do == scenario.Crowd {
		n = e.Count
	}
	w.picked[o.Index] = members[:min(n, len(members))]
	return w.picked[o.Index]
}

// members lists a role's live honest members, oldest first.
func (w *world) members(role scenario.Role, unknownOnly bool) (list []int) {
	keep := func(n int, live func(int) bool) []int {
		for i := range n {
			if live(i) {
				list = append(list, i)
			}
		}
		return list
	}
	switch role {
	case scenario.Relay:
		return keep(len(w.relays), func(i int) bool {
			r := &w.relays[i]
			return i > 0 && !r.left && !r.hostile && !(unknownOnly && r.known)
		})
	case scenario.Client:
		return keep(len(w.clients), func(i int) bool { return !w.clients[i].left })
	case scenario.Node:
		return keep(len(w.overlay.nodes), func(i int) bool { return w.overlay.nodes[i].left == never && !w.overlay.nodes[i].hostile })
	}
	faults := w.servers.of(role)
	return keep(len(faults), func(i int) bool { return faults[i] == 0 })
}

// ranking returns the order in which an event prefers members, lowest first, or
// nil for none.
func (w *world) ranking(o scenario.Occurrence, role scenario.Role) func(int) int {
	switch pick := o.Event.Pick; {
	case pick == scenario.Oldest:
		return func(i int) int { return i }
	case pick == scenario.Newest:
		return func(i int) int { return -i }
	case pick == scenario.CutOff:
		return func(i int) int { return oneIf(w.clients[i].last == 0 || w.works(w.clients[i].last)) }
	case pick == scenario.Same && o.Event.Do == scenario.Crowd && w.sc.Events[o.Index-1].Role == role:
		same := slices.Sorted(slices.Values(w.picked[o.Index-1]))
		return func(i int) int { _, found := slices.BinarySearch(same, i); return oneIf(!found) }
	case pick == scenario.Site && role == scenario.Relay:
		return func(i int) int { return int(w.relays[i].site) }
	case pick == scenario.Site && role == scenario.Node:
		return func(i int) int { return int(w.overlay.nodes[i].site) }
	case pick == scenario.Busiest && role == scenario.Relay:
		loads := w.loads()
		return func(i int) int { return -int(loads[i]) }
	case pick == scenario.Busiest && role == scenario.Client && w.sc.Demand.Skew > 0:
		return func(i int) int { return i }
	case pick == scenario.Site || pick == scenario.Busiest:
		w.meter.note("Picking %s by %s is random: the model's are all alike in that.", role, pick)
	}
	return nil
}

// holders returns the honest replicas of the first home that still has a relay.
func (w *world) holders() []int {
	for id := range w.homes {
		if w.workingRelay(&w.homes[id]) != 0 && len(w.overlay.shards) > 0 {
			shard := slices.Clone(w.overlay.shards[w.shardOf(homeID(id))])
			return slices.DeleteFunc(shard, func(n int) bool { return w.overlay.nodes[n].hostile })
		}
	}
	return nil
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func days(d time.Duration) float64 { return float64(d) / float64(day) }
