package lifelinehttp

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

// A paced upstream is charged as package lifeline does it.
type paced struct {
	net.Conn
	*rate.Limiter
}

func (paced) Key() []byte { return nil }

func (paced) Left() uint32 { return 1 }

func (p paced) Due(n int) time.Duration {
	return max(time.Duration((float64(n)-p.Tokens())/float64(p.Limit())*float64(time.Second)), 0)
}

func (p paced) Charge(ctx context.Context, n int) error { return p.WaitN(ctx, n) }

func TestPushesThatAreGivenUpAreHeldToTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, size = 64_000, 16_000
		near, far := net.Pipe()
		passed := make(chan int64)
		go func() { n, _ := io.Copy(io.Discard, far); passed <- n }()
		s := NewServer(func(context.Context, []byte, func()) (Upstream, error) {
			return paced{near, rate.NewLimiter(perSecond, perSecond)}, nil
		}, oneNode)
		opened, err := s.serve(t.Context(), &request{Verb: open}, nil)
		if err != nil {
			t.Fatal(err)
		}
		for offset, began := uint64(0), time.Now(); time.Since(began) < 10*time.Second; offset += size {
			ctx, giveUp := context.WithCancel(t.Context())
			go s.serve(ctx, &request{Verb: push, Stream: opened.Stream, Pushed: offset, Wait: time.Second, Data: make([]byte, size)}, make([]byte, size))
			time.Sleep(25 * time.Millisecond)
			giveUp()
		}
		s.Close()
		if n := <-passed; n > 12*perSecond {
			t.Errorf("%d bytes passed in 10 s", n)
		}
	})
}
