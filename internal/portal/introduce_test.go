package portal_test

import (
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"
)

// The second portal advertises a port that leads to the enroller of the first, which takes no key.
func TestAForwarderDoesNotPassForASibling(t *testing.T) {
	inWorld(t, func(w *world) {
		first, second := w.portals[0], w.portals[1]
		first.crash()
		second.crash()
		second.AdvertiseEnroller = netip.AddrPortFrom(second.ip, 7300)
		ln := w.listen(second.ip, second.AdvertiseEnroller.String())
		defer ln.Close()
		var callers sync.Map
		pipe := func(to, from net.Conn) {
			io.Copy(to, from)
			to.Close()
		}
		go func() {
			for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
				callers.Store(ipOf(conn.RemoteAddr().String()), true)
				if onward, err := second.Host.Dial(w.Context(), enrollerOf(0)); err == nil {
					go pipe(conn, onward)
					go pipe(onward, conn)
				}
			}
		}()
		first.Dir, first.Siblings, second.Siblings = w.TempDir(), nil, nil
		first.start()
		second.start()
		w.await("the portal's dial", time.Minute, func() bool { _, called := callers.Load(first.ip); return called })
		r := w.enrol(w.newRelay(1))[0]
		time.Sleep(30 * time.Second)
		if _, called := callers.Load(r.ip); called {
			w.Error("the forwarder has learnt the relay's address")
		}
	})
}
