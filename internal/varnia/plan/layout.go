package plan

import (
	"errors"
	"math"
	"net/netip"
	"slices"

	"example.com/hopscotch/internal/varnia/scenario"
)

// A Layout is what a run needs that its scenario leaves open.
type Layout struct {
	// Hosts are the machines' addresses. With none, the run is on one machine,
	// where each member has a loopback address of its own.
	Hosts []netip.Addr
	// Large is how many of the first hosts are kept for the council, gateways,
	// portals and the censor. With none, every host runs a share of everything.
	Large int
	// Inland is how many of the last hosts are kept for the clients. With none, they
	// share the machines of the nodes and relays.
	Inland int
	// Shares has, for each host, how many equal portions of the clients it runs, and of the nodes and relays unless the clients
	// are inland. With none, all run as many.
	Shares []int
	// Octet ends every loopback address, and Port is the first port. They keep
	// runs that share a machine apart.
	Octet uint8
	Port  uint16

	Council, Gateways, Portals, Lifelines int
}

// lastPort stays clear of the ports that systems choose for outgoing connections.
const lastPort = 16383

// Complete fills in the numbers of servers that were left at zero, and checks the rest.
func (l *Layout) Complete(s *scenario.Scenario) error {
	if l.Council == 0 {
		l.Council = 4
		if s.Population.Nodes >= 100 || s.Censor.Council > 1 {
			l.Council = 7
		}
	}
	if l.Gateways == 0 {
		l.Gateways = max(min(3+s.Population.Clients/100_000, 8), s.Censor.Gateways+2)
	}
	if l.Portals == 0 {
		l.Portals = min(2+s.Population.Relays/1000, 16)
	}
	if l.Lifelines == 0 {
		l.Lifelines = max(min(1+s.Population.Clients/50_000, 8), s.Censor.Lifelines)
	}
	if l.Large < 0 || l.Inland < 0 || l.Volunteers().Count < 1 {
		return errors.New("the large and inland machines must be fewer than the hosts, so that some are left for nodes and relays")
	}
	return nil
}

// Machines returns how many machines the run takes.
func (l Layout) Machines() int { return max(1, len(l.Hosts)) }

// Shared reports whether members share their machine's IP address.
func (l Layout) Shared() bool { return len(l.Hosts) > 0 }

// A Range is some machines in a row.
type Range struct{ First, Count int }

// Has reports whether a machine is in the range.
func (r Range) Has(machine int) bool { return r.First <= machine && machine < r.First+r.Count }

// Volunteers returns the machines that run nodes and relays.
func (l Layout) Volunteers() Range { return Range{l.Large, l.Machines() - l.Large - l.Inland} }

// Volunteer returns the machine of the nth node or relay, and its number among those there.
func (l Layout) Volunteer(n int) (machine, local int) {
	all := l.Volunteers()
	if l.Shares == nil || l.Inland > 0 {
		return all.First + n%all.Count, n / all.Count
	}
	portions := sum(l.Shares)
	portion := n % portions
	for ; portion >= l.Shares[machine]; machine++ {
		portion -= l.Shares[machine]
	}
	return machine, n/portions*l.Shares[machine] + portion
}

// Towns returns the machines that run clients.
func (l Layout) Towns() Range {
	if l.Inland == 0 {
		return l.Volunteers()
	}
	return Range{l.Machines() - l.Inland, l.Inland}
}

// Apportion sets Shares by the power of each host: so many portions for a usual town, and fewer for a weak one. A strong one gets no
// more, since one more portion filled such hosts (journal 2960).
func (l *Layout) Apportion(usual int, powers []float64) error {
	if len(powers) != len(l.Hosts) || !l.Shared() || slices.Min(powers) <= 0 {
		return errors.New("give each host a power above zero")
	}
	const others = 1.0 / 3 // of a usual town's work is for its network and its wakings, which hardly shrink with its share
	towns := l.Towns()
	median := slices.Sorted(slices.Values(powers[towns.First:][:towns.Count]))[towns.Count/2]
	l.Shares = make([]int, len(powers))
	for machine := towns.First; towns.Has(machine); machine++ {
		room := (powers[machine]/median - others) / (1 - others)
		l.Shares[machine] = min(max(int(math.Round(room*float64(usual))), 1), usual)
	}
	return nil
}

// ShareOf returns the part of all clients that a machine runs.
func (l Layout) ShareOf(machine int) float64 {
	switch {
	case !l.Towns().Has(machine):
		return 0
	case l.Shares == nil:
		return 1 / float64(l.Towns().Count)
	}
	return float64(l.Shares[machine]) / float64(sum(l.Shares))
}

func sum(all []int) (total int) {
	for _, n := range all {
		total += n
	}
	return total
}

// Proxy returns the address of a machine's delaying proxy.
func (l Layout) Proxy(machine int) netip.AddrPort {
	if l.Shared() {
		return netip.AddrPortFrom(l.Hosts[machine], l.Port)
	}
	return netip.AddrPortFrom(l.loopback(0), l.Port)
}

// Meeting returns where several machines wait for each other.
func (l Layout) Meeting() netip.AddrPort { return netip.AddrPortFrom(l.Proxy(0).Addr(), l.Port+3) }

// Loopback addresses are numbered with the second octet turning fastest, so that
// members are on different prefixes of any usual length. Members count up from
// the first and clients' sources down from the last.
const (
	octetValues   = 250
	loopbackAddrs = octetValues * octetValues
	sourceAddrs   = 10_000
)

func (l Layout) loopback(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(1 + n%octetValues), byte(1 + n/octetValues), l.Octet})
}

// A placer hands out machines and addresses.
type placer struct {
	layout Layout
	used   []int // addresses taken, by machine
	listed int   // council members, gateways and portals placed
	err    error
}

func newPlacer(l Layout) placer { return placer{layout: l, used: make([]int, l.Machines())} }

func (p *placer) place(m *Member) {
	l := p.layout
	switch m.Role {
	case scenario.Node, scenario.Relay:
		m.Machine, _ = l.Volunteer(m.Origin.Index)
	default:
		p.listed++
		m.Machine = l.machineOfListed(p.listed)
	}
	m.Addr = p.nextAddr(m.Machine)
	m.Source = m.Addr.Addr()
	switch m.Role {
	case scenario.Portal:
		m.Inner, m.Source = p.nextAddr(m.Machine), p.nextAddr(m.Machine).Addr()
	case scenario.Council, scenario.Lifeline:
		m.Inner = netip.AddrPortFrom(m.Source, p.nextAddr(m.Machine).Port()+p.spare())
	}
	m.Proxy = l.Proxy(m.Machine)
	switch {
	case m.Role == scenario.Node || m.Role == scenario.Relay:
	case l.Shared():
		m.Proxy, m.Metrics = p.nextAddr(m.Machine), p.nextAddr(m.Machine)
	default:
		m.Metrics = netip.AddrPortFrom(m.Addr.Addr(), l.Port+2)
	}
}

// machineOfListed returns where the nth listed server runs, from 1: the members come first, then gateways, portals and lifelines.
// The first machine has the censor. If the large ones are enough, it and each member and portal have one to themselves, and
// gateways and lifelines share the rest. Otherwise all take them in turn.
func (l Layout) machineOfListed(n int) int {
	if l.Large == 0 {
		return n % (l.Machines() - l.Inland)
	}
	alone := 1 + l.Council + l.Portals
	switch fronted, portal := n-1-l.Council, n-1-l.Council-l.Gateways; {
	case l.Large <= alone || fronted < 0:
		return n % l.Large
	case portal < 0:
		return alone + fronted%(l.Large-alone)
	case portal < l.Portals:
		return 1 + l.Council + portal
	default:
		return alone + (fronted-l.Portals)%(l.Large-alone)
	}
}

// spare is what to add to a new port so that it is free at an old address.
func (p *placer) spare() uint16 {
	if p.layout.Shared() {
		return 0
	}
	return 1
}

func (p *placer) nextAddr(machine int) netip.AddrPort {
	l := p.layout
	p.used[machine]++
	n := p.used[machine]
	if (l.Shared() && int(l.Port)+n > lastPort) || n >= loopbackAddrs-sourceAddrs {
		p.err = errors.New("too many members for a machine's addresses: use more hosts")
	}
	if l.Shared() {
		return netip.AddrPortFrom(l.Hosts[machine], l.Port+uint16(n))
	}
	return netip.AddrPortFrom(l.loopback(n), l.Port)
}
