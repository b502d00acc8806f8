package portal

import (
	"net/netip"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// The council decides which relays are enrolled. Those that it turns away stay
// attached, so that they can be told why and get the next place that falls free,
// but only while the portal has room to spare.

// crowded is what the volunteer of a relay that is turned away is told.
const crowded = "this address, or its part of the internet, has enough relays already, counting any that left " +
	"in the last few hours; this one will be taken when there is a place, but one elsewhere would help more"

// state returns what r's volunteer is told. The words are the portal's own, so that
// no member can put any in.
func (r *relay) state() (message.RelayState, string) {
	switch {
	case r.refused && r.port == open && !r.enrolled():
		return message.NotEnrolled, crowded
	case r.agreed == nil:
		return message.NotEnrolled, ""
	case r.agreed.Gone:
		return r.agreed.State, "its portal could not reach it"
	}
	return r.agreed.State, reasons[r.agreed.State]
}

var reasons = map[message.RelayState]string{
	message.Probation: "a new relay must stay up for a while before it is given users",
	message.Reserve:   "it has no users, and is kept until another relay is blocked or more users come",
	message.Serving:   "it has been given users",
}

// leastWanted returns the attached relay that should give way to a newcomer, or
// nil if none should. It is from the network that has the most relays waiting to
// be enrolled, which must be more than the newcomer's has. The caller holds p.mu.
func (p *portal) leastWanted(newcomer record.Contact) (least *relay) {
	waiting, most := map[netip.Prefix]int{}, 0
	for _, r := range p.relays {
		if r.uplink == nil || r.enrolled() || p.inService(r) {
			continue
		}
		network := record.WidePrefix(r.contact.Addr.Addr())
		waiting[network]++
		if waiting[network] > most {
			least, most = r, waiting[network]
		}
	}
	if most <= waiting[record.WidePrefix(newcomer.Addr.Addr())] {
		return nil
	}
	return least
}

// makeRoom frees a place for one more uplink, once hasRoom has allowed it. The
// caller holds p.mu.
func (p *portal) makeRoom(newcomer record.Contact) {
	if p.totals.attached < p.MaxRelays {
		return
	}
	r := p.leastWanted(newcomer)
	p.tasks.Go(r.uplink.Close)
	r.uplink, r.statusChanged = nil, nil
	p.totals.attached--
}
