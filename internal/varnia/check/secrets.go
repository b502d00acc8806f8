package check

import (
	"bytes"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// checkSightings tests P6 and P7 on every address that a member was seen to know.
func (j *judge) checkSightings() {
	colluding := count(j.byRole[scenario.Council], func(m member) bool { return j.hostile[m] }) >= j.net.threshold
	var leaks []leak
	doubtful := map[search][]leak{}
	for i := range j.Learned {
		e := &j.Learned[i]
		o, known := j.owner(e.Addr)
		if !known || o.who == e.By {
			continue
		}
		promise, forbidden := secrecy(e.By.Role, o)
		switch l := (leak{e, o, promise}); {
		case promise == "":
		case promise == "P6" && e.By.Role == scenario.Council && colluding:
			j.apart("P6")
		case !forbidden:
			j.held(promise)
		case e.Short > 0:
			s := search{e.By.Role, e.Short, e.Short == 6 && o.name == "ingress"}
			doubtful[s] = append(doubtful[s], l)
		default:
			leaks = append(leaks, l)
		}
	}
	for s, matches := range doubtful {
		if j.beyondChance(s, matches) {
			leaks = append(leaks, matches...)
		}
	}
	for _, l := range leaks {
		j.violated(l.promise, fmt.Sprintf("%v learned the %s address of %v", l.By, l.of.name, l.of.who), l.Learned)
	}
	j.report.Figures["portal_addresses_seen"] = number(count(leaks, func(l leak) bool { return l.of.name == "ingress" }))

	for _, portal := range j.byRole[scenario.Portal] {
		ingress := j.joined[portal].Addrs["ingress"]
		j.require("P7", !bytes.Contains(j.Run.Network, []byte(ingress.String())), "a portal's address is in the roster", j.joined[portal])
	}
}

// A leak is a sighting of an address that a promise keeps from that member.
type leak struct {
	*history.Learned
	of      owner
	promise string
}

// secrecy returns the promise, if any, that covers a role's knowing an address,
// and whether it forbids it.
func secrecy(by scenario.Role, o owner) (promise string, forbidden bool) {
	switch {
	case o.name == "ingress" && by != scenario.Relay && by != scenario.Portal:
		return "P7", true
	case by == scenario.Relay:
		// Any client can learn an egress, so one that talks to relays would list them.
		return "P7", o.who.Role == scenario.Relay || o.name == "egress"
	case by.Fronted():
		return "P6", o.who.Role == scenario.Relay
	case by == scenario.Node, by == scenario.Council:
		return "P6", o.who.Role == scenario.Relay || o.who.Role == scenario.Client
	}
	return "", false
}

// A search is the search of all that one role saw for matches of one short length.
type search struct {
	role  scenario.Role
	bytes int
	// ingresses is set for the six-byte matches of those alone. They are so few
	// that a leak of every one would pass for chance among all the addresses.
	ingresses bool
}

// Short matches are a leak if chance gives so many less often than provenBelow.
// Six-byte ones that it gives less often than suspectBelow void the run.
const (
	provenBelow  = 1e-6
	suspectBelow = 1e-2
)

// beyondChance judges short matches by their number. Nothing in the bytes of one
// can tell a leak from ciphertext, but a leak comes from code, which runs for
// address after address.
func (j *judge) beyondChance(s search, matches []leak) bool {
	addresses := map[netip.AddrPort]bool{}
	for _, l := range matches {
		addresses[l.Addr] = true
	}
	expected := j.expectedMatches(s)
	// The chance of n or more is at most expectedⁿ/n!.
	logFactorial, _ := math.Lgamma(float64(len(addresses) + 1))
	chance := math.Exp(float64(len(addresses))*math.Log(expected) - logFactorial)
	text := fmt.Sprintf("what the %s role saw had %d-byte matches of %d addresses, where chance gives up to %.2g, such as %s",
		s.role, s.bytes, len(addresses), expected, j.describe(matches[0].Learned))
	switch {
	case chance < provenBelow:
		return true
	case chance < suspectBelow && s.bytes == 6:
		j.void("%s. That is too few to prove a leak, and too many to pass", text)
	default:
		j.note("No leak is shown, though %s.", text)
	}
	return false
}

// expectedMatches bounds how many addresses a search should match by chance.
func (j *judge) expectedMatches(s search) float64 {
	var places float64
	for _, e := range j.Searched {
		if e.By.Role == s.role {
			places += float64(e.Bytes)
		}
	}
	patterns := float64(len(j.Joined))
	if s.ingresses {
		patterns = float64(len(j.byRole[scenario.Portal]))
	}
	if s.bytes == 6 {
		patterns *= 2 // A port is sought in both byte orders.
	} else {
		patterns *= 16 // Small numbers, as in loopback addresses, are commoner in files than in noise.
	}
	return places * patterns / math.Pow(256, float64(s.bytes))
}

// checkSearches tests that nodes saw no identity, gateways no pass or region, lifelines
// no identity or home, and neither relays nor lifelines anything of what they carried.
func (j *judge) checkSearches() {
	// Eight bytes of a key do not turn up by chance.
	askers, regions := map[history.Key]bool{}, map[history.Key]bool{}
	for _, e := range j.Lookups {
		askers[e.Identity] = true
	}
	people := j.peoplesSecrets()
	for p, hm := range j.homeAt {
		regions[history.KeyOf(p.region[:])] = true
		regions[history.KeyOf(passOf(hm.secret, j.epochs[p.epoch].beacon))] = true
	}
	for i := range j.Searched {
		e := &j.Searched[i]
		if e.Bytes == 0 {
			continue
		}
		switch sample := j.Bytes(e.Sample); e.By.Role {
		case scenario.Node:
			j.require("P6", !holdsAny(sample, askers), "a node saw the identity of a client", e)
		case scenario.Gateway:
			j.require("P6", !holdsAny(sample, regions), "a gateway saw a pass or a region", e)
		case scenario.Lifeline:
			j.require("P6", !holdsAny(sample, people) && !holdsAny(sample, regions), "a lifeline saw an identity, a home or a region", e)
			j.require("P7", e.Canaries == 0, "a lifeline read what it carried", e)
		case scenario.Council:
			j.held("P6")
		case scenario.Relay:
			j.require("P7", e.Canaries == 0, "a relay read what it carried", e)
		}
	}
}

func holdsAny(b []byte, keys map[history.Key]bool) bool {
	for i := range b {
		if keys[history.KeyOf(b[i:])] {
			return true
		}
	}
	return false
}

// checkTunnels tests that what came back through a relay is what was sent, and
// that no client was sent to a portal.
func (j *judge) checkTunnels() {
	for i, e := range j.Asks {
		if e.OK || e.Altered {
			j.require("P7", !e.Altered, "a client received altered bytes", &j.Asks[i])
		}
	}
	for i, e := range j.Transfers {
		if !e.Last.IsZero() || e.Altered {
			j.require("P7", !e.Altered, "a client received altered bytes", &j.Transfers[i])
		}
	}
	for i, e := range j.Lookups {
		if slices.ContainsFunc(e.Found, func(f history.Found) bool { o, _ := j.owner(f.Addr); return o.name == "ingress" }) {
			j.violated("P7", "a lookup returned a portal's address", &j.Lookups[i])
		}
	}
}
