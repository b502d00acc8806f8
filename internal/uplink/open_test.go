package uplink

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
)

func TestAnOpeningThatIsGivenUpLeavesNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		u, _ := RelayEnd(near, carrier.Shape{})
		defer u.Close()
		for range 100 { // Nothing is read, so yamux's queue fills.
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			go func() {
				defer cancel()
				if stream, err := u.OpenForward(ctx, ClientGroups{}); err == nil {
					stream.(interface{ Reset() error }).Reset()
				}
			}()
			time.Sleep(2 * time.Millisecond)
		}
		go io.Copy(io.Discard, far)
		synctest.Wait()
		if n := u.mux.NumStreams(); n > 0 {
			t.Errorf("%d streams are left", n)
		}
	})
}
