package proxy

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// slowToClose wakes Accept before it has let go of its port, as a real listener can.
type slowToClose struct {
	net.Listener
	closed atomic.Bool
}

func (l *slowToClose) Close() error {
	defer l.closed.Store(true)
	defer time.Sleep(100 * time.Millisecond)
	return l.Listener.Close()
}

func TestServeFreesItsPortBeforeItReturns(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	ln := &slowToClose{Listener: inner}
	if err := (Proxy{}).Serve(ctx, ln); err != nil || !ln.closed.Load() {
		t.Errorf("it returned %v while the listener was still closing", err)
	}
}
