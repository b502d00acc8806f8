package check

import (
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
)

// measureLifelines reports their use. Which path brought a byte is the client's own word, so it
// voids a run in which an ask ended through a relay that the border had blocked before it began.
func (j *judge) measureLifelines() {
	j.report.Figures["lifeline_bytes"] = report.Number(j.LifelineBytes)
	j.report.Figures["lifeline_asks"] = number(count(j.Asks, func(a history.Ask) bool { return !a.Lifeline.IsZero() }))
	if n := count(j.Asks, func(a history.Ask) bool { return a.OK && listed(j.blocked, a.Relay, a.Due.Add(-blockLag)) }); n > 0 && j.LifelineBytes > 0 {
		j.void("%d asks ended through a blocked relay, so a lifeline was counted as one", n)
	}
}

// blockLag is how long the news of a block may take to reach every process.
const blockLag = 2 * time.Second

// peoplesSecrets returns the start of every identity's key, and of every home's secret.
func (j *judge) peoplesSecrets() map[history.Key]bool {
	secrets := map[history.Key]bool{}
	for _, e := range j.Lookups {
		secrets[e.Identity] = true
	}
	for _, e := range j.Redeemed {
		secrets[e.Identity], secrets[e.From] = true, true
	}
	for _, hm := range j.homes {
		if len(hm.secret) > 0 {
			secrets[history.KeyOf(hm.secret)] = true
		}
	}
	var none history.Key
	delete(secrets, none)
	return secrets
}
