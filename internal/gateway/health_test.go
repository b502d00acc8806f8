package gateway_test

import (
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/hopscotch/internal/host/metrics"
)

func TestAGatewayOnTheWrongPortIsUnhealthy(t *testing.T) {
	o := newOverlay(t)
	o.StartCouncil(o.Answer)
	cfg := o.GatewayConfig()
	cfg.Metrics = metrics.New()
	cfg.Host.ListenFunc = func(string) (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }
	o.StartGateway(cfg)
	o.Eventually("it says that nobody has reached it", func() bool {
		page := httptest.NewRecorder()
		cfg.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
		if strings.HasPrefix(page.Body.String(), "ok") {
			t.Fatal("it says ok, though nothing listens at its listed address")
		}
		return strings.Contains(page.Body.String(), "reached")
	})
}
