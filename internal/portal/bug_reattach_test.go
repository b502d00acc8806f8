package portal_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"
)

// A relay's uplink breaks, and it attaches again at once. The council answers polls, but is too slow to record that.
func TestBugAShortLeaseLapsesWhileAnAttachmentIsUnrecorded(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		var conns sync.Map
		r := w.newRelay(1)
		dial := r.Host.DialFunc
		r.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
			c, err := dial(ctx, addr)
			if err == nil {
				conns.Store(c, nil)
			}
			return c, err
		}
		w.serve(r, 7)
		w.council.locked(func() { w.council.undeciding = true })
		for range 4 { // in different parts of a lease and an epoch
			time.Sleep(2500 * time.Millisecond)
			for c := range conns.Range {
				c.(net.Conn).Close()
			}
			w.staysListed(7, 15*time.Second)
		}
		w.nobodyGone()
	})
}
