package discover

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
)

// The line is down for a minute. Then TCP connects, and the gateways have 3 s in which to finish a handshake.
func TestBugAClientWhoseLineComesBackDialsEveryGateway(t *testing.T) {
	for late := range 15 {
		synctest.Test(t, func(t *testing.T) {
			var listed []record.Gateway
			for i := range 16 {
				listed = append(listed, record.Gateway{URL: fmt.Sprintf("https://g%d.example/", i)})
			}
			back := time.Now().Add(time.Minute + time.Duration(late)*time.Second)
			ctx, cancel := context.WithDeadline(t.Context(), back.Add(3*time.Second))
			defer cancel()
			var reached atomic.Int32
			g := NewGateways(line.NewMeter(func(ctx context.Context, _ string) (net.Conn, error) {
				if !host.Sleep(ctx, time.Until(back)) {
					return nil, ctx.Err()
				}
				reached.Add(1)
				conn, far := net.Pipe()
				go io.Copy(io.Discard, far)
				return conn, nil
			}), nil, func() []record.Gateway { return listed })
			defer g.Close()
			for host.Sleep(ctx, time.Second) {
				g.connect(ctx)
			}
			// Dials that timed out have made room for others, which may be waiting too.
			if n := reached.Load(); n > 2*maxGateways {
				t.Errorf("back after %d s: %d gateways saw its address", 60+late, n)
			}
		})
	}
}
