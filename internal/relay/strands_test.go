package relay

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// weave has an address download on one strand after another, until ctx ends.
func weave(ctx context.Context, m *meter, ip string, lane int, total *atomic.Int64) {
	remote := fmt.Sprintf("%s:%d", ip, 1000+lane)
	for ctx.Err() == nil {
		pay := m.accountAt(remote)
		pay(ctx, 4000) // the carrier's answer
		m.countStrands(remote, 1)
		if pay(ctx, 3000) == nil {
			total.Add(3000)
		}
		m.countStrands(remote, -1)
	}
}

func TestBraidsLeaveRoomForHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lanes sync.WaitGroup
		defer lanes.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		m := meterWithRate(100e3)
		for lane := range 64 {
			lanes.Go(func() { weave(ctx, m, fmt.Sprintf("192.0.%d.1", lane%8), lane, new(atomic.Int64)) })
		}
		time.Sleep(20 * time.Second)
		began := time.Now()
		if !m.admit("192.0.9.1:1") || m.accountAt("192.0.9.1:1")(ctx, 4000) != nil || time.Since(began) > time.Second {
			t.Errorf("a new braid was refused, or its handshake took %v", time.Since(began))
		}
	})
}

func TestABraidIsRationed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMeter(DefaultCaps, new(store), time.Now, nil)
		useUp(m, "192.0.2.1:1", 100e9)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var total atomic.Int64
		if weave(ctx, m, "192.0.2.1", 0, &total); total.Load() > 12*overRate {
			t.Errorf("it had %d bytes a second", total.Load()/10)
		}
	})
}
