package liveness_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/timing"
)

// A relay of revision 3 may take 14 s to notice that its router has forgotten it.
func TestOnlyAPromptRelayBehindNATIsJudgedPromptly(t *testing.T) {
	for prompt, wait := range map[bool]time.Duration{true: timing.CloseFailover, false: 20 * s} {
		b := newBench(t, 20, sibling)
		r := b.relays[0]
		b.step(liveness.Listed{Relay: r.key, Here: true, Seated: true, BehindNAT: true, WidePrefix: r.prefix(0)})
		b.step(liveness.Attached{Relay: r.key, Prompt: prompt})
		b.wait(5 * s)
		r.dies = b.now
		b.loses(r, liveness.Gone, wait, wait+500*ms)
	}
}

// Bug 4763: until then it may be drawn as a successor.
func TestADeadRelayBehindNATSoonLeavesTheReserve(t *testing.T) {
	b := newBench(t, 20, sibling)
	r := b.relays[0]
	b.step(liveness.Listed{Relay: r.key, Here: true, BehindNAT: true, WidePrefix: r.prefix(0)})
	r.dies = b.now
	b.loses(r, liveness.Gone, 0, timing.Settle+s)
}
