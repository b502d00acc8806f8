package plan

import (
	"math"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/scenario"
)

const world = `
mode = "live"
seed = 7
duration = "10m"
population = {nodes = 100, relays = 2000, clients = 10000}
demand = {rate = 20, swing = 3}
censor = {nodes = 0.1}
`

// byIndex is an assignment in which higher numbers are busier.
type byIndex struct{ *Plan }

func (c byIndex) Clients(role scenario.Role, _ time.Duration) map[*Member]int {
	clients := map[*Member]int{}
	for _, m := range c.Members(role) {
		clients[m] = m.Index
	}
	return clients
}

func (c byIndex) Holders(*Member, time.Duration) []*Member { return c.Members(scenario.Node)[:7] }

func planOf(t *testing.T, more string, hosts int) *Plan {
	t.Helper()
	s, err := scenario.Parse([]byte(world + more))
	if err != nil {
		t.Fatal(err)
	}
	l := Layout{Octet: 9, Port: 2000, Large: hosts / 5}
	for i := range hosts {
		l.Hosts = append(l.Hosts, netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}))
	}
	if err := l.Complete(s); err != nil {
		t.Fatal(err)
	}
	p, err := New(s, l)
	if err != nil {
		t.Fatal(err)
	}
	if err := p.Schedule(byIndex{p}, time.Minute); err != nil {
		t.Fatal(err)
	}
	return p
}

const eventful = `
churn = {relays = 20, nodes = 20, flapping = 0.01, lifetime = "two_class"}
event = [
  {at = "1m", do = "readdress", share = 0.1, lasts = "1m"},
  {at = "2m", do = "restart", role = "servers", share = 0.2, lasts = "5s", every = "1m"},
  {at = "3m", do = "join", role = "node", count = 5},
]`

func TestEveryProcessMakesTheSamePlan(t *testing.T) {
	if a, b := planOf(t, eventful, 10), planOf(t, eventful, 10); !reflect.DeepEqual(a.Strikes, b.Strikes) {
		t.Error("two plans from one seed differ")
	}
}

func TestNoAddressIsGivenTwice(t *testing.T) {
	for _, hosts := range []int{0, 10} {
		p := planOf(t, eventful, hosts)
		seen := map[netip.AddrPort]bool{p.Web: true, p.Feed: true, p.Layout.Proxy(0): true}
		for _, m := range p.Members(scenario.Servers) {
			for _, addr := range []netip.AddrPort{m.Addr, m.Inner} {
				if addr.IsValid() && seen[addr] {
					t.Fatalf("%d hosts: %s has %v too", hosts, m.Name(), addr)
				}
				seen[addr] = true
			}
			if m.Machine != m.Origin.Machine {
				t.Errorf("%s moved away from its disk", m.Name())
			}
		}
	}
}

func TestInlandMachinesRunOnlyClients(t *testing.T) {
	mixed := planOf(t, eventful, 10)
	l := mixed.Layout
	l.Inland = 3
	p, err := New(mixed.Scenario, l)
	if err != nil {
		t.Fatal(err)
	}
	serving := map[int]bool{}
	for _, m := range p.Members(scenario.Servers) {
		serving[m.Machine] = true
	}
	for machine := range l.Machines() {
		if inland := machine >= 7; serving[machine] == inland || l.Towns().Has(machine) != inland {
			t.Errorf("machine %d: servers %t, clients %t", machine, serving[machine], l.Towns().Has(machine))
		}
	}
	if l.Inland = 8; l.Complete(mixed.Scenario) == nil {
		t.Error("a layout with no machine for nodes was accepted")
	}
}

func TestChurnKeepsItsRateAndThePopulation(t *testing.T) {
	for _, lifetime := range []string{"exponential", "two_class"} {
		p := planOf(t, `churn = {relays = 144, lifetime = "`+lifetime+`"}`, 0) // all of them, once
		live := 0
		for _, m := range p.Members(scenario.Relay) {
			if !StateAt(m.Faults, p.Scenario.Duration.Duration).Down {
				live++
			}
		}
		if replaced := len(p.Members(scenario.Relay)) - 2000; live != 2000 || replaced < 1800 || replaced > 2200 {
			t.Errorf("%s: %d replaced and %d live, want about 2000 and exactly 2000", lifetime, replaced, live)
		}
	}
}

func TestPicks(t *testing.T) {
	p := planOf(t, `event = [
	  {at = "1m", do = "kill", role = "node", share = 0.1},
	  {at = "2m", do = "pause", role = "node", share = 0.5, lasts = "1s"},
	  {at = "3m", do = "partition_in", pick = "same", lasts = "1m"},
	  {at = "4m", do = "kill", role = "relay", count = 1, pick = "busiest"},
	]`, 0)
	killed, paused, deaf, busiest := p.Strikes[0].Who, p.Strikes[1].Who, p.Strikes[2].Who, p.Strikes[3].Who
	if len(killed) != 9 || len(paused) != 40 || len(deaf) != 40 || busiest[0].Index != 1999 {
		t.Fatalf("hit %d, %d, %d and %s", len(killed), len(paused), len(deaf), busiest[0].Name())
	}
	in, beside, out, at := deaf[0].Faults, deaf[1].Faults, busiest[0].Faults, 200*time.Second
	if !Cut(out, in, at) || Cut(in, out, at) || Cut(beside, in, at) || Cut(out, in, at+time.Minute) {
		t.Error("a one-way partition must cut only what others send to those picked, while it lasts")
	}
}

func TestPortionsMakeUpTheDemand(t *testing.T) {
	p := planOf(t, `event = [{at = "1m", do = "crowd", count = 1000, lasts = "1m"}]`, 0)
	var asks [2]float64
	for i := range 7 {
		for _, a := range p.Arrivals(Portion{i, 7}, NewZipf(10000, i, 7, 1).Share) {
			asks[a.Crowd]++
		}
	}
	if math.Abs(asks[0]-12000) > 500 || asks[1] != 1000 {
		t.Errorf("%v asks, want about 12000 in the background and 1000 in the crowd", asks)
	}
}

func TestSplitCutsOnlyWithinItsRole(t *testing.T) {
	p := planOf(t, `event = [{at = "1s", do = "split", role = "council", count = 3, lasts = "9s"}]`, 0)
	cuts := 0
	for _, a := range p.Members(scenario.Council) {
		for _, b := range append(p.Members(scenario.Portal), p.Members(scenario.Council)...) {
			if Cut(a.Faults, b.Faults, 5*time.Second) {
				cuts++
			}
		}
	}
	if cuts != 2*3*4 {
		t.Errorf("%d links are cut, want those between 3 members and 4, both ways", cuts)
	}
}

func TestRestoreTakesEveryDiskAndReturnsOne(t *testing.T) {
	p := planOf(t, `event = [
		{at = "50s", do = "restart", role = "council", count = 2, lasts = "20s"},
		{at = "60s", do = "restore", offset = "30s"}]`, 0)
	kinds := map[scenario.Kind]int{}
	for _, m := range p.Members(scenario.Council) {
		kinds[m.Faults[len(m.Faults)-1].Kind]++
	}
	if kinds[scenario.RestartOld] != 1 || kinds[scenario.RestartEmpty] != 6 {
		t.Errorf("the members' last faults are %v", kinds)
	}
}

func TestSeverCutsTheWayThatItIsTold(t *testing.T) {
	for way, want := range map[scenario.Way][2]bool{"": {true, true}, scenario.Out: {true, false}, scenario.In: {false, true}} {
		victim, far := []Fault{{Kind: scenario.Sever, Until: Never, Way: way, Side: 1}}, []Fault{{Kind: scenario.Sever, Until: Never, Way: way, Side: -1}}
		if got := [2]bool{Cut(victim, far, 0), Cut(far, victim, 0)}; got != want {
			t.Errorf("way %q: out and in are cut: %v", way, got)
		}
	}
}
