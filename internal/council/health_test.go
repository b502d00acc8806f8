package council

import (
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestAMemberThatNoPortalReachesIsUnhealthy(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		w.unwatched = true
		w.found(7, 40, nil)
		says := func(words string) bool {
			page := httptest.NewRecorder()
			w.members[0].metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
			return strings.HasPrefix(page.Body.String(), words)
		}
		checkpoints := map[uint16][]byte{}
		w.handBack(checkpoints)
		w.await("it says that it is out of reach", func() bool { return says("council: no portal is polling") })
		w.await("it is well again", func() bool {
			w.handBack(checkpoints)
			return says("ok")
		})
	})
}

// Otherwise a gateway would take a stalled council for a closed port.
func TestAMemberWithNothingNewStillMakesDeposits(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		w.found(7, 40, nil)
		for _, m := range w.members[1:] {
			m.stop()
		}
		stalled, again := time.Now(), new(atomic.Bool)
		w.vault.Store(new(func(*message.RawRequest) message.Reply {
			if time.Since(stalled) > directory.DepositAtLeast/2 {
				again.Store(true)
			}
			return message.Decline(message.Refused, "")
		}))
		w.await("a deposit", again.Load)
	})
}

// The machine that founded the network had a fast clock. Nobody can connect before the time that it wrote down.
func TestANetworkThatHasYetToBeginIsUnhealthy(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		p := testParams()
		p.Genesis = p.Genesis.Add(8 * time.Hour)
		w := newWorld(t, 4, p)
		w.found(7, 40, nil)
		w.await("it says when the network begins", func() bool {
			page := httptest.NewRecorder()
			w.members[0].metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
			if strings.HasPrefix(page.Body.String(), "ok") {
				t.Fatal("it says ok")
			}
			return strings.Contains(page.Body.String(), "begins at "+p.Genesis.UTC().Format(time.RFC3339))
		})
	})
}

func (m *testMember) health() string {
	page := httptest.NewRecorder()
	m.metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
	return page.Body.String()
}

// "hopscotchd show" prints a portal's fingerprint, and "amend --remove" takes it. Neither knows its key.
func TestHealthNamesAnUnheardPortalAsOperatorsKnowIt(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorldOf(t, 1, 2, testParams(), absentGateway)
		w.unwatched = true
		w.found(7, 40, nil)
		m, portals := w.members[0], w.network.Roster().Portals
		named := func(i int) bool {
			return strings.Contains(m.health(), founding.Descriptor{Portal: &portals[i]}.Fingerprint())
		}
		w.await("it names only those that it has not heard", func() bool {
			w.pollAs(0, map[uint16][]byte{}, m)
			return !named(0) && named(1) && strings.Contains(m.health(), absentGateway.URL)
		})
	})
}

func TestHealthSaysWhatIsNotSaved(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		p := testParams()
		p.Genesis = p.Genesis.Add(-p.Epoch) // so the founding state lacks the furthest directory
		w := newWorld(t, 1, p)
		w.drafts.Store(new(placement.Drafts))
		w.takeNoDeposits()
		w.found(7, 40, nil)
		says := func(words string) func() bool {
			return func() bool { return strings.Contains(w.members[0].health(), words) }
		}
		w.await("it says that checkpoints are not saved", says("until 2 portals or gateways save its checkpoints"))
		w.vault.Store(nil)
		time.Sleep(10 * time.Minute)
		w.await("it says that drafts are not saved", says("no gateway saves the council's drafts"))
	})
}
