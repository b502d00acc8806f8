package check

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// checkSightings tests P6 and P7 on every address that a member was seen to know.
func (j *judge) checkSightings() {
	colluding := count(j.byRole[scenario.Council], func(m member) bool { return j.hostile[m] }) >= j.net.threshold
	portalsSeen := 0
	for i := range j.Learned {
		e := &j.Learned[i]
		o, known := j.owner(e.Addr)
		if !known || o.who == e.By {
			continue
		}
		by := e.By.Role
		claim := fmt.Sprintf("%v learned the %s address of %v", e.By, o.name, o.who)
		switch {
		case o.name == "ingress" && by != scenario.Relay && by != scenario.Portal:
			portalsSeen++
			j.violated("P7", claim, e)
		case by == scenario.Relay:
			j.require("P7", o.who.Role != scenario.Relay, claim, e)
		case by == scenario.Council && colluding:
			j.apart("P6")
		case by == scenario.Gateway:
			j.require("P6", o.who.Role != scenario.Relay, claim, e)
		case by == scenario.Node, by == scenario.Council:
			j.require("P6", o.who.Role != scenario.Relay && o.who.Role != scenario.Client, claim, e)
		}
	}
	j.report.Figures["portal_addresses_seen"] = number(portalsSeen)

	for _, portal := range j.byRole[scenario.Portal] {
		ingress := j.joined[portal].Addrs["ingress"]
		j.require("P7", !bytes.Contains(j.Run.Network, []byte(ingress.String())), "a portal's address is in the roster", j.joined[portal])
	}
}

// checkSearches tests that nodes saw no identity, gateways no pass or region,
// and relays nothing of what they carried.
func (j *judge) checkSearches() {
	// Eight bytes of a key do not turn up by chance.
	askers, regions := map[history.Key]bool{}, map[history.Key]bool{}
	for _, e := range j.Lookups {
		askers[e.Identity] = true
	}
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
	for i, e := range j.Lookups {
		if slices.ContainsFunc(e.Found, func(f history.Found) bool { o, _ := j.owner(f.Addr); return o.name == "ingress" }) {
			j.violated("P7", "a lookup returned a portal's address", &j.Lookups[i])
		}
	}
}
