package testbed_test

import (
	"context"
	"testing"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/tunnel"
)

func TestAClientsConnectionsSayWhenItHasLeftTheirPortal(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		hasMoved := map[string]func() bool{}
		for _, network := range []string{"tcp", "udp"} {
			conn, err := p.Client.DialContext(context.Background(), network, "192.0.2.80:7")
			if err != nil {
				w.T.Fatal(err)
			}
			defer conn.Close()
			hasMoved[network] = func() bool {
				select {
				case <-tunnel.Moved(tunnel.Guard(conn)):
					return true
				default:
					return false
				}
			}
		}
		if hasMoved["tcp"]() || hasMoved["udp"]() {
			w.T.Error("a connection says so too soon")
		}
		w.FirstPortal(p.Relay()).PowerOff()
		w.Await("both say so", failoverWithin, func() bool { return hasMoved["tcp"]() && hasMoved["udp"]() })
	})
}
