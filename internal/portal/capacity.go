package portal

import (
	"net/netip"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// The council decides which relays are enrolled. Those that it turns away stay
// attached, so that they can be told why and get the next place that falls free,
// but only while the portal has room to spare.

// leastWanted returns the attached relay to evict for a newcomer, or nil if there is none.
// It is not enrolled, and is in the wide prefix that has the most such relays, which must
// be more than the newcomer's has. The caller holds p.mu.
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
	if p.uplinks < p.MaxRelays {
		return
	}
	r := p.leastWanted(newcomer)
	p.tasks.Go(r.uplink.Close)
	r.uplink, r.statusChanged = nil, nil
	p.uplinks--
}

// hasRoom says whether a relay may attach. The limits on addresses and networks
// are the council's, so the answer says nothing of an applicant's neighbours. The
// caller holds p.mu.
func (p *portal) hasRoom(key record.Key, contact record.Contact) uplink.Decision {
	r := p.relays[key]
	if r != nil && r.contact != nil && *r.contact != contact {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "its key is enrolled at another address"}
	}
	if r != nil && r.uplink != nil {
		return uplink.Decision{}
	}
	full := p.uplinks >= p.MaxRelays && p.leastWanted(contact) == nil
	// Entries are also made for relays that members name, truly or not.
	noEntryLeft := r == nil && len(p.relays) >= (2*len(p.members)+4)*p.MaxRelays
	if full || noEntryLeft {
		return uplink.Decision{Outcome: uplink.Busy}
	}
	return uplink.Decision{}
}
