package council

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// The machine that founded the network had a fast clock. Nobody can connect before the time that it wrote down.
func TestBugANetworkThatHasYetToBeginSaysOK(t *testing.T) {
	t.Parallel()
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
}
