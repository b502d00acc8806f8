package recovery

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestHealthNamesAGatewayWhoseURLIsAnAddress(t *testing.T) {
	roster := recordtest.Roster(1, time.Now())
	roster.Gateways = []record.Gateway{{URL: "https://192.0.2.1/"}}
	w := NewWitnesses(Config{Network: recordtest.New(roster).Network})
	w.Applied(w.Network.Roster(), 1, true)
	w.progressAt = time.Now().Add(-2 * stuckAfter)
	checks, page := metrics.New(), httptest.NewRecorder()
	checks.Check("council", w.Check)
	checks.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
	if !strings.Contains(page.Body.String(), roster.Gateways[0].URL) {
		t.Error(page.Body)
	}
}
