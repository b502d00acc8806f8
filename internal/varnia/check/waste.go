package check

import (
	"time"

	"example.com/hopscotch/internal/varnia/history"
)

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
			// A run goes on after its end for those who still wait, and seats spares for them.
			hadUsers := (hm.clients > 0 || joined[id]) && t.since.Before(end)
			if hadUsers && statuses[t.who].Reserve && !j.hostile[t.who] && j.sound(t.who, end) {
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
