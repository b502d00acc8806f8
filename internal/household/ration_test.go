package household

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDevicesLeaveTheLifelineToEachOtherAndTheirHost(t *testing.T) {
	const allowance, step = 128_000_000, 100_000
	synctest.Test(t, func(t *testing.T) {
		// cost is what the lifeline counts for each step that a device reads.
		spendInTurn := func(devices int, cost int64) (r *ration, spent []weekly) {
			r, spent = new(ration), make([]weekly, devices)
			r.devices.Store(int64(devices))
			r.left.Store(allowance)
			for i := range spent {
				for ; !r.pauses(&spent[i]); r.left.Add(-cost) {
					r.charge(&spent[i], step)
				}
			}
			return r, spent
		}
		for _, devices := range []int{1, 4, MaxDevices} {
			r, spent := spendInTurn(devices, step)
			if last := spent[devices-1].bytes; r.left.Load() < allowance/3 || last < allowance/int64(3*devices) {
				t.Errorf("%d devices left %d bytes, and the last got %d", devices, r.left.Load(), last)
			}
		}
		r, spent := spendInTurn(1, 20*step)
		if r.left.Load() < allowance/4-20*step {
			t.Errorf("one that reads little of what it asks for left %d bytes", r.left.Load())
		}
		left := r.left.Swap(0)
		if r.pauses(&spent[0]) {
			t.Error("it waits though there is a relay")
		}
		r.left.Store(left)
		if time.Sleep(week); r.pauses(&spent[0]) {
			t.Error("it still waits after a week")
		}
	})
}
