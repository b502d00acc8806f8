package live

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/founding"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// The town looks at a person only at their turns, so one that it missed would be an ask never made.
func TestARelayStopsOrStartsOnlyAtATurn(t *testing.T) {
	p := planWith(t, `
		censor = {relays = 0.1, wake = "7m", block_delay = "30s"}
		churn = {flapping = 0.1}
		event = [
			{at = "1m", do = "pause", role = "relay", share = 0.3, lasts = "5s"},
			{at = "2m", do = "partition_in", role = "relay", share = 0.3, lasts = "9s"},
			{at = "3m", do = "restart", role = "relay", share = 0.3, lasts = "2s"},
			{at = "4m", do = "blocking_wave", share = 0.2},
			{at = "5m", do = "die_off", share = 0.3, lasts = "1m"},
		]`)
	c, relays := &country{World: &founding.World{Plan: p}, news: newNews(p)}, p.Members(scenario.Relay)
	for i := range 4 {
		c.news.add(item{Addr: relays[i].Addr, At: 10 * time.Second, Until: 20 * time.Second}, false)
		c.news.add(item{Addr: relays[i+4].Addr, At: 3 * time.Second}, false)
	}
	o := &online{person: &person{country: c, faults: []plan.Fault{{Kind: scenario.Freeze, From: 40 * time.Second, Until: 50 * time.Second}}}}
	changes := 0
	for _, relay := range relays {
		const step = 250 * time.Millisecond
		for at := time.Duration(0); at < p.Scenario.Duration.Duration; at += step {
			if o.stopped(relay, at) == o.stopped(relay, at+step) {
				continue
			}
			if changes++; o.turnAfter(relay, at) > at+step {
				t.Errorf("%s changed just after %v, but its next turn is at %v", relay.Name(), at, o.turnAfter(relay, at))
			}
		}
	}
	if changes < 2*len(relays) {
		t.Errorf("only %d changes were tested", changes)
	}
}
