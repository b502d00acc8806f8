package council

import (
	"net/http/httptest"
	"strings"
	"testing"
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
