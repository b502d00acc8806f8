package live

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// logPlan records what is known beforehand: by each machine its own members,
// and by the first all the rest.
func (m *machine) logPlan() {
	for _, member := range m.local(scenario.Servers) {
		m.history.Log(m.joined(member))
	}
	m.logProbed()
	if m.Machine != 0 {
		return
	}
	m.describeRun(m.history.Log)
	for i, source := range m.Sources() {
		m.history.Log(history.Joined{
			At: m.at(plan.Always), Who: history.Member{Role: scenario.Client, Index: -1 - i},
			Addrs: map[string]netip.AddrPort{"source": netip.AddrPortFrom(source, 0)},
		})
	}
	for _, s := range m.Strikes {
		fault := m.fault(s.Fault)
		fault.Routine = s.Routine
		for _, member := range s.Who {
			fault.Who = append(fault.Who, who(member))
		}
		m.history.Log(fault)
	}
	for _, o := range m.Scenario.Timeline() {
		if o.Event.Do == scenario.Crowd || o.Event.Do == scenario.Join {
			m.history.Log(m.fault(plan.FaultOf(o, 0, 0, 1)))
		}
	}
	for _, f := range m.floods() {
		m.history.Log(history.Flooded{Role: f.role, At: f.from, Planned: f.messages})
	}
	for _, s := range m.cfg.badStarts {
		m.history.Log(s)
	}
	m.logNotes()
}

func (m *machine) describeRun(log func(history.Event)) {
	log(history.Run{
		Name: m.Scenario.Name, Scenario: string(m.Scenario.Source), Start: m.Start,
		Network: wire.Marshal(m.Network.Roster()), Settings: m.settings(),
		Warmup: m.Warmup, SlowMotion: m.SlowMotion,
	})
	for _, h := range m.Homes() {
		log(history.Home{ID: h.ID, Secret: h.Secret[:], Relay: who(h.Relay), Clients: h.Clients})
	}
}

func (c *country) fault(f plan.Fault) history.Fault {
	logged := history.Fault{Kind: f.Kind, From: c.at(f.From), Until: c.at(f.Until), Offset: f.Offset, Loss: f.Loss}
	if f.Kind == scenario.BlockCarrier {
		logged.Carrier = c.commonest().String()
	}
	return logged
}

func (m *machine) joined(member *plan.Member) history.Joined {
	key := m.SeedOf(member).Signer().Key()
	e := history.Joined{At: m.at(member.Born), Who: who(member), Machine: member.Machine, Hostile: member.Hostile, Addrs: map[string]netip.AddrPort{"listen": member.Addr}}
	switch member.Role {
	case scenario.Relay:
		key, e.Portal = m.Identity(member).Signer.Key(), who(m.PortalOf(member))
		e.Carrier = m.carrierOf(member).String()
	case scenario.Portal:
		e.Addrs = map[string]netip.AddrPort{"enroller": member.Addr, "ingress": member.Inner, "egress": netip.AddrPortFrom(member.Source, 0)}
	}
	e.Key = key[:]
	return e
}

func (m *machine) settings() map[string]string {
	p, l := m.Network.Params(), m.Layout
	return map[string]string{
		"k": strconv.Itoa(record.Seats), "replicas": strconv.Itoa(record.Replicas),
		"epoch": p.Epoch.String(), "lease": p.Lease.String(),
		"puzzle":   fmt.Sprintf("effort %d at %d KiB", p.ClientEffort, p.PuzzleKiB),
		"council":  fmt.Sprintf("%d of %d", m.Network.Roster().Threshold, l.Council),
		"gateways": strconv.Itoa(l.Gateways), "portals": strconv.Itoa(l.Portals), "lifelines": strconv.Itoa(l.Lifelines),
		"machines": fmt.Sprintf("%d, of which %d only for the council, gateways, portals and the censor, and %d only for clients", l.Machines(), l.Large, l.Inland),
		"warmup":   m.Warmup.Round(time.Second).String(),
	}
}

// logNotes names everything that is imitated, made cheaper or left out.
func (m *machine) logNotes() {
	s, p := m.Scenario, m.Network.Params()
	has := func(match func(e scenario.Event) bool) bool { return slices.ContainsFunc(s.Events, match) }
	does := func(kinds ...scenario.Kind) bool {
		return has(func(e scenario.Event) bool { return slices.Contains(kinds, e.Do) })
	}
	for _, n := range []struct {
		applies bool
		text    string
	}{
		{true, "Delay, loss, bandwidth, partitions and blocks are imitated above real sockets, as TCP would feel them, without slow start. Datagrams are delayed and dropped one by one, on the same lines. Arrivals are rounded at random to 4 ms. The web server is next to the portals."},
		{m.Outside.ServerRTT, "The round trip between servers is the real network's, not the scenario's."},
		{m.Outside.ClientRTT, "The round trip across the border is the real network's, not the scenario's."},
		{m.Outside.Loss, "Loss across the border is the real network's, not the scenario's."},
		{m.Layout.Shared(), "Members share their machine's IP address, so blocks are by address and port, each machine counts as one prefix, and the real network's delay adds to the imitated."},
		{m.Layout.Shared() && does(scenario.JunkFlood), "Floods come from the machines that have the clients, so no server can tell the two apart by address."},
		{true, "Gateways and lifelines are declared too costly to block."},
		{true, "The founding population was seated offline, and holds spare vouchers. Each ask opens a client on that person's saved state and closes it afterwards, with the wallet kept in memory."},
		{true, "Relays and clients are packed many to a process. A relay's memory is its process's mean, and its processor time a share by connections. Only relays that a fault brings back have disks. Each node has one processor."},
		{!m.Layout.Shared(), fmt.Sprintf("All members share one machine, and no process uses more than %d of its processors.", serverProcessors)},
		{s.Demand.Online > 0, fmt.Sprintf("Online clients connected during the warm-up, and are in no crowd. Each asks for a page at the moment that its relay stops working. %.0f%% of them are always downloading, at %d KiB/s.",
			100*downloading, chunkSize*time.Second/chunkEvery>>10)},
		{downloadsIdle(s), fmt.Sprintf("A download had that pace from %v before anything that could interrupt it, until as long after. Otherwise it idled, at 1 KiB in %v.", briskFor, idleEvery)},
		{m.vast(), fmt.Sprintf("Timers could be %v late at gateways, portals and lifelines, and %v at phones, relays, nodes and the border. Each process of phones or relays collected its garbage 15 to 25 s before the first wave.", serverSlack, otherSlack)},
		{len(m.SlowMotion) > 0, "Every clock and timer was slowed, in programs built for that. The kernel's TCP, the real network and disks were not, so they seemed faster. So did each piece of work, while its server had quota left."},
		{len(m.cfg.Starve) > 0, fmt.Sprintf("All the processes of these roles share one processor: %v.", m.cfg.Starve)},
		{does(scenario.Throttle) && m.coreScale() != 1, fmt.Sprintf("Each throttle gave %.2f times its cores.", m.coreScale())},
		{!m.RealPuzzle, "All puzzles are made cheap."},
		{m.RealPuzzle, fmt.Sprintf("Clients solve the shipped puzzle, slowed to %v a hash. The puzzles of nodes and relays are made cheap.", phoneHash)},
		{does(scenario.Restart, scenario.RestartOld, scenario.Restore), "A crash made by varnia keeps writes that were not synced. Only a real loss of power drops them."},
		{does(scenario.Pause), "A paused relay or client has its traffic held, while its timers run on."},
		{does(scenario.DiskFull), "A full disk fails every write to a file, overwrites too."},
		{has(func(e scenario.Event) bool { return e.Pick == scenario.Busiest }), "The busiest servers and relays are those with the most founding clients. Among gateways and council members the pick is random."},
		{s.Duration.Duration+m.Warmup > time.Duration(p.Ahead)*p.Epoch && has(func(e scenario.Event) bool { return e.Pick == scenario.Holders || e.Pick == scenario.Busiest }),
			"Past the epochs issued at founding, holders and busiest nodes are picked by the last of those directories."},
		{has(func(e scenario.Event) bool { return e.Do == scenario.Join && !plan.CanJoin(e.Role) }), "Joins of gateways, portals and council members were skipped: they take a new roster."},
		{has(func(e scenario.Event) bool { return e.Do == scenario.JunkFlood && e.Role == scenario.Client }), "A junk flood on clients was skipped: they accept no connections."},
		{s.Censor.Uses(scenario.FakeRelays) && m.Layout.Shared(), "The strategy fake_relays was skipped: where members share addresses, relays are not limited by address."},
		{s.Censor.Uses(scenario.Scan), "The scanner is told which addresses to try. It replays some first flights of clients, portals and relays, and does not block a relay for answering one that it had kept from arriving."},
		{does(scenario.BlockCarrier), "The border knows a blocked carrier by its first packet, so TCP's own handshake still completes."},
		{s.Censor.Uses(scenario.Cluster), "To cluster, the censor has only the choice of one site and one portal: the council draws every other place."},
	} {
		if n.applies {
			m.note("%s", n.text)
		}
	}
	if q := m.quotaOf(scenario.Portal); q != nil {
		m.note("Each council member, gateway, portal and lifeline had a quota of %v cores, by the scenario's clock, and each node of one.", q.cores)
	}
}

// logOutage records that this machine's members have been down since a time.
func (m *machine) logOutage(since time.Time) {
	const startup = 2 * time.Second
	fault := history.Fault{Kind: scenario.Restart, From: since, Until: time.Now().Add(startup), Machines: []int{m.Machine}}
	for _, member := range m.local(scenario.Servers) {
		fault.Who = append(fault.Who, who(member))
	}
	m.history.Log(fault)
	m.note("Some machines were stopped from outside, and rejoined. Asks that were open or fell due on them meanwhile are not counted.")
}

// logBlocks records the blocks that fell within the run.
func (m *machine) logBlocks() {
	if m.Machine != 0 {
		return
	}
	for member, at := range m.news.blocks {
		if at <= m.now() {
			m.history.Log(history.Blocked{At: m.at(at), Addr: member.Addr})
		}
	}
}

// searchDisks looks for secret addresses where P6 and P7 say that none may be.
func (m *machine) searchDisks() {
	eye := m.newEye()
	defer eye.Close()
	for _, member := range m.local(scenario.Servers) {
		if member.Role == scenario.Relay || member.Role == scenario.Portal {
			continue
		}
		for _, path := range []string{m.dirOf(member), m.logOf(member)} {
			if err := eye.SearchDir(who(member), path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				m.void("%s could not be searched: %v", member.Name(), err)
			}
		}
	}
}
