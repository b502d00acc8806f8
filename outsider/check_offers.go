package main

// The checker's rules for section 8 of docs/protocol.md: when an offered voucher may be spent.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

const (
	complaintLife = 120_000
	departureLife = 60_000
	// leeway is for a request's way to the council, and a portal's last word on a relay.
	leeway = 2500
	// copyLag is how far the member whose data is copied may be behind the others.
	copyLag = 2000
	// grudge is for how long after a fault on its relay a real client may still act on it.
	grudge = 30_000
)

const withoutCause = "voucher spent without cause"

// The objections to spending an offered voucher.
const (
	notOffered = "it had not been offered yet"
	notPresent = "the complaint was not of the present"
	notTried   = "a sound relay was not tried"
	notCertain = "the complaint was not certain, and nobody had lately left"
	replaced   = "the relay was dead, and the home was given another"
)

// offers: a voucher that was only ever offered is spent only if one of its complaints allows that.
func (c *checker) offers() {
	c.legs = c.realLegs()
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
					objection = c.objection(o, by, spent)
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
func (c *checker) objection(o event, by int64, spent map[string]int64) string {
	h, k := c.homeOf[o.From], o.Complaint
	if k.Time < o.T0-complaintLife-leeway || k.Time > by+complaintLife+leeway {
		return notPresent
	}
	if h == nil {
		return ""
	}
	// The record does not say whether a council that was lost spent it, or the restored one.
	if c.objectionGiven(h.relays, h, o, by, spent) == "" {
		return ""
	}
	remembered := slices.DeleteFunc(slices.Clone(h.relays), func(s sighting) bool { return c.forgotten(s, by) })
	return c.objectionGiven(remembered, h, o, by, spent)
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
func (c *checker) objectionGiven(relays []sighting, h *home, o event, by int64, spent map[string]int64) string {
	k := o.Complaint
	sound, allDown, successor := false, true, false
	for _, s := range relays {
		name := c.names[s.addr]
		if s.at > o.T0 {
			successor = successor || s.at <= by+leeway && s != h.relays[0]
			continue
		}
		neverFailed := c.well(name, s.at-30000, by)
		if neverFailed && !c.tried(k, s.addr, h) {
			return name + ": " + notTried
		}
		sound, allDown = sound || neverFailed, allDown && c.down(name, o.T0-leeway, by)
	}
	switch {
	case c.mayHaveBeenLeft(h, o, by, spent):
		return ""
	case sound && !k.Certain:
		return notCertain
	case allDown && successor:
		return replaced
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
// in the minute before an offer, or since.
func (c *checker) mayHaveBeenLeft(h *home, o event, by int64, spent map[string]int64) bool {
	ours := func(s sighting) bool {
		return slices.ContainsFunc(h.relays, func(r sighting) bool { return r.addr == s.addr })
	}
	left := func(e event) bool {
		from := c.homeOf[e.From]
		lately := e.T0 <= by && spent[e.Who] >= o.T0-departureLife-leeway
		return e.Who != o.Who && lately && from != nil && (from == h || slices.ContainsFunc(from.relays, ours))
	}
	leftByRealClient := func(s sighting) bool { return c.realClientMayHaveLeft(s.addr, o.T0-departureLife-leeway, by) }
	return slices.ContainsFunc(c.events["offer"], left) || slices.ContainsFunc(c.events["leave"], left) ||
		slices.ContainsFunc(h.relays, leftByRealClient)
}

// A leg is the time between two lookups that showed a real client's relays.
type leg struct {
	t0, t1 int64
	relays []string // their addresses, at t0
	moved  bool     // it may have been in another home by t1
}

// realLegs follows each real client from its start to the end of the run. What
// it pays is not in the record, but where it lives is.
func (c *checker) realLegs() (legs []leg) {
	open, secrets := map[string]leg{}, map[string][]byte{}
	for _, e := range c.events["real-lookup"] {
		var got struct{ Relays []struct{ Address string } }
		json.Unmarshal([]byte(e.Found[0]), &got) // A lookup that printed nothing shows no relay.
		next := leg{t0: e.T0, t1: math.MaxInt64}
		for _, r := range got.Relays {
			next.relays = append(next.relays, r.Address)
		}
		if len(next.relays) == 0 {
			continue
		}
		last := open[e.Who]
		sameHome := e.Raw != nil && bytes.Equal(e.Raw, secrets[e.Who])
		sameRelay := slices.ContainsFunc(next.relays, func(addr string) bool { return slices.Contains(last.relays, addr) })
		last.t1, last.moved = e.T1, !sameHome && !sameRelay
		legs = append(legs, last)
		open[e.Who], secrets[e.Who] = next, e.Raw
	}
	for _, last := range open {
		legs = append(legs, last)
	}
	return legs
}

// realClientMayHaveLeft reports whether a real client may have paid to leave a relay from t0 to t1.
func (c *checker) realClientMayHaveLeft(addr string, t0, t1 int64) bool {
	return slices.ContainsFunc(c.legs, func(l leg) bool {
		if l.t1 < t0 || l.t0 > t1 {
			return false
		}
		had := slices.Contains(l.relays, addr)
		troubled := slices.ContainsFunc(c.faults[c.names[addr]], func(f event) bool {
			return f.T0 <= min(l.t1, t1) && f.T1 >= max(l.t0, t0)-grudge
		})
		// At a relay in trouble it may pay and then stay, or come and go between two lookups.
		return had && l.moved || troubled && (had || l.moved)
	})
}
