package council

import (
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAMemberThatNoPortalReachesIsUnhealthy(t *testing.T) {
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

// "hopscotchd show" prints a portal's fingerprint, and "amend --remove" takes it. Neither knows its key.
func TestHealthNamesAnUnheardPortalAsOperatorsKnowIt(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		roster := w.network.Roster()
		m := &member{Config: Config{Network: w.network, Dir: t.TempDir()}}
		m.portal(roster.Portals[0].Key).shown.Store(&showing{era: roster.Era})
		err := m.hearsWitnesses(false, false)
		if err == nil {
			t.Fatal("it waits for no portal")
		}
		for i := range roster.Portals {
			fingerprint := founding.Descriptor{Portal: &roster.Portals[i]}.Fingerprint()
			if unheard := i > 0; strings.Contains(err.Error(), fingerprint) != unheard {
				t.Errorf("portal %d is %s, and the member says: %v", i, fingerprint, err)
			}
		}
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
