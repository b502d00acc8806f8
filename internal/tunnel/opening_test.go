package tunnel_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/tunnel"
)

// replayed is a connection whose first bytes have been looked at.
type replayed struct {
	net.Conn
	first []byte
}

func (c *replayed) Read(p []byte) (int, error) {
	if len(c.first) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.first)
	c.first = c.first[n:]
	return n, nil
}

// Three dials wait for a silent relay, and the one that made the hello gives up. The other two are then both answered.
func TestDialsOfASilentRelayShareAHelloThatServesOneConnection(t *testing.T) {
	w := newWorld(t)
	w.kind = kinds.UDP
	var mu sync.Mutex
	hellos := map[string]int{}
	route, _ := w.relay(w.server, func(c net.Conn) net.Conn {
		first := make([]byte, 64) // up to the end of its random
		io.ReadFull(c, first)
		mu.Lock()
		defer mu.Unlock()
		hellos[string(first)]++
		return &replayed{c, first}
	})
	var sockets atomic.Int32
	held, lifted := dialer, make(chan struct{})
	held.Sockets.DialUDP = func(ctx context.Context, addr string) (net.Conn, error) {
		sockets.Add(1)
		select {
		case <-lifted:
			return dialer.Sockets.DialUDP(ctx, addr)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	awaitSockets := func(n int32) {
		for sockets.Load() < n && w.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	client := tunnel.NewClient()
	defer client.Close()
	var first, later sync.WaitGroup
	briefly, giveUp := context.WithCancel(w.ctx)
	first.Go(func() { client.Dial(briefly, held, route, nil) })
	awaitSockets(1)
	time.Sleep(tunnel.ShareAfter)
	for range 2 {
		later.Go(func() {
			var stages []tunnel.Stage
			conn, err := client.Dial(w.ctx, held, route, func(s tunnel.Stage) { stages = append(stages, s) })
			if err != nil || len(stages) != 3 {
				t.Errorf("a dial reached %v: %v", stages, err)
				return
			}
			session := tunnel.Over(conn)
			defer session.Close()
			w.checkEcho(session, 1000)
		})
	}
	awaitSockets(3)
	giveUp()
	first.Wait()
	close(lifted)
	later.Wait()
	mu.Lock()
	defer mu.Unlock()
	if sockets.Load() != 4 || len(hellos) != 2 || client.Openings() != 0 {
		t.Errorf("%d sockets carried %d different hellos, and %d are kept", sockets.Load(), len(hellos), client.Openings())
	}
}

func TestAHelloIsNotKeptBeyondItsLastDial(t *testing.T) {
	w := newWorld(t)
	w.kind = kinds.UDP
	route, stop := w.relay(w.server, nil)
	stop()
	client := tunnel.NewClient()
	ctx, cancel := context.WithTimeout(w.ctx, 50*time.Millisecond)
	defer cancel()
	if _, err := client.Dial(ctx, dialer, route, nil); err == nil || client.Openings() != 0 {
		t.Errorf("%d are kept after %v", client.Openings(), err)
	}
}
