package plan

import (
	"math"
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/scenario"
)

func TestPartTimeRelaysAreUpForTheirShifts(t *testing.T) {
	p := planOf(t, `churn = {part_time = 0.5, shift = "30s", shift_every = "2m"}`, 0)
	stops := map[scenario.Kind]int{}
	for _, m := range p.Members(scenario.Relay) {
		if len(m.Faults) == 0 {
			continue
		}
		stops[m.Faults[0].Kind]++
		up := 0
		for at := time.Duration(0); at < 10*time.Minute; at += time.Second {
			if !StateAt(m.Faults, at).Down {
				up++
			}
		}
		if up != 150 {
			t.Fatalf("%s was up for %d s of 600", m.Name(), up)
		}
	}
	for _, kind := range []scenario.Kind{scenario.Shutdown, scenario.Restart} {
		if n := stops[kind]; n < 400 || n > 600 {
			t.Errorf("%d of 2,000 relays end their shifts by %s", n, kind)
		}
	}
}

func TestNATsGoToTheirSharesOfRelaysAndClients(t *testing.T) {
	p := planOf(t, "", 0)
	p.Scenario.Population.RelayNAT, p.Scenario.Population.ClientHardNAT = 0.9, 0.2
	var relays, clients float64
	for _, m := range p.Members(scenario.Servers) {
		if p.BehindNAT(m) {
			if relays++; m.Role != scenario.Relay {
				t.Fatalf("%s is behind NAT", m.Name())
			}
		}
	}
	for i := range 10_000 {
		if p.HardNAT(i) {
			clients++
		}
	}
	if math.Abs(relays-1800) > 100 || math.Abs(clients-2000) > 250 {
		t.Errorf("%v relays and %v clients", relays, clients)
	}
}
