package discover

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
)

// Each gateway that is asked learns the client's address, so no more are than it takes to hear the line.
func TestAPingPassesOverSilentGatewaysInTime(t *testing.T) {
	for silent := range int32(line.Pings + 2) {
		synctest.Test(t, func(t *testing.T) {
			var dials atomic.Int32
			var meter *line.Meter
			meter = line.NewMeter(func(ctx context.Context, _ string) (net.Conn, error) {
				if dials.Add(1) > silent {
					time.Sleep(meter.RTT())
					meter.Note()
				}
				<-ctx.Done()
				return nil, ctx.Err()
			})
			var listed []record.Gateway
			for i := range line.Pings + 2 {
				listed = append(listed, record.Gateway{URL: fmt.Sprintf("https://%d.example/", i)})
			}
			g := NewGateways(meter, nil, func() []record.Gateway { return listed })
			defer g.Close()
			due := time.Now().Add(meter.Read().PingLimit())
			g.ping(t.Context())
			heard := meter.Read().Heard
			if dials.Load() != min(silent+1, line.Pings) || heard.IsZero() != (silent >= line.Pings) || heard.After(due) {
				t.Errorf("with %d silent: %d dials, heard at %v, due at %v", silent, dials.Load(), heard, due)
			}
		})
	}
}
