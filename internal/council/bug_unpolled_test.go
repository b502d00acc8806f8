package council

import (
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/server/directory"
)

func TestBugAMemberThatNoPortalReachesSaysOK(t *testing.T) {
	t.Parallel()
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
}

// Otherwise a gateway would take a stalled council for a closed port.
func TestAMemberWithNothingNewStillMakesDeposits(t *testing.T) {
	t.Parallel()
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
}
