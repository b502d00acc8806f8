package main

// Complaints and offers: section 8 of docs/protocol.md.

import (
	mrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

type complaint struct {
	Time  int64
	Tried [][]byte
}

func toss() bool { return mrand.IntN(2) == 0 }

// offering returns the home request with which from offers spare's voucher.
func (n *roster) offering(spare, from *identity, k complaint) []byte {
	body := cat(keyOf(spare.seed), u32(n.epochAt(now())), boxOf(spare.seed), ourRevision, u8(1), spare.voucher, count(0), u8(1), keyOf(from.seed),
		u8(1), u64(k.Time), count(len(k.Tried)), cat(k.Tried...), u8(0))
	return cat(body, u8(1), n.sign(from.seed, "home request", body), n.sign(spare.seed, "home request", body))
}

// ask complains with no voucher, and returns the check result that enough members gave, or -1.
func (c *client) ask(id *identity, at int64, tried [][]byte) (int, event) {
	ev := event{Kind: "check", Who: id.name}
	c.send(&ev, c.sealForCouncil(postOf(kindHome, c.check(id.seed, c.epochAt(now()), at, tried)), toss()))
	return c.takeResult(ev)
}

// takeResult reads each answer as a Decision that gives no home, and records the event.
func (c *client) takeResult(ev event) (int, event) {
	result, tally := -1, map[int]int{}
	for i := range ev.Answers {
		a := &ev.Answers[i]
		if !a.ok() {
			continue
		}
		r := &reader{b: a.body}
		f := r.u8()
		if a.Regs = c.keep(r.blobs(maxSeats, 4096)); f == hasHome || f > blocked || r.bad {
			a.Status, a.Reason = -2, "bad Decision"
		} else if tally[f]++; tally[f] > len(c.members)-c.quorum {
			result = f
		}
	}
	ev.OK, ev.Note = result >= 0, []string{"none", "alive", "refilled", "vacant", "unheard", "moved", "stalled", "blocked"}[result+1]
	c.rec.add(ev)
	return result, ev
}

// offer complains, with a voucher if there is one, and returns the check result or -1.
func (c *client) offer(spare, from *identity, k complaint) int {
	if spare == nil {
		result, _ := c.ask(from, k.Time, k.Tried)
		return result
	}
	return c.sendOffer(c.sealOffer(spare, from, k), spare, from, k)
}

func (c *client) sealOffer(spare, from *identity, k complaint) *sealedBatch {
	return c.sealForCouncil(postOf(kindHome, c.offering(spare, from, k)), toss())
}

// sendOffer sends a batch of claims that make these complaints. Answers that give a home
// are recorded as the spare's redemption, and the rest as the old identity's check.
func (c *client) sendOffer(b *sealedBatch, spare, from *identity, complaints ...complaint) int {
	for _, k := range complaints {
		c.rec.add(event{Kind: "offer", Who: spare.name, From: from.name, T0: now(), Complaint: &k})
	}
	check := event{Kind: "check", Who: from.name}
	c.send(&check, b)
	redeem := event{Kind: "redeem", Who: spare.name, Note: "offered", T0: check.T0, T1: check.T1, Answers: slices.Clone(check.Answers)}
	for i, a := range check.Answers {
		if nothing := (answer{To: a.To, Delivery: -1}); a.ok() && len(a.body) > 0 && a.body[0] == hasHome {
			check.Answers[i], redeem.Answers[i].body = nothing, a.body
		} else {
			redeem.Answers[i] = nothing
		}
	}
	result, _ := c.takeResult(check)
	if c.takeHome(spare, redeem).OK {
		return hasHome
	}
	return result
}

// trace checks a spare in, which shows whether its voucher has been spent and cannot spend it.
func (c *client) trace(spare *identity) (spent bool) {
	homeRequest := c.homeRequest(spare.seed, c.epochAt(now()), nil, nil)
	return c.redeem(spare, "trace", func(int) []byte { return homeRequest }).OK
}

// spare returns an identity that has a voucher and no home, or nil.
func (w *world) spare(c *client, prefix string) *identity {
	id := c.newIdentity(prefix)
	if id.voucher, _ = c.vouch(id, c.epochAt(now()), c.effort); id.voucher == nil {
		return nil
	}
	w.spares.Store(id, true)
	return id
}

// silent reports whether four dials of each of these relays get no answer at all.
func (c *client) silent(id *identity, regs []string) bool {
	var dials sync.WaitGroup
	var answered atomic.Bool
	for _, name := range slices.Repeat(regs, 4) {
		to := c.opens(c.reg(name), id)
		if to == nil {
			continue
		}
		dials.Go(func() {
			if c.answers(to) {
				answered.Store(true)
			}
		})
	}
	dials.Wait()
	return !answered.Load()
}
