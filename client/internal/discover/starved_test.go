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
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
)

// To a client that is short of processor time every gateway is slow, and each further handshake slows the rest.
func TestAClientThatFindsEveryGatewaySlowShakesHandsWithFewAtOnce(t *testing.T) {
	knownbug.Open(t, 470, "handshakes were under way at once")
	synctest.Test(t, func(t *testing.T) {
		var listed []record.Gateway
		for i := range 38 {
			listed = append(listed, record.Gateway{URL: fmt.Sprintf("https://g%d.example/", i)})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var open atomic.Int32
		g := NewGateways(line.NewMeter(func(context.Context, string) (net.Conn, error) {
			conn, far := net.Pipe()
			open.Add(1)
			go func() {
				defer open.Add(-1)
				io.Copy(io.Discard, far)
			}()
			go func() {
				far.Write([]byte{22, 3, 3, 0x40, 0}) // a handshake record of 16 KiB
				for host.Sleep(ctx, time.Second) {
					far.Write(make([]byte, 256))
				}
			}()
			return conn, nil
		}), nil, func() []record.Gateway { return listed })
		defer g.Close()
		go g.connect(ctx)
		var most int32
		for host.Sleep(ctx, time.Second) {
			most = max(most, open.Load())
		}
		if most > 4*maxGateways {
			t.Errorf("%d handshakes were under way at once", most)
		}
	})
}
