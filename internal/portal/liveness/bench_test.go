package liveness_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/fact"
)

// A company is what a portal has by way of siblings.
type company string

const (
	lone        company = "none"
	siblingDown company = "down"
	standby     company = "standby" // it reaches every relay that lives, and has none of its own
	sibling     company = "sound"
)

// A bench is a sim with even links, which a test drives step by step.
type bench struct {
	*testing.T
	*sim
}

// newBench returns a portal whose relays have been attached for 10 s.
func newBench(t *testing.T, relays int, with company) *bench {
	b := &bench{t, newSim(1, "")}
	b.events, b.relays, b.end = nil, nil, never/2
	for _, m := range b.council {
		m.rtt = 40 * ms
	}
	for i := range relays {
		r := *b.council[0]
		r.key, r.facts = keyOf(i), []fact.Claim{}
		b.relays = append(b.relays, &r)
		b.at(0, func() { b.attach(&r) })
		b.list(i)
	}
	b.sibling = map[company]func(*host) liveness.Outcome{
		siblingDown: func(*host) liveness.Outcome { return liveness.Unsure },
		sibling:     b.soundSibling,
		standby: func(r *host) liveness.Outcome {
			if b.soundSibling(r) == liveness.Failed {
				return liveness.Unchecked
			}
			return liveness.Passed
		},
	}[with]
	b.at(0, b.tick)
	b.wait(10 * s)
	return b
}

// wait lets time pass, while clients ask about some relays every second.
func (b *bench) wait(d time.Duration, asked ...*host) {
	end := b.now + d
	for at := b.now; at < end; at += s {
		for _, r := range asked {
			b.at(at, func() { b.complain(r) })
		}
	}
	b.runUntil(end)
	b.now = end
}

// sever drops all packets between the portal and some hosts, for a while from now.
func (b *bench) sever(lasts time.Duration, hosts ...*host) {
	for _, h := range hosts {
		from, other := b.now, h.cut
		h.cut = func(at time.Duration, towards bool) bool { return other(at, towards) || at >= from && at < from+lasts }
	}
}

// cutOff is sever for relays that attach again soon afterwards.
func (b *bench) cutOff(lasts time.Duration, relays ...*host) {
	b.sever(lasts, relays...)
	for _, r := range relays {
		b.at(b.now+lasts, func() { r.refuses = false })
		b.at(b.now+lasts+b.between(0, 4*s), func() { b.attach(r) })
	}
}

// stop ends a relay's process, on a machine that stays up.
func (b *bench) stop(r *host) {
	r.dies, r.refuses = b.now, true
	b.leave(r)()
}

func (b *bench) noneLost() {
	b.Helper()
	if i := slices.IndexFunc(b.relays, func(r *host) bool { return r.gone != never }); i >= 0 {
		b.Fatalf("relay %d was found %v at %v", i, b.relays[i].verdict, b.relays[i].gone)
	}
}

// loses asks about r, and fails unless it gets a verdict between two times from now, and its users no evidence of a block meanwhile.
func (b *bench) loses(r *host, verdict liveness.State, soonest, latest time.Duration) {
	b.Helper()
	began := b.now
	if b.wait(latest, r); r.verdict != verdict || r.gone < began+soonest {
		b.Fatalf("it was found %v after %v; want %v after %v to %v", r.verdict, r.gone-began, verdict, soonest, latest)
	}
	b.noEvidence(r, began)
}

// noEvidence fails if any fact says that r has served since some time.
func (b *bench) noEvidence(r *host, since time.Duration) {
	b.Helper()
	if i := slices.IndexFunc(r.facts, func(k fact.Claim) bool { return k.Heard.After(zero.Add(since)) }); i >= 0 {
		b.Fatalf("it is said to have served at %v, so its users would pay", r.facts[i].Heard.Sub(zero))
	}
}

// provesBlock reports whether some fact would let a client pay, whose attempts failed from one time to another.
func (r *host) provesBlock(first, last time.Duration) bool {
	return slices.ContainsFunc(r.facts, func(k fact.Claim) bool {
		return k.State == fact.Serving && min(k.Heard.Sub(zero), last)-max(k.Since.Sub(zero), first) > k.Gap
	})
}
