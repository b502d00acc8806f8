package border

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
)

func TestAMachineThatIsGoneAcknowledgesNothing(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	for gone, patience := range map[bool]time.Duration{false: 10 * time.Second, true: time.Second} {
		var cut atomic.Bool
		link := Link{Conditions: func() Conditions { return Conditions{CutOut: cut.Load(), CutIn: cut.Load(), Gone: gone && cut.Load()} }}
		near, err := link.Dial(t.Context(), func(ctx context.Context) (net.Conn, error) { return new(host.Host).Dial(ctx, ln.Addr().String()) })
		if err != nil {
			t.Fatal(err)
		}
		far, err := ln.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer far.Close()
		cut.Store(true)
		near.Close()
		far.Write([]byte("ping"))
		heard := false
		for began := time.Now(); !heard && time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
			_, heard = host.Acknowledged(far)
		}
		if heard == gone {
			t.Errorf("gone is %v, and acknowledged %v", gone, heard)
		}
	}
}
