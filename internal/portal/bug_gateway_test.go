package portal_test

import (
	"context"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

// This is here for the sake of the world's wires and its clock.
func TestBugAGatewayThatIsCutOffSaysOK(t *testing.T) {
	for name, test := range map[string]struct {
		nodes, members int    // that it does not reach
		says           string // empty if it is well
	}{
		"from the nodes":                         {7, 0, "nodes: "},
		"from most nodes":                        {4, 0, "nodes: "},
		"from two members":                       {0, 2, "council: "},
		"control, from three nodes and a member": {3, 1, ""},
	} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, 1, func(w *world) {
				const addr = "9.0.0.1:443"
				ip := ipOf(addr)
				cfg := gateway.Config{Dir: w.TempDir(), Seed: recordtest.Seed("gateway %d", 0), Network: w.network(), Host: w.host(ip), Metrics: metrics.New(), Listen: addr, Plain: true}
				w.process(ip, func(ctx context.Context) error { return gateway.Run(ctx, cfg) }).start()
				alarm := func() bool {
					page := httptest.NewRecorder()
					cfg.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
					return strings.Contains(page.Body.String(), test.says) && strings.Contains(page.Body.String(), "The outage may be theirs")
				}
				time.Sleep(25 * time.Second)
				isLost := func(ip netip.Addr) bool {
					return slices.ContainsFunc(slices.Concat(w.nodes[:test.nodes], w.members[:test.members]), func(p *process) bool { return p.ip == ip })
				}
				w.setCut(func(from, to netip.Addr) bool { return from == ip && isLost(to) || isLost(from) && to == ip })
				if time.Sleep(45 * time.Second); alarm() {
					w.Error("it tells of a fault that may yet pass")
				}
				if time.Sleep(50 * time.Second); alarm() != (test.says != "") {
					w.Errorf("its alarm is %v", alarm())
				}
				w.setCut(nil)
				w.await("its recovery", 30*time.Second, func() bool { return !alarm() })
			})
		})
	}
}
