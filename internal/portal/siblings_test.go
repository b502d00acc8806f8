package portal_test

import (
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/host/metrics"
)

// enrolAtSibling gives the second portal some relays of its own.
func (w *world) enrolAtSibling(n int) (relays []*testRelay) {
	for i := range n {
		r := w.newRelay(100 + i)
		r.Link.Enrollers = []string{enrollerOf(1)}
		relays = append(relays, w.enrol(r)...)
	}
	return relays
}

func ipsOf(relays []*testRelay) (ips []netip.Addr) {
	for _, r := range relays {
		ips = append(ips, r.ip)
	}
	return ips
}

// A relay loses its path to its portal. It fails over to the sibling, which has lost the council.
func TestARelayThatServesAtASiblingIsKept(t *testing.T) {
	inWorld(t, func(w *world) {
		relays, began := w.enrolMany(5), time.Now()
		r := relays[0]
		apart := func(from, to netip.Addr) bool {
			member := slices.ContainsFunc(w.members[:], func(m *process) bool { return m.ip == to })
			return from == w.portals[0].ip && to == r.ip || from == w.portals[1].ip && member
		}
		w.setCut(func(from, to netip.Addr) bool { return apart(from, to) || apart(to, from) })
		w.complainOf(r, 70*time.Second)
		w.noneReplaced(began, relays)
		r.crash()
		w.await("its death to be reported", 15*time.Second, func() bool { return w.council.state(r.key).gone })
	})
}

func TestAPortalWhoseRelaysHaveAllDiedReportsThem(t *testing.T) {
	inWorld(t, func(w *world) {
		relays := w.enrolMany(4)
		w.enrolAtSibling(2)
		w.isolate(ipsOf(relays)...)
		if w.complainOf(relays[0], 40*time.Second); !w.council.state(relays[0].key).gone {
			w.Error("it has not been reported")
		}
	})
}

// Both portals lose their paths to the relays, or to all but one of the sibling's.
func TestASiblingInTheSameOutageVouchesForNothing(t *testing.T) {
	for name, kept := range map[string]int{"all": 0, "all but one": 1} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				relays, others := w.enrolMany(4), w.enrolAtSibling(11)
				w.isolate(ipsOf(slices.Concat(relays, others[kept:]))...)
				w.complainOf(relays[0], 50*time.Second)
				if slices.ContainsFunc(relays, func(r *testRelay) bool { return w.council.state(r.key).gone }) {
					w.Error("a relay was reported gone")
				}
			})
		})
	}
}

// A firewall drops new connections to the portal, which can still dial its relay.
func TestAPortalThatNoRelayReachesIsUnhealthy(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		portal := w.portals[0]
		health := func() string {
			page := httptest.NewRecorder()
			portal.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
			return strings.TrimSpace(page.Body.String())
		}
		w.serve(w.newRelay(1), 7)
		w.flooded.Store(portal.ip, true)
		portal.crash()
		portal.Metrics = metrics.New()
		portal.start()
		if time.Sleep(30 * time.Second); health() != "ok" {
			w.Errorf("at a fault that may yet pass: %s", health())
		}
		if time.Sleep(time.Minute); !strings.Contains(health(), "relays: ") {
			w.Errorf("it says %q", health())
		}
		w.flooded.Delete(portal.ip)
		w.await("its recovery", time.Minute, func() bool { return health() == "ok" })
	})
}

// A firewall has always dropped new connections to the portal, so its first relay cannot enrol.
func TestAPortalWithNoRelaysIsUnhealthyIfNoneCanReachIt(t *testing.T) {
	for name, c := range map[string]struct {
		portals        int
		shut, loopback bool
	}{
		"control, alone": {1, false, false}, "control, with a sibling": {2, false, false},
		"alone": {1, true, false}, "the firewall lets its own machine in": {2, true, true},
		"alone, and the firewall lets its own machine in": {1, true, true},
	} {
		t.Run(name, func(t *testing.T) { judgesItsOwnIngress(t, c.portals, c.shut, c.loopback) })
	}
}

func judgesItsOwnIngress(t *testing.T, portals int, shut, loopback bool) {
	inWorldOf(t, portals, func(w *world) {
		portal := w.portals[0]
		if loopback {
			w.firewalled.Store(portal.Ingress, true)
		} else if shut {
			w.flooded.Store(portal.ip, true)
		}
		portal.crash()
		portal.Metrics = metrics.New()
		portal.start()
		if portals == 1 && !shut { // Only a relay can show a lone portal that it is open.
			w.enrolMany(1)
		}
		time.Sleep(70 * time.Second)
		page := httptest.NewRecorder()
		portal.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
		if said := strings.TrimSpace(page.Body.String()); (said == "ok") == shut {
			w.Errorf("it says %q", said)
		}
	})
}

// Both portals lose their paths to all relays. Those to the sibling's own come back 12 s before the rest.
// After the longer outage some of them attach to the first portal, which then has controls again.
func TestASharedOutageThatEndsUnevenlyReplacesNoRelay(t *testing.T) {
	for name, c := range map[string]struct {
		shared time.Duration
		heals  bool
	}{"short": {15 * time.Second, true}, "long": {40 * time.Second, true}, "the rest have died": {15 * time.Second, false}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				relays, others := w.enrolMany(4), w.enrolAtSibling(5)
				w.isolate(ipsOf(slices.Concat(relays, others))...)
				w.complainOf(relays[0], c.shared)
				w.isolate(ipsOf(relays)...)
				if w.complainOf(relays[0], 12*time.Second); c.heals {
					w.setCut(nil)
				}
				if w.complainOf(relays[0], 15*time.Second); c.heals {
					w.nobodyGone()
				} else if !w.council.state(relays[0].key).gone {
					w.Error("it has not been reported")
				}
			})
		})
	}
}
