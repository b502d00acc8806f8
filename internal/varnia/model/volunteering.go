package model

import (
	"encoding/binary"

	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/scenario"
)

// What the censor can do with a volunteer's link: enrol relays of its own, and
// flood the ingresses that they are told of.

const prefixesPerNetwork = 256

// An address is a host in one of a network's prefixes. Hosts and networks are
// numbered across the whole world.
type address struct{ network, prefix, host int32 }

// tags returns what a portal reports of the address. Only the first tag is the
// same at other portals.
func (a address) tags(portal int) seating.Tags {
	tag := func(n, m int32) seating.Key {
		key := keyOf(portal)
		binary.BigEndian.PutUint32(key[4:], uint32(n))
		binary.BigEndian.PutUint32(key[8:], uint32(m))
		return key
	}
	return seating.Tags{Address: keyOf(int(a.host)), Prefix: tag(a.network, a.prefix), WidePrefix: tag(a.network, 0)}
}

// newAddress returns an address that no relay has had.
func (w *world) newAddress(id relayID) address {
	p := &w.sc.Population
	if p.Networks == 0 {
		return address{network: int32(id), host: int32(id)}
	}
	return address{int32(zipf(w.rng.Float64(), p.Networks, p.NetworkSkew)), w.rng.Int32N(prefixesPerNetwork), int32(id)}
}

// enrolFakes offers every portal a relay at each of the censor's addresses, which
// are in networks of their own. Each address begins at a different portal, so that
// those which are taken are spread over all operators. The relays pass probes and carry nothing else.
func (w *world) enrolFakes() {
	c := &w.sc.Censor
	for n := range c.RelayAddresses {
		at := address{
			network: -1 - int32(n%c.RelayNetworks),
			prefix:  int32(n / c.RelayNetworks % prefixesPerNetwork),
			host:    -1 - int32(n),
		}
		for i := range w.servers.portals {
			portal := (n + i) % len(w.servers.portals)
			id := w.addRelay(relay{hostile: true, partTime: c.Uses(scenario.ClaimPartTime)})
			r := &w.relays[id]
			r.fake, r.address, r.portal = true, at, int16(portal)
			w.tell(id, false)
		}
	}
}

// floodIngresses floods the portals of one operator after another, since relays
// move to any sibling that is left. Each flood begins where the last one ended.
func (w *world) floodIngresses(e *scenario.Event) {
	s := &w.servers
	var hit []int
	for range e.Hits(len(s.portals)) {
		hit = append(hit, s.nextFlood)
		s.nextFlood = (s.nextFlood + 1) % len(s.portals)
	}
	change := func(by int) {
		for _, p := range hit {
			s.floods[p] += by
		}
		w.regroup()
	}
	change(+1)
	w.after(e.Lasts.Duration, func() { change(-1) })
	w.meter.note("The censor is taken to know every ingress. A flooded portal tells the council that it can give no word on its relays.")
}
