package relay

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// A relay that answers its portal, but not a client within about three seconds, is called blocked, and the client pays.
func TestBugARelayOnItsReserveSeemsBlocked(t *testing.T) {
	const patience = 3 * time.Second
	arrive := func(t *testing.T, used int64) {
		synctest.Test(t, func(t *testing.T) {
			now := time.Date(2030, time.January, 6, 0, 0, 0, 0, time.UTC)
			m := newMeter(Caps{MonthlyBytes: leastPaced}, new(store), func() time.Time { return now }, nil)
			m.monthBytes.Store(used)
			for user := range m.caps.users() / 4 { // A quarter of its users dial, once each.
				dialled := time.Now()
				m.account(ownerOf(fmt.Sprintf("10.%d.0.1:1", user)))(t.Context(), handshakeBytes*3/4)
				if took := time.Since(dialled); took > patience {
					t.Fatalf("user %d waited %v for a handshake", user, took)
				}
			}
		})
	}
	t.Run("control, early in the cap", func(t *testing.T) { arrive(t, 1e9) })
	t.Run("on the reserve", func(t *testing.T) { arrive(t, 12e9) })
}
