package rpc

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// One lost packet silences a server for over two round trips, which is no reason to hang up on it.
func TestAFarServerMayBeSilentForLonger(t *testing.T) {
	for trip, want := range map[time.Duration]time.Duration{300 * time.Millisecond: 5 * time.Second, 2500 * time.Millisecond: 13 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p := NewPool(PoolConfig{Dial: func(context.Context, string) (net.Conn, error) {
				time.Sleep(trip)
				ours, theirs := net.Pipe()
				go io.Copy(io.Discard, theirs)
				return ours, nil
			}})
			defer p.Close()
			began := time.Now()
			if err := p.Ping(t.Context(), "far"); err != ErrUnreachable || time.Since(began) != trip+want {
				t.Errorf("at %v, it gave up after %v: %v", trip, time.Since(began)-trip, err)
			}
		})
	}
}
