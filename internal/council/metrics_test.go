package council

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAMemberWithoutTheCouncilsStateRaisesNoAlarmAboutIt(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		unknown := func() int {
			page := httptest.NewRecorder()
			w.members[0].metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
			return strings.Count(page.Body.String(), "council_reserve_share NaN\n") + strings.Count(page.Body.String(), "council_directories_ahead NaN\n")
		}
		w.start(w.members[0])
		if time.Sleep(10 * time.Second); unknown() != 2 {
			t.Error("it reports the reserve or the directories of an empty state")
		}
		w.start(w.members[1:4]...)
		w.await("it reports both", func() bool { return unknown() == 0 })
	})
}
