package testbed_test

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
)

// A volunteer's link names only the first of three portals, which is far from them.
func TestANewRelayTakesTheNearestPortalAndNobodyNotices(t *testing.T) {
	t.Parallel()
	var volunteer *testbed.Server
	var mu sync.Mutex
	var attachedTo netip.Addr
	plan := testbed.Plan{Portals: 3, Relay: func(_ int, cfg *relay.Config) {
		if volunteer == nil { // Only that one starts again.
			return
		}
		cfg.Enroller, cfg.Link.Enrollers = "", cfg.Link.Enrollers[:1]
		cfg.Hooks.Portal = func(conn net.Conn) net.Conn {
			return heardConn{conn, func() {
				mu.Lock()
				defer mu.Unlock()
				attachedTo = netip.MustParseAddrPort(conn.RemoteAddr().String()).Addr()
			}}
		}
	}}
	testbed.Run(t, plan, func(w *testbed.World) {
		p := w.People[0]
		volunteer = w.Relays.But(p.Relay())[0]
		w.Between(volunteer, w.Portals[0], memnet.Fault{Delay: 70 * time.Millisecond})
		w.Between(volunteer, w.Portals[1], memnet.Fault{Delay: 30 * time.Millisecond})
		expectAt := func(when string, portal *testbed.Server) {
			mu.Lock()
			defer mu.Unlock()
			if attachedTo != portal.Addr.Addr() {
				w.T.Errorf("%s it is at %v, and not %v", when, attachedTo, portal)
			}
		}
		volunteer.Kill()
		volunteer.LoseDisk()
		volunteer.Start()
		time.Sleep(time.Minute)
		expectAt("after a minute", w.Portals[2])
		w.Between(volunteer, w.Portals[2], memnet.Fault{Drop: true})
		time.Sleep(time.Minute)
		expectAt("without its nearest", w.Portals[1])
		if w.Expect(testbed.Cost{}); p.Broken() > 0 {
			w.T.Errorf("the person lost %d connections", p.Broken())
		}
	})
}

type heardConn struct {
	net.Conn
	heard func()
}

func (c heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.heard()
	}
	return n, err
}
