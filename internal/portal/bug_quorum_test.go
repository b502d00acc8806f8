package portal_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

// Two members of four are too few to grant a seat, and the other two are too few to find the portal silent.
func TestBugAPortalBelowTheThresholdIsNotCountedSilent(t *testing.T) {
	for name, lost := range map[string]int{"control, it reaches three": 1, "it reaches two": 2} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				portal := w.portals[0]
				w.enrol(w.newRelay(1))
				stalled := func() (is bool) {
					w.council.locked(func() { is = w.council.stalled[portal.key] })
					return is
				}
				isLost := func(ip netip.Addr) bool {
					return slices.ContainsFunc(w.members[:lost], func(m *process) bool { return m.ip == ip })
				}
				w.setCut(func(from, to netip.Addr) bool {
					return from == portal.ip && isLost(to) || isLost(from) && to == portal.ip
				})
				if time.Sleep(20 * time.Second); stalled() != (lost == 2) {
					w.Errorf("it says that it has stalled: %v", stalled())
				}
				w.setCut(nil)
				w.await("its recovery", 20*time.Second, func() bool { return !stalled() })
				w.nobodyGone()
			})
		})
	}
}
