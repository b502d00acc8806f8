package gatewayhttp

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// freezing sends nothing once it has carried 16 KB.
type freezing struct {
	net.Conn
	carried *line.Progress
}

func (c freezing) Write(p []byte) (int, error) {
	if received, sent := c.carried.Bytes(); received+sent+int64(len(p)) > 16_000 {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAConnectionToAFrontIsLeftBeforeItFreezes(t *testing.T) {
	for name, c := range map[string]struct {
		told          bool
		callers, lost int32
	}{"once the client is told": {true, 5, 0}, "once one has frozen": {false, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Run(t, func(t *testing.T) {
				l, e := newCensoredLine(t, "", "a.abroad"), new(Experience)
				e.SetFreezes(c.told)
				client := NewCensored(l.fronts[0], func(ctx context.Context, addr string) (net.Conn, error) {
					carried := new(line.Progress)
					conn, err := carried.Dialer(l.dial)(ctx, addr)
					return freezing{conn, carried}, err
				}, e)
				defer client.Close()
				var lost atomic.Int32
				var callers sync.WaitGroup
				for range c.callers {
					callers.Go(func() {
						for range 10 {
							if _, err := client.Post(t.Context(), make([]byte, 3000), 0); err != nil {
								lost.Add(1)
							}
						}
					})
				}
				if callers.Wait(); lost.Load() > c.lost {
					t.Errorf("%d requests were lost", lost.Load())
				}
			})
		})
	}
}

type closeCounted struct {
	net.Conn
	closed func()
}

func (c closeCounted) Close() error {
	c.closed()
	return c.Conn.Close()
}

func TestAConnectionThatHasBeenLeftIsClosed(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		var open atomic.Int32
		l := newCensoredLine(t, "", "a.abroad")
		client := New(l.fronts[0], func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := l.dial(ctx, addr)
			open.Add(1)
			return closeCounted{conn, sync.OnceFunc(func() { open.Add(-1) })}, err
		})
		defer client.Close()
		client.SetFreezes(true)
		for range 10 {
			if _, err := client.Post(t.Context(), make([]byte, 3000), 0); err != nil {
				t.Fatal(err)
			}
		}
		if time.Sleep(time.Second); open.Load() > 1 {
			t.Errorf("%d connections are open", open.Load())
		}
	})
}

// delaying holds up what arrives while it is shut.
type delaying struct {
	net.Conn
	shutUntil *atomic.Pointer[time.Time]
}

func (c delaying) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(time.Until(*c.shutUntil.Load()))
	return n, err
}

// slowFront returns a lifeline whose connection has carried as much as a line that freezes allows, and then stalls for 5 s.
// Further dials take a minute, as at a CDN that is short of processors.
func slowFront(t *testing.T) (_ *Client, dials *atomic.Int32) {
	l, dials := newLineSpeaking(t, true, "", "a.abroad"), new(atomic.Int32)
	l.fronts[0].IP = netip.Addr{} // It has no other way to turn to.
	var shutUntil atomic.Pointer[time.Time]
	shutUntil.Store(new(time.Time))
	client := NewLifeline(l.fronts[0], func(ctx context.Context, addr string) (net.Conn, error) {
		if dials.Add(1) > 1 && !host.Sleep(ctx, time.Minute) {
			return nil, ctx.Err()
		}
		conn, err := l.dial(ctx, addr)
		return delaying{conn, &shutUntil}, err
	}, new(Experience))
	t.Cleanup(client.Close)
	for len(client.conns) == 0 || !client.conns[0].progress.LooksFrozen() {
		if _, err := client.Post(t.Context(), make([]byte, 1000), 0); err != nil {
			t.Fatal(err)
		}
	}
	shutUntil.Store(new(time.Now().Add(5 * time.Second)))
	return client, dials
}

// This was bug 2533.
func TestAConnectionThatWasOnlySlowIsNotTakenForFrozen(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		client, dials := slowFront(t)
		began := time.Now()
		post := func() {
			if _, err := client.Post(t.Context(), make([]byte, 1000), 0); err != nil {
				t.Error(err)
			}
		}
		var posts sync.WaitGroup
		posts.Go(post)
		time.Sleep(2 * time.Second)
		client.NoteStall()
		if !client.MayFreeze() {
			t.Error("the stall was not noted")
		}
		posts.Go(post) // It dials, and must not wait for that once the first has its answer.
		posts.Wait()
		for range 20 {
			post()
		}
		if client.MayFreeze() || time.Since(began) > 10*time.Second {
			t.Errorf("that took %d dials and %v", dials.Load(), time.Since(began))
		}
	})
}

func TestASilentConnectionIsNotUsedAgainUntilItHasAnswered(t *testing.T) {
	for pause, wantDials := range map[time.Duration]int32{0: 2, 3 * time.Second: 1} {
		fakeclock.Run(t, func(t *testing.T) {
			client, dials := slowFront(t)
			post := func(wait time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), wait)
				defer cancel()
				_, err := client.Post(ctx, make([]byte, 1000), 0)
				return err
			}
			if post(3*time.Second) == nil {
				t.Fatal("it was not silent")
			}
			time.Sleep(pause)
			err := post(time.Second / 2)
			if dials.Load() != wantDials || (err == nil) != (wantDials == 1) {
				t.Errorf("after %v it had dialled %d times: %v", pause, dials.Load(), err)
			}
		})
	}
}

// It has carried too little to be taken for frozen, and never answers again.
func TestASilentConnectionIsNotUsedAgain(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		l, dials := newLineSpeaking(t, true, "", "a.abroad"), new(atomic.Int32)
		l.fronts[0].IP = netip.Addr{}
		var shutUntil atomic.Pointer[time.Time]
		shutUntil.Store(new(time.Time))
		client := New(l.fronts[0], func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := l.dial(ctx, addr)
			if dials.Add(1) > 1 {
				return conn, err
			}
			return delaying{conn, &shutUntil}, err
		})
		post := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*stalledAfter)
			defer cancel()
			_, err := client.Post(ctx, nil, 10*time.Second)
			return err
		}
		if err := post(); err != nil {
			t.Fatal(err)
		}
		shutUntil.Store(new(time.Now().Add(time.Hour)))
		if post() == nil {
			t.Fatal("it was not silent")
		}
		if err := post(); err != nil || dials.Load() != 2 {
			t.Errorf("%d dials, %v", dials.Load(), err)
		}
		client.Close()
		time.Sleep(time.Hour)
	})
}
