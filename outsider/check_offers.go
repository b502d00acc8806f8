package main

// The checker's rules for section 8 of docs/protocol.md: when an offered voucher may be spent.

import (
	"bytes"
	"fmt"
	"slices"
)

const (
	complaintLife = 120_000
	departureLife = 60_000
	// leeway is for a request's way to the council, and a portal's last word on a relay.
	leeway = 2500
)

// offers: a voucher that was only ever offered is spent only if one of its complaints allows that.
func (c *checker) offers() {
	spent, redeemed := map[string]int64{}, map[string]int64{} // when first known to be, and first asked to be
	for _, e := range c.events["redeem"] {
		if spent[e.Who] == 0 && slices.ContainsFunc(e.Answers, func(a answer) bool { return a.Home != nil }) {
			spent[e.Who] = e.T1
		}
		if e.Note != "offered" && e.Note != "trace" && (redeemed[e.Who] == 0 || e.T0 < redeemed[e.Who]) {
			redeemed[e.Who] = e.T0
		}
	}
	made := map[string][]event{}
	for _, e := range c.events["offer"] {
		made[e.Who] = append(made[e.Who], e)
	}
	for who, offers := range made {
		by := spent[who]
		switch {
		case by == 0:
			c.counts["offered vouchers: unspent"]++
		case redeemed[who] != 0 && redeemed[who] <= by:
			c.counts["offered vouchers: also redeemed"]++
		case c.phase(by) == "after the restore": // which may have forgotten a home's relay
		default:
			c.counts["offered vouchers: spent"]++
			objection := "it had not been offered yet"
			for _, o := range offers {
				if objection != "" && o.T0 <= by {
					objection = c.objection(o, by, spent)
				}
			}
			if objection != "" {
				c.fail("voucher spent without cause", "%s, by %s: %s", who, clock(by), objection)
			}
		}
	}
	for _, e := range c.events["withdrawal"] {
		c.counts[fmt.Sprintf("hang-ups over %s: in time=%v", e.Note, e.OK)]++
	}
}

// objection says why an offer cannot have allowed a voucher to be spent by some time, or is empty.
func (c *checker) objection(o event, by int64, spent map[string]int64) string {
	h, k := c.homeOf[o.From], o.Complaint
	if k.Time < o.T0-complaintLife-leeway || k.Time > by+complaintLife+leeway {
		return "the complaint was not of the present"
	}
	if h == nil {
		return ""
	}
	sound, allDown, successor := false, true, false
	for _, s := range h.relays {
		name := c.names[s.addr]
		if s.at > o.T0 {
			successor = successor || s.at <= by+leeway && s != h.relays[0]
			continue
		}
		neverFailed := c.well(name, s.at-30000, by)
		if neverFailed && !c.tried(k, s.addr, h) {
			return name + " was not tried"
		}
		sound, allDown = sound || neverFailed, allDown && c.down(name, o.T0-leeway, by)
	}
	switch {
	case c.mayHaveBeenLeft(h, o, by, spent):
		return ""
	case sound && !k.Certain:
		return "the complaint was not certain, and nobody had lately left"
	case allDown && successor:
		return "the relay was dead, and the home was given another"
	}
	return ""
}

func (c *checker) tried(k *complaint, addr string, h *home) bool {
	for _, g := range c.regs {
		named := slices.ContainsFunc(k.Tried, func(key []byte) bool { return bytes.Equal(key, g.relay) })
		if named && c.addr(g, h) == addr {
			return true
		}
	}
	return false
}

// down reports whether a relay surely could not answer its portal from t0 to t1.
func (c *checker) down(name string, t0, t1 int64) bool {
	return slices.ContainsFunc(c.faults[name], func(f event) bool {
		return f.Note != "block" && f.Gateway != nil && f.Gateway.Time <= t0 && f.Gateway.Hint >= t1
	})
}

// mayHaveBeenLeft reports whether someone else may have paid to leave one of h's relays
// in the minute before an offer, or since. What real clients pay is not in the record.
func (c *checker) mayHaveBeenLeft(h *home, o event, by int64, spent map[string]int64) bool {
	ours := func(s sighting) bool {
		return slices.ContainsFunc(h.relays, func(r sighting) bool { return r.addr == s.addr })
	}
	left := func(e event) bool {
		from := c.homeOf[e.From]
		lately := e.T0 <= by && spent[e.Who] >= o.T0-departureLife-leeway
		return e.Who != o.Who && lately && from != nil && (from == h || slices.ContainsFunc(from.relays, ours))
	}
	return len(c.events["download"]) > 0 || slices.ContainsFunc(c.events["offer"], left) || slices.ContainsFunc(c.events["leave"], left)
}
