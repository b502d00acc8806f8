package liveness_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/liveness"
)

// Every relay of a slow portal is asked about, and most of them still bring clients.
func TestAnOverloadedPortalChecksLessAndVouchesForTheBlockedFirst(t *testing.T) {
	const lasts = 30 * s
	b := newBench(t, 1000, sibling)
	blocked, inUse, began := b.relays[:100], b.relays[100:], b.now
	for at := 100 * ms; at < lasts; at += 3 * s {
		for _, r := range inUse {
			b.at(began+at, func() { b.step(liveness.Brought{Relay: r.key}) })
		}
	}
	b.crowded, b.dials = true, 0
	if b.wait(lasts, b.relays...); b.dials > 400*int(lasts/s) {
		t.Errorf("%d handshakes in %v", b.dials, lasts)
	}
	for within, relays := range map[time.Duration][]*host{4 * s: blocked, lasts: inUse} { // Those may be blocked for some of their users.
		for _, r := range relays {
			if !r.provesBlock(began, began+within) {
				t.Fatalf("some users have no evidence from the first %v", within)
			}
		}
	}
	b.noneLost()
}

func TestARelayThatDiesWhileItWaitsItsTurnIsFound(t *testing.T) {
	b := newBench(t, 40, sibling)
	r := b.relays[0]
	b.crowded = true
	b.wait(s, r)
	b.step(liveness.Brought{Relay: r.key})
	b.wait(s, r)
	r.dies = b.now
	b.loses(r, liveness.Gone, s, 8*s)
}

// After a restart that is every relay, and each is waiting for the portal's processors.
func TestRelaysThatHaveYetToRegisterAreNotDialled(t *testing.T) {
	b := newBench(t, 500, sibling)
	for _, r := range b.relays {
		b.step(liveness.Registration{Relay: r.key, Entry: liveness.Withheld})
	}
	b.dials = 0
	if b.wait(10 * s); b.dials > len(b.relays)/5 {
		t.Errorf("%d handshakes", b.dials)
	}
}
