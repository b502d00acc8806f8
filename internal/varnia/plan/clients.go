package plan

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/scenario"
)

// clientsPerSource is how many of an ISP's clients share a source address.
const clientsPerSource = 500

// A Line is how one client reaches the border.
type Line struct {
	ISP int
	RTT time.Duration
	// Source is not valid where clients must use their machine's address.
	Source netip.Addr
}

// LineOf returns a client's line. Newcomers are numbered after the founders.
func (p *Plan) LineOf(client int) Line {
	rng := p.Rand("line", client)
	line := Line{ISP: p.sites.Draw(rng), RTT: p.Scenario.Network.ClientRTT.Draw(rng)}
	if !p.Layout.Shared() {
		line.Source = p.source(line.ISP, rng.IntN(p.sourcesOf(line.ISP)))
	}
	return line
}

func (p *Plan) sourcesOf(isp int) int {
	share := p.sites.sums[isp]
	if isp > 0 {
		share -= p.sites.sums[isp-1]
	}
	share /= p.sites.sums[len(p.sites.sums)-1]
	return max(1, int(share*float64(p.Scenario.Population.Clients)/clientsPerSource+0.5))
}

func (p *Plan) source(isp, n int) netip.Addr {
	for before := range isp {
		n += p.sourcesOf(before)
	}
	return p.Layout.loopback(loopbackAddrs - 2 - n%(sourceAddrs-1))
}

// Sources lists the honest clients' source addresses.
func (p *Plan) Sources() (all []netip.Addr) {
	for isp := 0; isp < p.Scenario.Population.Sites && !p.Layout.Shared(); isp++ {
		for n := range p.sourcesOf(isp) {
			all = append(all, p.source(isp, n))
		}
	}
	return all
}

// CensorSource returns the nth of the censor's source addresses, or no valid
// address where it must use its machine's.
func (p *Plan) CensorSource(n int) netip.Addr {
	if p.Layout.Shared() {
		return netip.Addr{}
	}
	return netip.AddrFrom4([4]byte{127, byte(252 + n/octetValues%4), byte(1 + n%octetValues), p.Layout.Octet})
}

// A Portion is the part of the clients, or of the relays, that one process runs.
type Portion struct{ Index, Of int }

// Has reports whether the portion has the nth.
func (s Portion) Has(n int) bool { return n%s.Of == s.Index }

// Count returns how many of n the portion has.
func (s Portion) Count(n int) int { return (n + s.Of - 1 - s.Index) / s.Of }

// TownOf returns the clients of one of a machine's processes. If there are Shares, it has a process for each of its own.
func (l Layout) TownOf(machine int, local Portion) Portion {
	if l.Shares != nil {
		return Portion{Index: sum(l.Shares[:machine]) + local.Index, Of: sum(l.Shares)}
	}
	towns := l.Towns()
	return Portion{Index: local.Index*towns.Count + machine - towns.First, Of: local.Of * towns.Count}
}

// Residents yields the founding clients of all of a machine's processes.
func (p *Plan) Residents(machine int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if !p.Layout.Towns().Has(machine) {
			return
		}
		portions := 1
		if p.Layout.Shares != nil {
			portions = p.Layout.Shares[machine]
		}
		for i := range portions {
			town := p.Layout.TownOf(machine, Portion{Index: i, Of: portions})
			for client := town.Index; client < p.Scenario.Population.Clients; client += town.Of {
				if !yield(client) {
					return
				}
			}
		}
	}
}

// An Arrival is one ask that falls due. Who makes it is settled only then,
// since it depends on who is already waiting and who is cut off.
type Arrival struct {
	At time.Duration
	// Crowd counts from 1 in the scenario's timeline; 0 is the background.
	Crowd int
	// Occurrence is the place in that timeline of the event behind the ask, or -1.
	Occurrence int
	Newcomer   bool
	// Replaces marks a newcomer of churn, for whom someone else leaves.
	Replaces bool
}

// Arrivals returns a portion's asks in order of time. Share is its part of the
// background demand.
func (p *Plan) Arrivals(portion Portion, share float64) []Arrival {
	s, rng := p.Scenario, p.Rand("arrivals", portion.Index)
	var all []Arrival
	peak := 2 * s.Demand.Rate // No swing goes above this.
	for t := Gap(rng, peak*share); t < s.Duration.Duration; t += Gap(rng, peak*share) {
		if rng.Float64()*peak < s.RateAt(t) {
			all = append(all, Arrival{At: t, Occurrence: -1})
		}
	}
	turnover := s.Churn.Clients * float64(portion.Count(s.Population.Clients)) / day.Seconds()
	for t := Gap(rng, turnover); t < s.Duration.Duration; t += Gap(rng, turnover) {
		all = append(all, Arrival{At: t, Occurrence: -1, Newcomer: true, Replaces: true})
	}
	crowds := 0
	for n, o := range s.Timeline() {
		e, a := o.Event, Arrival{Occurrence: n}
		if e.Do == scenario.Crowd {
			crowds++
			a.Crowd = crowds
		} else if e.Do != scenario.Join || e.Role != scenario.Client {
			continue
		}
		for range portion.Count(e.Count) {
			a.At, a.Newcomer = o.At+e.Arrival(rng.Float64()), e.Do == scenario.Join || rng.Float64() < e.Newcomers
			if a.At <= s.Duration.Duration {
				all = append(all, a)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Arrival) int { return cmp.Compare(a.At, b.At) })
	return all
}
