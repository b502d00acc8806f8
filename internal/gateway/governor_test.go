package gateway

import (
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/front"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/record"
)

// TestTheGovernorSettlesNearCapacity offers ten times what a made-up processor can do.
func TestTheGovernorSettlesNearCapacity(t *testing.T) {
	const capacity, seconds = 1200.0, 20 // handshakes a second
	g := &governor{handshakes: newValve(handshakeFloor), posts: newValve(postFloor)}
	var backlog, done, longest float64
	for range seconds * time.Second / governorTick {
		admitted := min(10*capacity, g.handshakes.limit()) * governorTick.Seconds()
		finished := min(backlog+admitted, capacity*governorTick.Seconds())
		backlog, done = backlog+admitted-finished, done+finished
		longest = max(longest, backlog/capacity)
		g.handshakes.admitted.Store(int64(admitted))
		g.adjust(time.Duration(backlog/capacity*float64(time.Second)), governorTick)
	}
	if done < 0.8*capacity*seconds || longest > 0.1 || g.posts.limit() <= postFloor {
		t.Errorf("served %.0f a second with a lag of up to %.2f s, and admits %.0f posts", done/seconds, longest, g.posts.limit())
	}
}

func TestAConnectionTurnedAwayGetsAHint(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var accepting sync.WaitGroup
	defer accepting.Wait()
	defer ln.Close()
	accepting.Go(func() { turnstile{ln, &valve{limiter: rate.NewLimiter(0, 0)}, func() {}}.Accept() })
	for range 20 {
		c := front.New(record.Gateway{URL: "https://gateway.example/", Addr: ln.Addr().String()}, new(host.Host).Dial)
		_, err := c.Post(t.Context(), nil, 10*time.Second)
		if busy, ok := errors.AsType[*front.BusyError](err); !ok || busy.RetryAfter <= 0 {
			t.Errorf("got %v, want a hint", err)
		}
		c.Close()
	}
}
