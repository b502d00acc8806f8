package portal_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/uplink"
)

func TestAPortalThatIsCutOffIsUnhealthy(t *testing.T) {
	for name, test := range map[string]struct {
		lost func(*world) []*process
		says string // empty if it is well
	}{
		"from the nodes":           {func(w *world) []*process { return w.nodes[:] }, "nodes: "},
		"from all nodes but one":   {func(w *world) []*process { return w.nodes[1:] }, "nodes: "},
		"from the council":         {func(w *world) []*process { return w.members[:2] }, "council: "},
		"control, from some nodes": {func(w *world) []*process { return w.nodes[:3] }, ""},
		"control, from one member": {func(w *world) []*process { return w.members[:1] }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, 1, func(w *world) {
				portal := w.portals[0]
				portal.crash()
				portal.Metrics = metrics.New()
				portal.start()
				health := func() string {
					page := httptest.NewRecorder()
					portal.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
					return strings.TrimSpace(page.Body.String())
				}
				time.Sleep(3 * time.Second)
				w.serve(w.newRelay(1), 7)
				isLost := func(ip netip.Addr) bool {
					return slices.ContainsFunc(test.lost(w), func(p *process) bool { return p.ip == ip })
				}
				w.setCut(func(from, to netip.Addr) bool {
					return from == portal.ip && isLost(to) || isLost(from) && to == portal.ip
				})
				if time.Sleep(30 * time.Second); health() != "ok" {
					w.Errorf("at a fault that may yet pass: %s", health())
				}
				if time.Sleep(time.Minute); !strings.Contains(health(), test.says) || (health() == "ok") != (test.says == "") {
					w.Errorf("it says %q", health())
				}
				w.setCut(nil)
				w.await("its recovery", 30*time.Second, func() bool { return health() == "ok" })
			})
		})
	}
}

// Between its renewals, an older relay writes only to the replicas that lack its record.
func TestAPortalStaysHealthyWithOneDeadNode(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		portal := w.portals[0]
		portal.crash()
		portal.Metrics = metrics.New()
		portal.start()
		time.Sleep(time.Until(w.roster.Params.Start(1)))
		r := w.serve(w.newRelay(1), 7)
		r.stop(nil)
		_, writes := r.now()
		repair := uplink.Write{Registration: writes[len(writes)-1].Registration} // a withdrawal, which needs no seat
		reg, err := record.ParseRegistration(repair.Registration)
		if err != nil {
			w.Fatal(err)
		}
		w.nodes[0].crash()
		repair.Batch.Epoch = reg.Grant.Epoch
		repair.Batch.Seal(w.council.ID(), &message.Store{Registration: repair.Registration}, w.council.table(0).Directory().Nodes[:1])
		for range 5 {
			u, err := uplink.RelayEnd(w.attachBare(r), uplink.Shape(r.Signer))
			if err != nil || u.Call(w.Context(), uplink.Register, &repair, new(message.Delivered)) != nil {
				w.Fatal("the write was not passed on", err)
			}
			u.Close()
			time.Sleep(15 * time.Second)
		}
		page := httptest.NewRecorder()
		if portal.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil)); page.Body.String() != "ok\n" {
			w.Errorf("it says %q", page.Body)
		}
	})
}

// This is here for the sake of the world's wires and its clock.
func TestAGatewayThatIsCutOffIsUnhealthy(t *testing.T) {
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

// Bug 4372. It has no sibling to send the relay to.
func TestAPortalThatMissesAWholeShardIsUnhealthy(t *testing.T) {
	inWorldWith(t, 1, 100*time.Second, func(w *world) {
		portal := w.portals[0]
		portal.crash()
		portal.Metrics = metrics.New()
		portal.start()
		health := func() string {
			page := httptest.NewRecorder()
			portal.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
			return page.Body.String()
		}
		time.Sleep(3 * time.Second)
		var once sync.Once
		w.losesItsShards(func(_ *testRelay, lost []*process) {
			once.Do(func() {
				w.cutOff(lost, portal)
				w.await("the alarm", lease+95*time.Second, func() bool { return strings.Contains(health(), "no node of one shard") })
				w.setCut(nil)
				w.await("its recovery", 30*time.Second, func() bool { return !strings.Contains(health(), "nodes: ") })
			})
		})
	})
}

// Bug 4372. The nodes that it misses are a quarter of all.
func TestAGatewayThatMissesAWholeShardIsUnhealthy(t *testing.T) {
	for reached := range 2 {
		t.Run(fmt.Sprint("it reaches ", reached), func(t *testing.T) {
			inWorldWith(t, 1, 5*time.Minute, func(w *world) {
				const addr = "9.0.0.1:443"
				table := w.council.Table(grown, 4*record.Replicas)
				w.council.locked(func() { w.council.tables[grown] = table })
				time.Sleep(time.Until(w.roster.Params.Start(grown).Add(-time.Minute)))
				w.startMoreNodes(4 * record.Replicas)
				cfg := gateway.Config{Dir: w.TempDir(), Seed: recordtest.Seed("gateway %d", 0), Network: w.network(), Host: w.host(ipOf(addr)), Metrics: metrics.New(), Listen: addr, Plain: true}
				g := w.process(ipOf(addr), func(ctx context.Context) error { return gateway.Run(ctx, cfg) })
				g.start()
				alarm := func() bool {
					page := httptest.NewRecorder()
					cfg.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
					return strings.Contains(page.Body.String(), "nodes: ")
				}
				time.Sleep(time.Minute)
				shard, _ := table.Proof(2)
				lost := func(a, b netip.Addr) bool {
					return a == g.ip && slices.ContainsFunc(shard.Replicas[reached:], func(p record.Peer) bool { return ipOf(p.Addr) == b })
				}
				w.setCut(func(from, to netip.Addr) bool { return lost(from, to) || lost(to, from) })
				raised := false
				for began := time.Now(); !raised && time.Since(began) < 140*time.Second; time.Sleep(time.Second) {
					if raised = alarm(); raised && time.Since(began) < time.Minute {
						w.Error("it tells of a fault that may yet pass")
					}
				}
				if raised != (reached == 0) {
					w.Errorf("its alarm is %v", raised)
				}
				w.setCut(nil)
				w.await("its recovery", 30*time.Second, func() bool { return !alarm() })
			})
		})
	}
}
