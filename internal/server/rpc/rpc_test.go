package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host/hosttest"
)

func echo(_ context.Context, _ netip.AddrPort, request []byte) ([]byte, error) {
	switch string(request) {
	case "junk":
		return nil, errors.New("junk")
	}
	return request, nil
}

func serve(t *testing.T, addr string, cfg ServerConfig, h Handler) (bound string, stop func()) {
	t.Helper()
	ln, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := Serve(ctx, ln, cfg, h); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); wg.Wait() }
	t.Cleanup(stop)
	return ln.Addr().String(), stop
}

func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

func newPool(t *testing.T, cfg PoolConfig) *Pool {
	if cfg.Dial == nil {
		cfg.Dial = dialTCP
	}
	p := NewPool(cfg)
	t.Cleanup(p.Close)
	return p
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	addr, _ := serve(t, "127.0.0.1:0", ServerConfig{}, echo)
	p := newPool(t, PoolConfig{})
	var wg sync.WaitGroup
	for i := range 100 {
		wg.Go(func() {
			want := bytes.Repeat(fmt.Append(nil, i), i*i)
			if got, err := p.Call(t.Context(), addr, want); err != nil || !bytes.Equal(got, want) {
				t.Errorf("call %d: %d bytes, %v", i, len(got), err)
			}
		})
	}
	wg.Wait()
	if _, err := p.Call(t.Context(), addr, []byte("junk")); err != ErrRefused {
		t.Errorf("junk: %v", err)
	}
	_, err := outcome(kindBusy, encodeHint(time.Hour))
	if busy, ok := errors.AsType[*BusyError](err); !ok || busy.RetryAfter != MaxHint {
		t.Errorf("busy: %v", err)
	}
}

func TestIdleConnectionsDoNotCrowdOutHonestOnes(t *testing.T) {
	addr, _ := serve(t, "127.0.0.1:0", ServerConfig{MaxConns: 8}, echo)
	var dials atomic.Int32
	regular := newPool(t, PoolConfig{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		dials.Add(1)
		return dialTCP(ctx, addr)
	}})
	for range 5 {
		for _, p := range []*Pool{regular, newPool(t, PoolConfig{})} {
			if _, err := p.Call(t.Context(), addr, nil); err != nil {
				t.Fatal(err)
			}
			if p != regular {
				p.Close()
			}
		}
		for range 20 {
			idle, err := dialTCP(t.Context(), addr)
			if err != nil {
				t.Fatal(err)
			}
			defer idle.Close()
		}
	}
	if n := dials.Load(); n != 1 {
		t.Errorf("the regular caller had to dial %d times", n)
	}
}

func TestAGreedyCallerIsShedAndLeavesRoom(t *testing.T) {
	addr, _ := serve(t, "127.0.0.1:0", ServerConfig{MaxInFlight: 8}, func(ctx context.Context, _ netip.AddrPort, request []byte) ([]byte, error) {
		if len(request) > 0 {
			<-ctx.Done()
		}
		return nil, nil
	})
	greedy, modest := newPool(t, PoolConfig{}), newPool(t, PoolConfig{})
	if _, err := modest.Call(t.Context(), addr, nil); err != nil {
		t.Fatal(err)
	}
	errs := make(chan error, 20)
	for range cap(errs) {
		go func() {
			_, err := greedy.Call(t.Context(), addr, []byte("hold"))
			errs <- err
		}()
	}
	for range cap(errs) - 4 {
		if busy, ok := errors.AsType[*BusyError](<-errs); !ok || busy.RetryAfter <= 0 {
			t.Fatal("shed without a hint")
		}
	}
	if _, err := modest.Call(t.Context(), addr, nil); err != nil {
		t.Error(err)
	}
}

func TestALargeRequestWithoutRoomIsShed(t *testing.T) {
	addr, _ := serve(t, "127.0.0.1:0", ServerConfig{MaxBuffered: 64 << 10}, echo)
	p := newPool(t, PoolConfig{})
	_, err := p.Call(t.Context(), addr, make([]byte, 200<<10))
	if _, ok := errors.AsType[*BusyError](err); !ok {
		t.Errorf("got %v, want busy", err)
	}
	if _, err := p.Call(t.Context(), addr, make([]byte, 20<<10)); err != nil {
		t.Errorf("the room was not given back: %v", err)
	}
}

func TestARestartedServerIsReachedAtOnce(t *testing.T) {
	addr, stop := serve(t, hosttest.Loopback()+":0", ServerConfig{}, echo)
	p := newPool(t, PoolConfig{})
	for range 5 {
		if _, err := p.Call(t.Context(), addr, nil); err != nil {
			t.Fatal(err)
		}
		stop()
		_, stop = serve(t, addr, ServerConfig{}, echo)
	}
}

// lossyConn silently drops what is written while cut is set.
type lossyConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c lossyConn) Write(b []byte) (int, error) {
	if c.cut.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestSilenceIsNoticedAndAHealToo(t *testing.T) {
	t.Parallel()
	addr, _ := serve(t, "127.0.0.1:0", ServerConfig{}, echo)
	var cut atomic.Bool
	p := newPool(t, PoolConfig{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dialTCP(ctx, addr)
		return lossyConn{conn, &cut}, err
	}})
	if err := p.Ping(t.Context(), addr); err != nil {
		t.Fatal(err)
	}
	cut.Store(true)
	for range 2 {
		if _, err := p.Call(t.Context(), addr, nil); err != ErrUnreachable {
			t.Fatalf("got %v, want unreachable", err)
		}
	}
	cut.Store(false)
	for p.Ping(t.Context(), addr) != nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestALongPollIsNotTakenForSilence(t *testing.T) {
	t.Parallel()
	addr, _ := serve(t, "127.0.0.1:0", ServerConfig{}, func(context.Context, netip.AddrPort, []byte) ([]byte, error) {
		time.Sleep((maxSilentChecks + 2) * checkEvery)
		return nil, nil
	})
	if _, err := newPool(t, PoolConfig{}).Call(t.Context(), addr, nil); err != nil {
		t.Error(err)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(appendFrame(nil, kindRequest, 1, make([]byte, 2*smallBody)))
	f.Add(appendFrame(nil, kindBusy, 2, encodeHint(time.Second)))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := bytes.NewReader(b)
		h, err := readHeader(r, 1<<16)
		if err != nil {
			return
		}
		body, err := readBody(r, h.size, func(int) bool { return true })
		if err != nil {
			return
		}
		if !bytes.HasPrefix(b, appendFrame(nil, h.kind, h.id, body)) {
			t.Error("the frame does not encode back to its input")
		}
		outcome(h.kind, body)
	})
}

func TestAPoolHangsUpOnTheLongestUnusedAndOnTheIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		open := map[string]bool{}
		note := func(addr string, isOpen bool) {
			mu.Lock()
			defer mu.Unlock()
			open[addr] = isOpen
		}
		p := NewPool(PoolConfig{MaxConns: 2, Idle: time.Minute, Dial: func(_ context.Context, addr string) (net.Conn, error) {
			near, far := net.Pipe()
			note(addr, true)
			go func() {
				for h, err := readHeader(far, 0); err == nil; h, err = readHeader(far, 0) {
					far.Write(appendFrame(nil, kindReply, h.id, nil))
				}
				note(addr, false)
			}()
			return near, nil
		}})
		defer p.Close()
		after := func(wait time.Duration, pings []string, want map[string]bool) {
			t.Helper()
			time.Sleep(wait)
			for _, addr := range pings {
				if err := p.Ping(t.Context(), addr); err != nil {
					t.Fatal(err)
				}
			}
			synctest.Wait()
			mu.Lock()
			defer mu.Unlock()
			if !maps.Equal(open, want) {
				t.Errorf("open: %v, want %v", open, want)
			}
		}
		after(0, []string{"a", "b", "a", "c"}, map[string]bool{"a": true, "b": false, "c": true})
		after(50*time.Second, []string{"c"}, map[string]bool{"a": true, "b": false, "c": true})
		after(30*time.Second, nil, map[string]bool{"a": false, "b": false, "c": true})
	})
}

func TestAServerIsReachedThoughTheCallerOfItsRedialLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var up atomic.Bool
		p := NewPool(PoolConfig{Dial: func(context.Context, string) (net.Conn, error) {
			if !up.Load() {
				return nil, errors.New("down")
			}
			time.Sleep(2 * redialWait)
			near, far := net.Pipe()
			go func() {
				for h, err := readHeader(far, 0); err == nil; h, err = readHeader(far, 0) {
					far.Write(appendFrame(nil, kindReply, h.id, nil))
				}
			}()
			return near, nil
		}})
		defer p.Close()
		p.Ping(t.Context(), "a")
		up.Store(true)
		time.Sleep(holdDown)
		impatient, cancel := context.WithTimeout(t.Context(), redialWait/2)
		defer cancel()
		p.Ping(impatient, "a")
		time.Sleep(3 * redialWait)
		if err := p.Ping(t.Context(), "a"); err != nil {
			t.Error(err)
		}
	})
}
