package household

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestDevicesLeaveTheLifelineToEachOtherAndTheirHost(t *testing.T) {
	const whole, step = 128_000_000, 100_000
	synctest.Test(t, func(t *testing.T) {
		// cost is what the lifeline counts for each step that a device reads.
		spendInTurn := func(devices int, cost int64) (r *ration, spent []weekly) {
			r, spent = new(ration), make([]weekly, devices)
			r.devices.Store(int64(devices))
			r.left.Store(whole)
			r.whole.Store(whole)
			for i := range spent {
				for ; !r.pauses(&spent[i]); r.left.Add(-cost) {
					r.charge(&spent[i], step)
				}
			}
			return r, spent
		}
		for _, devices := range []int{1, 4, MaxDevices} {
			r, spent := spendInTurn(devices, step)
			if last := spent[devices-1].bytes; r.left.Load() < whole/3 || last < whole/int64(3*devices) {
				t.Errorf("%d devices left %d bytes, and the last got %d", devices, r.left.Load(), last)
			}
		}
		r, spent := spendInTurn(1, 20*step)
		if r.left.Load() < whole/4-20*step {
			t.Errorf("one that reads little of what it asks for left %d bytes", r.left.Load())
		}
		left := r.left.Swap(0)
		if r.pauses(&spent[0]) {
			t.Error("it waits though there is a relay")
		}
		r.left.Store(left)
		seen := allowance{}.with(whole)
		time.Sleep(week + day + time.Second)
		if r.whole.Store(seen.with(left).Bytes); r.pauses(&spent[0]) {
			t.Error("it still waits after a week")
		}
	})
}

func TestARestartLeavesTheLastQuarterToTheMachine(t *testing.T) {
	h, _ := withDevices(t, "phone")
	for _, left := range []int64{128e6, 60e6, 30e6} {
		h = openAtHome(h.file)
		noSocket := func(string) (net.PacketConn, error) { return nil, net.ErrClosed }
		ctx, stop := context.WithCancel(t.Context())
		var served sync.WaitGroup
		served.Go(func() { h.Serve(ctx, Config{LifelineLeft: func() int64 { return left }, Listen: noSocket}) })
		eventually(t, "it knows of the lifeline", func() bool { return h.Serving() && h.hub.ration.left.Load() > 0 })
		if devices, _ := h.List(); devices[0].Paused != (left < 32e6) {
			t.Errorf("with %d bytes left, the list is %+v", left, devices)
		}
		stop()
		served.Wait()
	}
}
