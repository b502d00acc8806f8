package main

// Questions, facts and moves: section 8 of docs/protocol.md. To "offer" a voucher is to sign a move with it.

import (
	"bytes"
	mrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	seated, due, noneWillCome, outage, noSTUN       = 0, 1, 2, 3, 4
	forBlock, forVacancy, forDoubt                  = 0, 1, 4
	serving                                         = 1
	evidenceLife, doubtBound                  int64 = 30_000, 300_000
)

var noRelay = make([]byte, 32)

type move struct {
	Time   int64
	Relay  []byte
	Reason int
}

// A run is a portal's verified word that a relay was serving.
type run struct {
	Relay             []byte
	Since, Heard, Gap int64
}

// provesBlock reports whether dials that failed at these times, in order, are evidence.
func (f *run) provesBlock(failed []int64) bool {
	if f == nil {
		return false
	}
	covered := slices.DeleteFunc(slices.Clone(failed), func(t int64) bool { return t < f.Since || t >= f.Heard || t < now()-evidenceLife })
	return len(covered) > 1 && covered[len(covered)-1]-covered[0] > f.Gap
}

// A standing is what the members say of a home. Its prospect is -1 unless enough of them agree.
type standing struct {
	prospect int
	relay    []byte
	summary  []byte
	run      *run // the newest of that relay's, if any
}

// left reports whether a move from the identity has been spent.
func (s standing) left() bool { return len(s.summary) > 0 && s.summary[0] == 1 }

func toss() bool { return mrand.IntN(2) == 0 }

// A query is held if hold is not zero: for so long at most, while the member's summary is still this one.
type query struct {
	at, need, hold int64
	have, summary  []byte
	serving        bool
}

func (q query) bytes() []byte {
	b := cat(u64(q.at), q.have, boolean(false), u64(q.need), boolean(q.hold != 0))
	if q.hold != 0 {
		b = cat(b, u64(q.hold), q.summary, boolean(q.serving))
	}
	return b
}

func (n *roster) signedQuery(seed []byte, q query) []byte {
	body := cat(keyOf(seed), q.bytes())
	return cat(body, n.sign(seed, "question", body))
}

func (n *roster) question(seed []byte, at int64, have []byte) []byte {
	return n.signedQuery(seed, query{at: at, have: have})
}

// fact reads one, and returns its run if it has any. A forged one is malformed.
func (n *roster) fact(r *reader) (f *run) {
	from := r.at
	relay, state, _ := r.take(32), r.u8(), r.u64()
	if state == serving {
		f = &run{relay, r.u64(), r.u64(), r.u64()}
		r.u64() // "carrying" is only for dials that were answered
	}
	claim, portal := r.b[from:r.at], r.take(32)
	r.bad = !n.verify(portal, "fact", claim, r.take(64)) || !n.portals[string(portal)] || r.bad
	return f
}

// ask puts a question to every member, and records it.
func (c *client) ask(id *identity, at int64, have []byte) (standing, event) {
	q, held := query{at: at, have: have}, id.heldTickets()
	if len(held) >= c.quorum {
		return c.askBy(id, c.underTickets(held, kindQuestion, q.bytes()))
	}
	return c.askBy(id, c.sealForCouncil(postOf(kindQuestion, c.signedQuery(id.seed, q)), toss()))
}

// askBy sends a batch of questions about id's home.
func (c *client) askBy(id *identity, b *sealedBatch) (standing, event) {
	ev := event{Kind: "check", Who: id.name}
	c.send(&ev, b)
	s, tally := standing{prospect: -1, relay: noRelay}, map[string]int{}
	for i := range ev.Answers {
		a := &ev.Answers[i]
		if !a.ok() {
			continue
		}
		r := &reader{b: a.body}
		if r.bool() {
			a.Run = c.fact(r)
		}
		left, unused, prospect, relay := r.bool(), r.bool(), r.u8(), r.take(32)
		if raw := r.blob(4096); len(raw) > 0 {
			a.Regs = c.keep([][]byte{raw})
		}
		if said := string(cat(u8(prospect), relay)); prospect > noSTUN || r.bad {
			a.Status, a.Reason, a.Run = -2, "bad Standing", nil
		} else if tally[said]++; tally[said] > len(c.members)-c.quorum {
			s.prospect, s.relay, s.summary = prospect, relay, cat(boolean(left), boolean(unused), u8(prospect), relay)
		}
	}
	for _, a := range ev.Answers {
		if a.Run != nil && bytes.Equal(a.Run.Relay, s.relay) && (s.run == nil || a.Run.Heard > s.run.Heard) {
			s.run = a.Run
		}
	}
	ev.OK, ev.Note = s.prospect >= 0, []string{"no agreement", "seated", "due", "none will come", "outage", "no STUN"}[s.prospect+1]
	c.rec.add(ev)
	return s, ev
}

// A suspicion is what one client has seen since its relay last worked.
type suspicion struct {
	relay  []byte
	since  int64
	failed []int64
}

// decide dials and asks once more, and returns the move that the evidence calls for, if any.
func (c *client) decide(id *identity, regs []string, x *suspicion) *move {
	dialled := now()
	silent := c.silent(id, regs)
	s, _ := c.ask(id, now(), noRelay)
	if s.prospect != seated || !bytes.Equal(s.relay, x.relay) {
		*x = suspicion{relay: s.relay, since: now()}
	}
	if silent && slices.ContainsFunc(regs, func(d string) bool { return bytes.Equal(c.reg(d).relay, s.relay) }) {
		x.failed = append(x.failed, dialled)
	}
	switch {
	case s.prospect == noneWillCome:
		return &move{now(), noRelay, forVacancy}
	case s.run.provesBlock(x.failed):
		return &move{now(), s.relay, forBlock}
	case now()-x.since > doubtBound:
		return &move{now(), s.relay, forDoubt}
	}
	return nil
}

// offering returns the home request with which from offers spare's voucher.
func (n *roster) offering(spare, from *identity, m move) []byte {
	return n.moveRequest(spare.seed, n.epochAt(now()), spare.voucher, from.seed, &m)
}

// offer sends a move, and reports whether it gave a home.
func (c *client) offer(spare, from *identity, m move) bool {
	return spare != nil && c.sendOffer(c.sealOffer(spare, from, m), spare, from, m).OK
}

func (c *client) sealOffer(spare, from *identity, m move) *sealedBatch {
	if c.armed {
		held, _ := c.arm(spare, from, now())
		if len(held) >= c.quorum {
			return c.underTickets(held, kindShortMove, c.shortMove(from.seed, keyOf(spare.seed), m))
		}
	}
	return c.sealForCouncil(postOf(kindHome, c.offering(spare, from, m)), toss())
}

// sendOffer sends a batch of requests that make these moves.
func (c *client) sendOffer(b *sealedBatch, spare, from *identity, moves ...move) event {
	for _, m := range moves {
		c.rec.add(event{Kind: "offer", Who: spare.name, From: from.name, T0: now(), Move: &m})
	}
	ev := event{Kind: "redeem", Who: spare.name, Note: "offered"}
	c.send(&ev, b)
	return c.takeHome(spare, ev)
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
