package main

// The checker's rules for section 8 of docs/protocol.md: when an offered voucher may be spent.

import (
	"bytes"
	"fmt"
	"slices"
)

const (
	moveLife = 30_000
	// freshness is how long a relay must have been away, for no dial to have reached it.
	freshness = 300
	// shortestDecision is the least silence for which a portal calls a relay gone.
	shortestDecision = 1000
	// leeway is for a request's way to the council, and a portal's last word on a relay.
	leeway = 2500
	// copyLag is how far the member whose data is copied may be behind the others.
	copyLag = 2000
)

const withoutCause, falseFact = "voucher spent without cause", "a fact hides an outage"

// The objections to spending an offered voucher.
const (
	notOffered = "it had not been offered yet"
	notPresent = "the move was not of the present"
	notTried   = "a sound relay was not named, or was called gone"
	wasAway    = "the relay was only away when it was dialled"
	replaced   = "the relay was dead, and the home was given another"
)

// offers: a voucher that was only ever offered is spent only if one of its moves allows that.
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
		default:
			c.counts["offered vouchers: spent"]++
			objection := notOffered
			for _, o := range offers {
				if objection != "" && o.T0 <= by {
					objection = c.objection(o, by)
				}
			}
			if objection != "" {
				c.fail(withoutCause, "%s, by %s: %s", who, clock(by), objection)
			}
		}
	}
	for _, e := range c.events["withdrawal"] {
		c.counts[fmt.Sprintf("hang-ups over %s: in time=%v", e.Note, e.OK)]++
	}
}

// objection says why an offer cannot have allowed a voucher to be spent by some time, or is empty.
func (c *checker) objection(o event, by int64) string {
	h, k := c.homeOf[o.From], o.Move
	if k.Time < o.T0-moveLife-leeway || k.Time > by+moveLife+leeway {
		return notPresent
	}
	if h == nil {
		return ""
	}
	// The record does not say whether a council that was lost spent it, or the restored one.
	if c.objectionGiven(h.relays, h, o, by) == "" {
		return ""
	}
	remembered := slices.DeleteFunc(slices.Clone(h.relays), func(s sighting) bool { return c.forgotten(s, by) })
	return c.objectionGiven(remembered, h, o, by)
}

// forgotten reports whether a restore by some time may have undone the seating of a relay.
// That is all that a restore excuses.
func (c *checker) forgotten(s sighting, by int64) bool {
	return slices.ContainsFunc(c.events["phase"], func(p event) bool {
		restored := p.Note == "after the restore" && p.T0 <= by
		return restored && c.copiedBefore(p.T0)-copyLag <= s.at && s.at <= p.T0+leeway
	})
}

// copiedBefore returns how far back a restore at t can go: to the oldest of the members' latest copies.
func (c *checker) copiedBefore(t int64) int64 {
	latest := map[string]int64{}
	for _, e := range c.events["copy"] {
		if e.T0 <= t {
			latest[e.Who] = max(latest[e.Who], e.T0)
		}
	}
	for _, at := range latest {
		t = min(t, at)
	}
	return t
}

// objectionGiven is the objection to an offer, if the council knew of just these relays of the home.
func (c *checker) objectionGiven(relays []sighting, h *home, o event, by int64) string {
	k := o.Move
	known, allAway, allDown, successor := false, true, true, false
	for _, s := range relays {
		name := c.names[s.addr]
		if s.at > o.T0 {
			successor = successor || s.at <= by+leeway && s != h.relays[0]
			continue
		}
		neverFailed := c.well(name, s.at-30000, by)
		if neverFailed && (k.Reason == forVacancy || !c.isAt(k.Relay, s.addr, h)) {
			return name + ": " + notTried
		}
		known, allAway, allDown = true, allAway && c.onlyAway(name, k.Time, by), allDown && c.down(name, o.T0-leeway, by)
	}
	switch {
	case known && allAway:
		return wasAway
	case allDown && successor:
		return replaced
	}
	return ""
}

// isAt reports whether one of a home's relays has an address.
func (c *checker) isAt(relay []byte, addr string, h *home) bool {
	for _, g := range c.regs {
		if bytes.Equal(relay, g.relay) && c.addr(g, h) == addr {
			return true
		}
	}
	return false
}

// facts: no run hides an outage of its relay that is longer than its gap.
func (c *checker) facts() {
	named := map[string]string{}
	for _, e := range c.events["check"] {
		h := c.homeOf[e.Who]
		for _, a := range e.Answers {
			f := a.Run
			if f == nil || h == nil {
				continue
			}
			if _, ok := named[string(f.Relay)]; !ok {
				named[string(f.Relay)] = ""
				if i := slices.IndexFunc(h.relays, func(s sighting) bool { return c.isAt(f.Relay, s.addr, h) }); i >= 0 {
					named[string(f.Relay)] = c.names[h.relays[i].addr]
				}
			}
			c.counts["facts"]++
			name := named[string(f.Relay)]
			for _, fault := range c.faults[name] {
				if fault.Note != "block" && fault.Gateway != nil && min(f.Heard, fault.Gateway.Hint)-max(f.Since, fault.Gateway.Time) > f.Gap {
					c.fail(falseFact, "%s is said to have served from %s to %s, with no gap over %d ms", name, clock(f.Since), clock(f.Heard), f.Gap)
				}
			}
		}
	}
}

// down reports whether a relay surely could not answer its portal from t0 to t1.
func (c *checker) down(name string, t0, t1 int64) bool {
	return slices.ContainsFunc(c.faults[name], func(f event) bool {
		return f.Note != "block" && f.Gateway != nil && f.Gateway.Time <= t0 && f.Gateway.Hint >= t1
	})
}

// onlyAway reports whether a relay surely could not answer at some time, and until
// the voucher was spent had no fault so long that it may have been found gone.
func (c *checker) onlyAway(name string, at, by int64) bool {
	long := func(f event) bool {
		return f.Note != "block" && f.T1-f.T0 >= shortestDecision && f.T0 <= by && f.T1 >= at-leeway
	}
	return c.down(name, at-freshness, at) && !slices.ContainsFunc(c.faults[name], long)
}
