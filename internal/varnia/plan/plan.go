// Package plan works out a live run before it starts: every member, where it
// runs, and all that will befall it. A plan follows from the scenario's seed
// and the layout alone, so every process on every machine makes the same one,
// and nobody has to send or take commands.
//
// It has no network, disk or clock, and trusts a validated scenario. Its times
// are relative to the scenario's time zero.
package plan

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/scenario"
)

// Never is the end of what lasts for good, and Always the birth of a founder.
const (
	Never  = time.Duration(math.MaxInt64)
	Always = -Never
)

// A Member is a server or a relay. Clients are too many to list.
type Member struct {
	Role    scenario.Role
	Index   int
	Hostile bool
	Flood   bool // one of the nodes of flood_nodes
	Fake    bool // a hostile relay of the strategy fake_relays
	Filler  bool // a hostile relay of the strategy fill_portal, which forwards faithfully
	Site    int
	Machine int
	// Addr is where it listens; for a portal, its enroller.
	Addr netip.AddrPort
	// Inner is a portal's ingress, a council member's consensus address, or where portals dial a lifeline.
	Inner netip.AddrPort
	// Proxy is where its process dials out. Where members share an IP address each listed server has its own,
	// since one address takes only as many connections from another as the system has ports to choose from.
	Proxy netip.AddrPort
	// Metrics is where a listed server can publish its counters.
	Metrics netip.AddrPort
	// Source is the address that its connections leave from.
	Source netip.Addr
	// Origin is the member whose keys and disk it has: itself, unless it is a
	// relay that has moved.
	Origin *Member
	// Replaces is the member that churn took to make room for it, if any.
	Replaces *Member
	Born     time.Duration
	Faults   []Fault
	PartTime bool // a relay that works shifts, and says so

	lasting bool          // of the long-lived class of relays
	churns  time.Duration // when churn takes it
	gone    time.Duration
}

// Name names the member in paths and logs.
func (m *Member) Name() string { return fmt.Sprintf("%s-%d", m.Role, m.Index) }

// Founder reports whether the member is there at time zero.
func (m *Member) Founder() bool { return m.Born == Always }

// A Plan is the members of one run, and what happens to them.
type Plan struct {
	Scenario *scenario.Scenario
	Layout   Layout
	// Strikes lists the faults of servers and relays, in order of picking.
	Strikes []Strike
	// Held is the relay whose replicas the "holders" pick hits, if it is used.
	Held *Member
	// Web is the server that asks fetch from, and Feed the censor's list of
	// addresses. Both are addresses of the first machine, but each portal's proxy answers for Web.
	Web, Feed netip.AddrPort

	members map[scenario.Role][]*Member
	byAddr  map[netip.AddrPort]*Member
	byName  map[string]*Member
	sites   Zipf
	siteRTT [][]time.Duration
	placer
}

// New lays out the founders. Schedule adds everything that comes later.
func New(s *scenario.Scenario, l Layout) (*Plan, error) {
	p := &Plan{
		Scenario: s, Layout: l,
		members: map[scenario.Role][]*Member{},
		byAddr:  map[netip.AddrPort]*Member{},
		byName:  map[string]*Member{},
		sites:   NewZipf(s.Population.Sites, 0, 1, s.Population.SiteSkew),
		placer:  newPlacer(l),
	}
	p.Web, p.Feed = p.nextAddr(0), p.nextAddr(0)
	if l.Shared() {
		p.nextAddr(0) // the Layout's Meeting
	}
	p.drawSiteRTTs()
	for _, group := range []struct {
		role         scenario.Role
		all, hostile int
	}{
		{scenario.Council, l.Council, s.Censor.Council},
		{scenario.Gateway, l.Gateways, s.Censor.Gateways},
		{scenario.Portal, l.Portals, 0},
		{scenario.Node, s.Population.Nodes, s.HostileNodes()},
		{scenario.Relay, s.Population.Relays + s.HostileRelays(), s.HostileRelays()},
		{scenario.Lifeline, l.Lifelines, s.Censor.Lifelines},
	} {
		if group.hostile > group.all {
			return nil, fmt.Errorf("the censor is to run %d of %d %s members: lay out more", group.hostile, group.all, group.role)
		}
		for _, rank := range p.Rand("hostile "+string(group.role), 0).Perm(group.all) {
			p.add(group.role, rank < group.hostile, Always)
		}
	}
	return p, p.err
}

func (p *Plan) add(role scenario.Role, hostile bool, born time.Duration) *Member {
	m := &Member{Role: role, Index: len(p.members[role]), Hostile: hostile, Born: born, churns: Never, gone: Never}
	m.Origin = m
	if !hostile || !p.Scenario.Censor.Uses(scenario.Cluster) {
		m.Site = p.sites.Draw(p.Rand("site of "+string(role), m.Index))
	}
	p.enlist(m)
	return m
}

func (p *Plan) enlist(m *Member) {
	if !m.Fake {
		p.place(m)
	}
	p.members[m.Role] = append(p.members[m.Role], m)
	p.byName[m.Name()] = m
	p.byAddr[m.Addr] = m
	if m.Inner.IsValid() {
		p.byAddr[m.Inner] = m
	}
}

// Members lists those of a role, or all for scenario.Servers, lifelines too, founders first.
func (p *Plan) Members(role scenario.Role) []*Member {
	if role != scenario.Servers {
		return p.members[role]
	}
	var all []*Member
	for _, each := range append(role.Each(), scenario.Lifeline) {
		all = append(all, p.members[each]...)
	}
	return all
}

// Founders lists those of one role that are there at time zero.
func (p *Plan) Founders(role scenario.Role) []*Member {
	all := p.members[role]
	for len(all) > 0 && !all[len(all)-1].Founder() {
		all = all[:len(all)-1]
	}
	return all
}

// At returns the member that listens at addr, or nil.
func (p *Plan) At(addr netip.AddrPort) *Member { return p.byAddr[addr] }

// Named returns the member with the name, or nil.
func (p *Plan) Named(name string) *Member { return p.byName[name] }

// Seed returns the nth secret of a kind. Anyone with the scenario can work it out.
func (p *Plan) Seed(kind string, n int) record.Seed {
	var numbers [16]byte
	binary.BigEndian.PutUint64(numbers[:], uint64(p.Scenario.Seed))
	binary.BigEndian.PutUint64(numbers[8:], uint64(n))
	return record.Seed(record.Sum("varnia", numbers[:], []byte(kind)))
}

// SeedOf returns the seed of a member's keys.
func (p *Plan) SeedOf(m *Member) record.Seed { return p.Seed(string(m.Role), m.Origin.Index) }

// Rand returns the nth stream of choices of a kind. Separate streams keep one
// choice from shifting all the others.
func (p *Plan) Rand(kind string, n int) *rand.Rand {
	seed := p.Seed("choose "+kind, n)
	return rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:])))
}

// BehindNAT reports whether a member is a relay that can be reached only by punching a hole.
func (p *Plan) BehindNAT(m *Member) bool {
	return m.Role == scenario.Relay && !m.Hostile && p.Rand("NAT of relay", m.Origin.Index).Float64() < p.Scenario.Population.RelayNAT
}

// HardNAT reports whether a client cannot punch a hole.
func (p *Plan) HardNAT(client int) bool {
	return p.Rand("NAT of client", client).Float64() < p.Scenario.Population.ClientHardNAT
}

func (p *Plan) drawSiteRTTs() {
	rng := p.Rand("site round trips", 0)
	for a := range p.Scenario.Population.Sites {
		row := make([]time.Duration, a+1) // The last, within the site, stays zero.
		for b := range a {
			row[b] = p.Scenario.Network.ServerRTT.Draw(rng)
		}
		p.siteRTT = append(p.siteRTT, row)
	}
}

// RTT returns the round trip between two members' sites.
func (p *Plan) RTT(a, b *Member) time.Duration {
	return p.siteRTT[max(a.Site, b.Site)][min(a.Site, b.Site)]
}
