package line_test

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host/line"
)

func TestOnlyWorkThatStopsIsGivenUp(t *testing.T) {
	const patience = 8 * time.Second
	for name, test := range map[string]struct {
		piece, pieces int
		gap, lasts    time.Duration
	}{
		"silence":                  {lasts: patience},
		"a slow answer that stops": {1000, 5, 7 * time.Second, 35*time.Second + patience},
		"a byte at a time":         {1, 1000, time.Second, patience},
		"a trickle without end":    {1000, 1000, 3 * time.Second, 10 * patience},
	} {
		synctest.Test(t, func(t *testing.T) {
			var progress line.Progress
			near, far := net.Pipe()
			go io.Copy(io.Discard, progress.Conn(near))
			began := time.Now()
			ctx, cancel := progress.Watch(t.Context(), patience)
			defer cancel()
			defer far.Close()
			for range test.pieces {
				select {
				case <-time.After(test.gap):
					far.Write(make([]byte, test.piece))
				case <-ctx.Done():
				}
			}
			if <-ctx.Done(); time.Since(began) != test.lasts || context.Cause(ctx) != line.ErrStalled {
				t.Errorf("%s: ended after %v with %v, want %v", name, time.Since(began), context.Cause(ctx), test.lasts)
			}
		})
	}
}

func TestNothingIsLateWhileTheLineIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rtt = 2 * time.Second
		near, far := net.Pipe()
		defer far.Close()
		meter := line.NewMeter(func(context.Context, string) (net.Conn, error) {
			time.Sleep(rtt)
			return near, nil
		})
		conn, _ := meter.Dial(t.Context(), "")
		go io.Copy(io.Discard, conn)
		far.Write(make([]byte, 1000))
		synctest.Wait()
		late := func(elapsed, limit time.Duration) bool {
			return time.Now().After(meter.Read().Deadline(time.Now().Add(-elapsed), limit))
		}
		if meter.RTT() != rtt || late(2*time.Second, time.Second) {
			t.Errorf("late on a busy line, whose round trip is %v", meter.RTT())
		}
		if !late(time.Minute, time.Second) {
			t.Error("a busy line excuses any wait")
		}
		if time.Sleep(3 * rtt); !late(2*time.Second, time.Second) {
			t.Error("not late on a quiet line")
		}
	})
}

func TestTheOldNetworksBytesAreNotHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := line.NewMeter(func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				far.Write(make([]byte, 1000))
			}()
			return near, nil
		})
		old, _ := m.Dial(t.Context(), "")
		before := m.Read().Heard
		m.NetworkChanged()
		time.Sleep(time.Second)
		if io.ReadAll(old); !m.Read().Heard.Equal(before) {
			t.Error("the old connection was heard")
		}
		fresh, _ := m.Dial(t.Context(), "")
		time.Sleep(time.Second)
		if io.ReadAll(fresh); !m.Read().Heard.Equal(time.Now()) {
			t.Error("the new one was not")
		}
	})
}

// A SYN that is sent again after an outage makes the line seem slow, and pings then outwait the next outages.
func TestADialThatSpansAnOutageIsNoRoundTrip(t *testing.T) {
	const usual = 200 * time.Millisecond
	for name, test := range map[string]struct{ dial, answer, want time.Duration }{
		"an outage":              {2 * time.Second, usual, usual},
		"the line is now slower": {2 * time.Second, 2 * time.Second, 2 * time.Second},
		"a slow peer":            {usual, 2 * time.Second, usual},
		"a peer speaks early":    {2 * time.Second, 0, usual},
	} {
		synctest.Test(t, func(t *testing.T) {
			dial, answer := usual, usual
			m := line.NewMeter(func(context.Context, string) (net.Conn, error) {
				time.Sleep(dial)
				near, far := net.Pipe()
				go io.Copy(io.Discard, far)
				time.AfterFunc(answer, func() {
					far.Write([]byte{1})
					far.Close()
				})
				return near, nil
			})
			for range 2 {
				conn, _ := m.Dial(t.Context(), "")
				conn.Write([]byte{1})
				io.ReadAll(conn)
				time.Sleep(time.Minute)
				dial, answer = test.dial, test.answer
			}
			if m.RTT() != test.want {
				t.Errorf("%s: got %v, want %v", name, m.RTT(), test.want)
			}
		})
	}
}

// There is no earlier estimate to go back to.
func TestAnOutageInTheFirstDialIsNoRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual = 200 * time.Millisecond
		m := line.NewMeter(func(context.Context, string) (net.Conn, error) {
			time.Sleep(2 * time.Second)
			near, far := net.Pipe()
			go io.Copy(io.Discard, far)
			time.AfterFunc(usual, func() {
				far.Write([]byte{1})
				far.Close()
			})
			return near, nil
		})
		conn, _ := m.Dial(t.Context(), "")
		conn.Write([]byte{1})
		if io.ReadAll(conn); m.RTT() != usual {
			t.Errorf("got %v, want %v", m.RTT(), usual)
		}
	})
}
