package councilsim

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/genesis"
)

// A portal keeps every grant until it releases it, and hands on all that it
// may, whether or not their relay is in service.
type portal struct {
	key    record.Key
	memory map[record.Key]*holding
	disks  []map[record.Key]*holding // the present one last
}

// A holding is what a portal has for one relay.
type holding struct {
	grants   map[record.Grant]endorsers
	absences [members]uint64
}

// endorsers are sets of members, a bit for each.
type endorsers struct{ all, lasting uint }

var relayKeys = func() (keys [relays]record.Key) {
	for i := range keys {
		keys[i] = keyOf("relay", i)
	}
	return keys
}()

func foundingRelay(i int, portal record.Key) genesis.Relay {
	tag := record.Hash(relayKeys[i])
	return genesis.Relay{Portal: portal, Relay: relayKeys[i], Tags: message.Tags{Address: tag, Prefix: tag, Network: tag}}
}

func (w *world) report(portal record.Key, events ...message.Event) {
	w.submit(state.Entry{Report: &message.Signed{From: portal, Time: w.now, Request: *message.NewPost(&message.Report{Events: events})}})
}

// stepRelays has relays in service go, and gone ones return, now and then at the other portal.
func (w *world) stepRelays() {
	for r := range w.council.head().Seating().Relays() {
		switch {
		case r.Standing == seating.Serving && r.Users > 0 && w.chance(0.06):
			change := []message.Change{message.Gone, message.Withdrawn, message.Withdrawn}[w.rng.IntN(3)]
			w.report(r.Portal, message.Event{Change: change, Relay: r.Key, Asked: true})
		case r.Standing == seating.Gone && w.chance(0.01), w.chance(0.0005):
			portal := r.Portal
			if w.chance(0.2) {
				portal = w.portals[w.rng.IntN(2)].key
			}
			w.report(portal, message.Event{Change: message.Attached, Relay: r.Key})
		}
	}
}

func (w *world) stepPortal(p *portal, faulty bool) {
	if faulty && len(p.disks) > 0 && w.chance(0.02) {
		w.PortalRestarts++
		p.memory = w.saved(p.disks[w.rng.IntN(len(p.disks))])
	}
	if w.chance(0.1) {
		p.disks = append(p.disks, w.saved(p.memory))
	}
	if w.chance(0.3) {
		w.report(p.key)
	}
	for _, key := range relayKeys {
		h := cmp.Or(p.memory[key], &holding{grants: map[record.Grant]endorsers{}})
		p.memory[key] = h
		for member := range members {
			if w.chance(0.4) {
				w.read(p, key, h, member)
			}
		}
		w.handOn(h)
	}
}

// saved returns what a disk keeps of some holdings.
func (w *world) saved(holdings map[record.Key]*holding) map[record.Key]*holding {
	disk := map[record.Key]*holding{}
	for key, h := range holdings {
		disk[key] = &holding{grants: map[record.Grant]endorsers{}}
		for g, by := range h.grants {
			if w.flaw != SaveRevocable {
				by.all = by.lasting
			}
			disk[key].grants[g] = by
		}
	}
	return disk
}

func (w *world) read(p *portal, key record.Key, h *holding, member int) {
	s, present := w.council.states[member], w.network.Params().EpochAt(w.now)
	for _, seat := range s.Seats(key, p.key, present, present+w.network.Params().Ahead) {
		g := seat.Grant
		by := h.grants[g]
		by.all |= 1 << member
		if !seat.Revocable {
			by.lasting |= 1 << member
		}
		h.grants[g] = by
	}

	absence := s.Absence(key)
	news := absence != h.absences[member]
	h.absences[member] = absence
	agreed := 0
	for _, a := range h.absences {
		if a == absence {
			agreed++
		}
	}
	enough := agreed >= threshold || w.flaw == ReleaseEarly
	if news && absence != 0 && enough {
		w.Releases++
		clear(h.grants)
		w.report(p.key, message.Event{Change: message.Released, Relay: key, Absence: absence})
	}
}

// handOn checks each grant that the relay could now register under.
func (w *world) handOn(h *holding) {
	p := w.network.Params()
	maps.DeleteFunc(h.grants, func(g record.Grant, _ endorsers) bool { return g.Epoch < p.EpochAt(w.now) })
	for _, g := range slices.Collect(maps.Keys(h.grants)) {
		early := g.Epoch > p.EpochAt(w.now.Add(p.Lease)) && w.flaw != HandOnEarly
		if early || bits.OnesCount(h.grants[g].all) < threshold {
			continue
		}
		name := seat{g.Home, g.Epoch, g.Seat}
		holder, taken := w.holders[name]
		if !taken {
			w.Grants++
			w.holders[name] = g.Relay
		} else if holder != g.Relay {
			w.violate("seat %d of home %x has two relays in epoch %d", g.Seat, g.Home, g.Epoch)
		}
	}
}
