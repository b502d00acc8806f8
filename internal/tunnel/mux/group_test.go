package mux

import (
	"sync/atomic"
	"testing"
	"time"
)

// floodIn is flood in a group. The server writes so many bytes at a time.
func (p *pair) floodIn(group Group, piece int) *Stream {
	near, err := p.client.OpenIn(group, nil)
	if err != nil {
		panic(err)
	}
	go func(far *Stream) {
		for zeros, err := make([]byte, piece), error(nil); err == nil; {
			_, err = far.Write(zeros)
		}
	}(<-p.accepted)
	return near
}

func TestAGroupWithManyStreamsGetsOneShare(t *testing.T) {
	const rate = 1_500_000
	for _, piece := range []int{1200, 64 << 10} {
		onLine(t, line{50 * time.Millisecond, rate}, func(t *testing.T, p *pair) {
			for range 190 {
				readAt(p.floodIn(1, piece), 0)
			}
			for group, count := range map[Group]*atomic.Int64{0: readAt(p.floodIn(0, 64<<10), 0), Groups - 1: readAt(p.floodIn(Groups-1, 64<<10), 0)} {
				if got := rateOf(count); got < rate/4 || got > rate/2 {
					t.Errorf("beside writes of %d bytes, group %d had %d a second", piece, group, got)
				}
			}
		})
	}
}

func TestAGroupsStalledStreamsSlowNoOther(t *testing.T) {
	const rate = 5_000_000
	onLine(t, line{50 * time.Millisecond, rate}, func(t *testing.T, p *pair) {
		for range 190 {
			p.floodIn(1, 64<<10)
		}
		time.Sleep(10 * time.Second)
		if got := rateOf(readAt(p.flood(), 0)); got < rate*9/10 {
			t.Errorf("%d bytes a second", got)
		}
	})
}
