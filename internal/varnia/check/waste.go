package check

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// measureMoves counts the vouchers that honest clients spent to leave a sound relay.
func (j *judge) measureMoves() {
	lookups := map[history.Key][]*history.Lookup{}
	// held is the identity that each client began with, and later the last that it bought.
	held := map[member]history.Key{}
	for _, e := range slices.Backward(j.Lookups) {
		held[e.Client] = e.Identity
	}
	for i, e := range j.Lookups {
		lookups[e.Identity] = append(lookups[e.Identity], &j.Lookups[i])
	}
	asks := map[member][]history.Ask{}
	for _, a := range j.Asks {
		asks[a.Client] = append(asks[a.Client], a)
	}
	// A voucher may be presented many times. The first is when the client decided,
	// unless the council did not know its key afterwards.
	decided, spent := map[history.Key]history.Redeemed{}, map[history.Key]bool{}
	for _, e := range j.Redeemed {
		if e.Client.Role != scenario.Client || e.Voucher == "" {
			continue
		}
		if provedUnspent := e.Unknown && e.From == "" && !spent[e.Identity]; provedUnspent {
			delete(decided, e.Identity)
			continue
		}
		// A move counts even if it does not name the identity that it leaves.
		if e.From == "" && held[e.Client] != e.Identity {
			e.From = held[e.Client]
		}
		if _, again := decided[e.Identity]; !again && e.From != "" {
			decided[e.Identity] = e
		}
		if !e.Unknown {
			spent[e.Identity], held[e.Client] = true, e.Identity
		}
	}
	moves, mistaken := 0, 0
	for identity, e := range decided {
		if !spent[identity] {
			continue
		}
		moves++
		left := j.lastShown(lookups[e.From], e.Start)
		if left == nil {
			left = j.foundingRelay(asks[e.Client], e.Start)
		}
		// A frozen line is no reason to leave, since it freezes the next relay too.
		worthKeeping := func(relay member) bool {
			return j.sound(relay, e.Start) && !j.filtered(e.Client, relay, e.Start, e.Start, scenario.BlockCarrier)
		}
		if slices.ContainsFunc(left, worthKeeping) {
			mistaken++
		}
	}
	j.report.Figures["rehops"] = number(moves)
	j.report.Figures["mistaken_rehops"] = number(mistaken)
}

// lastShown returns the relays of the last of the lookups that found any by t.
func (j *judge) lastShown(lookups []*history.Lookup, t time.Time) (relays []member) {
	for _, e := range slices.Backward(lookups) {
		if e.End.After(t) {
			continue
		}
		for _, g := range j.found(e) {
			relays = append(relays, j.byKey[history.KeyOf(g.relay[:])])
		}
		if relays != nil {
			break
		}
	}
	return relays
}

// foundingRelay returns the relay that a client remembered from before the run,
// going by the home that it had in the ask that was open at t.
func (j *judge) foundingRelay(asks []history.Ask, t time.Time) []member {
	i := slices.IndexFunc(asks, func(a history.Ask) bool { return !a.Start.After(t) && !a.End.Before(t) })
	if i < 0 {
		return nil
	}
	if hm := j.homes[asks[i].Home]; hm != nil && len(hm.tenants) > 0 {
		return []member{hm.tenants[0].who}
	}
	return nil
}

// measureRetired counts the sound relays that have had users, and end the run with none.
func (j *judge) measureRetired() {
	end := j.Run.Start.Add(j.scenario.Duration.Duration)
	statuses, retired := j.statusesAt(end), map[member]bool{}
	joined := map[uint64]bool{}
	for _, e := range j.Redeemed {
		joined[e.Home] = true
	}
	for _, e := range j.Lookups {
		joined[e.Home] = true
	}
	for id, hm := range j.homes {
		for _, t := range hm.tenants {
			if (hm.clients > 0 || joined[id]) && statuses[t.who].Reserve && !j.hostile[t.who] && j.sound(t.who, end) {
				retired[t.who] = true
			}
		}
	}
	j.report.Figures["sound_relays_retired"] = number(len(retired))
}

// measureShifts counts the relays that were seated before their probation ended.
func (j *judge) measureShifts() {
	early := map[member]bool{}
	for _, e := range j.Statuses {
		if e.Early {
			early[e.Relay] = true
		}
	}
	j.report.Figures["relays_seated_on_probation"] = number(len(early))
}

// statusesAt returns what each relay was telling its volunteer at t.
func (j *judge) statusesAt(t time.Time) map[member]history.Status {
	latest := map[member]history.Status{}
	for _, e := range j.Statuses {
		if !e.At.After(t) {
			latest[e.Relay] = e
		}
	}
	return latest
}

// measureServerCPU shares out, among the asks, the processor time that the
// kernel charged to the servers' processes.
func (j *judge) measureServerCPU() {
	var cpu time.Duration
	for _, e := range j.Loads {
		if e.Who.Role != scenario.Relay {
			cpu += e.CPU
		}
	}
	if len(j.Asks) > 0 {
		j.report.Figures["server_cpu_per_ask_s"] = report.Number(cpu.Seconds() / float64(len(j.Asks)))
	}
}
