package connect_test

import (
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
)

// The gateways are 1.5 s from the replicas. Without the council a Lookup asks those twice,
// and each round that is too short for them takes up to 3 s of P1's 30.
func TestBugALookupThroughFarGatewaysWastesRounds(t *testing.T) {
	t.Parallel()
	const far = 1500 * time.Millisecond
	// wasted returns how many rounds one Lookup wastes.
	wasted := func(t *testing.T, prepare func(*world)) (rounds int) {
		w := newWorld(t)
		d := w.knowingTheTime(0)
		w.with(func() { w.farReplicas = far; prepare(w) })
		if l := w.lookup(w.open(d, 0)); len(l.Relays) != 1 {
			t.Fatalf("it found %d relays: %v", len(l.Relays), l.Err)
		}
		w.with(func() { rounds = w.wastedRounds })
		return rounds
	}
	t.Run("and as far from the client", func(t *testing.T) {
		t.Parallel()
		if n := wasted(t, func(w *world) { w.roundTrip = far }); n > 0 {
			t.Errorf("%d rounds were wasted", n)
		}
	})
	t.Run("and the council is silent", func(t *testing.T) {
		t.Parallel()
		n := wasted(t, func(w *world) {
			w.silenceCouncil()
			heard := sync.OnceFunc(func() { w.wastedRounds = 0 }) // The first pass cannot know better.
			w.replica = func(reply message.Reply) message.Reply { heard(); return reply }
		})
		if n > 1 { // A copy of the first pass's last request may come late.
			t.Errorf("%d rounds were wasted in the second pass", n)
		}
	})
}
