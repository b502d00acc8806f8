package plan

import (
	"net/netip"
	"slices"
	"testing"

	"example.com/hopscotch/internal/varnia/scenario"
)

func TestWeakHostsGetFewerClients(t *testing.T) {
	l := Layout{Hosts: make([]netip.Addr, 6), Large: 1}
	if err := l.Apportion(6, []float64{9, 10, 8, 8, 5, 0.1}); err != nil {
		t.Fatal(err)
	}
	if want := []int{0, 6, 6, 6, 3, 1}; !slices.Equal(l.Shares, want) {
		t.Errorf("the shares are %v, want %v", l.Shares, want)
	}
	p := &Plan{Layout: l, Scenario: &scenario.Scenario{Population: scenario.Population{Clients: 2200}}}
	var all []int
	for machine, share := range l.Shares {
		residents := slices.Collect(p.Residents(machine))
		if len(residents) != 100*share || l.ShareOf(machine) != float64(share)/22 {
			t.Errorf("machine %d has %d clients, and a share of %v", machine, len(residents), l.ShareOf(machine))
		}
		for _, client := range residents {
			runs := 0
			for part := range share {
				if l.TownOf(machine, Portion{Index: part, Of: share}).Has(client) {
					runs++
				}
			}
			if runs != 1 {
				t.Fatalf("%d of machine %d's processes run its client %d", runs, machine, client)
			}
		}
		all = append(all, residents...)
	}
	slices.Sort(all)
	if n := len(slices.Compact(all)); n != 2200 {
		t.Errorf("%d of 2200 clients have a machine", n)
	}
	for _, powers := range [][]float64{{8, 8}, {8, 8, 8, 8, 8, 0}} {
		if l.Apportion(6, powers) == nil {
			t.Errorf("the powers %v were taken", powers)
		}
	}
}

func TestOnlyGatewaysAndLifelinesShareHostsIfThereAreEnough(t *testing.T) {
	// Two members, two gateways, three portals and a lifeline are listed in that order.
	for large, want := range map[int][]int{
		9: {1, 2, 6, 7, 3, 4, 5, 8},
		8: {1, 2, 6, 7, 3, 4, 5, 6},
		6: {1, 2, 3, 4, 5, 0, 1, 2},
	} {
		l := Layout{Hosts: make([]netip.Addr, 12), Large: large, Council: 2, Gateways: 2, Portals: 3, Lifelines: 1}
		var got []int
		for n := range want {
			got = append(got, l.machineOfListed(n+1))
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %d large hosts they are on %v, want %v", large, got, want)
		}
	}
}

func TestWeakHostsGetFewerVolunteers(t *testing.T) {
	for inland, want := range [][]int{{0, 300, 100, 200}, {0, 300, 300, 0}} {
		l := Layout{Hosts: make([]netip.Addr, 4), Large: 1, Inland: inland, Shares: []int{0, 3, 1, 2}}
		got := make([]int, 4)
		for n := range 600 {
			machine, local := l.Volunteer(n)
			if local != got[machine] {
				t.Fatalf("volunteer %d is number %d on machine %d, which has %d so far", n, local, machine, got[machine])
			}
			got[machine]++
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %d inland, the machines have %v, want %v", inland, got, want)
		}
	}
}
