package connect_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// Without the council, some runs that need different answers look the same to a client. These tests bound the harm: see docs/limits.md.

func wantRefusalForTheTime(t *testing.T, err error) {
	t.Helper()
	if retry, ok := errors.AsType[*discover.RetryError](err); !ok || retry.After <= 0 || retry.Cause != discover.NoTime {
		t.Errorf("got %v, want a hint for lack of the time", err)
	}
}

// The client sees exactly what it would have seen 20 minutes ago, when P1 demanded the relay.
func TestAReplayOfThePastGivesOnlyTheHomesOwnRelayAndEndsWithOneHonestGateway(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const behind = -20 * time.Minute
	for name, diskOf := range map[string]func(*world) *disk{
		"it was paused":    func(w *world) *disk { return w.knowingTheTime(-behind) },
		"it has restarted": (*world).restarted,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t)
				d := diskOf(w)
				var own record.Contact
				w.with(func() {
					w.eclipse(behind, true)
					w.relays[1][0].stop()
					own = w.relays[1][0].Contact
				})
				s := w.open(d, behind)
				if l := w.lookup(s); len(l.Relays) != 1 || l.Relays[0].Contact().Addr != own.Addr {
					t.Errorf("got %+v", l)
				}
				w.with(func() {
					w.setGatewayTimes(func(n int) time.Time { return time.Now().Add(time.Duration(1-n) * behind) })
				})
				l := w.lookup(s)
				if wantRefusalForTheTime(t, l.Err); len(l.Relays) > 0 {
					t.Errorf("with an honest gateway, got %+v", l)
				}
			})
		})
	}
}

// In each, the client sees exactly what it would if the one dissenting clock were right, and all the others were replaying the past.
func TestADisputedTimeCostsOnlyARefusalUntilTheCouncilIsBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knowing := func(w *world) *disk { return w.knowingTheTime(0) }
	for name, c := range map[string]struct {
		disk       func(*world) *disk
		clockError time.Duration
		liars      []int
	}{
		"it has restarted with a wrong date":        {(*world).restarted, 20 * time.Minute, nil},
		"it has restarted, and one gateway lies":    {(*world).restarted, 0, []int{0}},
		"it has restarted, and the other one lies":  {(*world).restarted, 0, []int{1}},
		"it knows the time, and one gateway lies":   {knowing, 0, []int{0}},
		"it knows the time, and the other one lies": {knowing, 0, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t)
				d := c.disk(w)
				twin := &disk{saved: slices.Clone(d.saved)}
				block := func(blocked bool) { w.with(func() { w.blocked[w.relays[1][0].Contact.Addr.String()] = blocked }) }
				block(true)
				w.with(func() {
					w.silenceCouncil()
					w.aDayAhead(c.liars...)
				})
				s := w.open(d, c.clockError)
				l := w.lookup(s)
				if wantRefusalForTheTime(t, l.Err); len(l.Relays) > 0 || len(l.Candidates) != 1 {
					t.Errorf("got %+v", l)
				}

				block(false)
				w.dial(w.open(twin, c.clockError)) // Connecting needs no council.
				block(true)
				w.with(func() { w.member = nil })
				if l := w.lookup(s); l.Err != nil || len(l.Relays) != 1 {
					t.Errorf("with the council back, got %+v", l)
				}
			})
		})
	}
}

func TestAPortalAndAGatewayThatLieKeepNobodyFromConnecting(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		wantRefusalForTheTime(t, w.connectDespiteALyingPortal(t, func() {
			w.setGatewayTimes(func(n int) time.Time { return time.Now().Add(time.Duration(n) * time.Hour) })
		}))
	})
}
