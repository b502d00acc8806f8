package border

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"

	"example.com/hopscotch/internal/host"
)

const rtt = 100 * time.Millisecond

// A bench is a link to an echo server, on the fake clock.
type bench struct {
	now  atomic.Pointer[Conditions]
	link Link
}

func newBench(c Conditions) *bench {
	b := &bench{}
	b.now.Store(&c)
	b.link.Conditions = func() Conditions { return *b.now.Load() }
	return b
}

func (b *bench) dial(t *testing.T, ctx context.Context) (net.Conn, error) {
	return b.link.Dial(ctx, func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go io.Copy(far, far)
		t.Cleanup(func() { far.Close() })
		return near, nil
	})
}

func (b *bench) open(t *testing.T) net.Conn {
	c, err := b.dial(t, t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.(*conn).release(); c.Close() })
	return c
}

// echo returns how long n bytes take to come back.
func echo(t *testing.T, c net.Conn, n int) time.Duration {
	t.Helper()
	sent, got := make([]byte, n), make([]byte, n)
	rand.Read(sent)
	start := time.Now()
	go c.Write(sent)
	if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(sent, got) {
		t.Fatalf("echo differs, or failed: %v", err)
	}
	return time.Since(start)
}

func TestHandshakeAndEchoTakeARoundTripEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		c := newBench(Conditions{RTT: rtt}).open(t)
		if dial, echo := time.Since(start), echo(t, c, 100); dial != rtt || echo != rtt {
			t.Errorf("dial took %v and echo %v, want %v each", dial, echo, rtt)
		}
	})
}

func TestAGrainKeepsTheMeanRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const grain, uneven, echoes = 4 * time.Millisecond, 101300 * time.Microsecond, 4000
		b := newBench(Conditions{RTT: uneven})
		b.link.Grain = grain
		for _, c := range []net.Conn{b.open(t), b.openUDP(t)} {
			echo(t, c, 10) // The first may wait for the handshake, whose end is exact.
			var all time.Duration
			for range echoes {
				took := echo(t, c, 10)
				if all += took; (took-uneven).Abs() >= 2*grain || time.Now().UnixNano()%int64(grain) != 0 {
					t.Fatalf("an echo took %v, and came at %v", took, time.Now())
				}
			}
			if mean := all / echoes; (mean - uneven).Abs() > grain/10 { // nine standard errors
				t.Errorf("the mean is %v, want %v", mean, uneven)
			}
		}
	})
}

func TestBlockedAddressIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := newBench(Conditions{CutIn: true}).dial(t, ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v, want the caller's own timeout", err)
		}
	})
}

func TestCutLinkLosesNothingOnceHealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(Conditions{RTT: rtt})
		c := b.open(t)
		b.now.Store(&Conditions{RTT: rtt, CutOut: true})
		time.AfterFunc(10*time.Second, func() { b.now.Store(&Conditions{RTT: rtt}) })
		if took := echo(t, c, 1<<20); took < 10*time.Second || took > 25*time.Second {
			t.Errorf("took %v, want the first retransmission after the heal", took)
		}
	})
}

func TestCloseDoesNotCrossACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := newConn(near, newBench(Conditions{CutOut: true, CutIn: true}).link, 0)
		c.Close()
		far.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the peer got %v, want silence", err)
		}
		far.Close()
	})
}

func TestLineLimitsBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(Conditions{})
		b.link.Up = NewLine(800)
		if took := echo(t, b.open(t), 1_000_000); took != 10*time.Second {
			t.Errorf("1 MB at 800 kbit/s took %v", took)
		}
	})
}

func TestLossDelaysSomeExchanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, late := newBench(Conditions{RTT: rtt, Loss: 0.05}).open(t), 0
		for range 2000 {
			if echo(t, c, 100) > 2*rtt {
				late++
			}
		}
		if late < 100 || late > 300 { // 195 expected, with a deviation of 13
			t.Errorf("%d of 2000 exchanges were late", late)
		}
	})
}

func listen(t *testing.T) net.Listener {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	return ln
}

func dialOver(ctx context.Context, addr string) (net.Conn, error) {
	return newBench(Conditions{}).link.Dial(ctx, func(ctx context.Context) (net.Conn, error) {
		return new(host.Host).Dial(ctx, addr)
	})
}

func TestConnKeepsTheContract(t *testing.T) {
	ln := listen(t)
	nettest.TestConn(t, func() (c1, c2 net.Conn, stop func(), err error) {
		if c1, err = dialOver(t.Context(), ln.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		c2, err = ln.Accept()
		return c1, c2, func() { c1.Close(); c2.Close() }, err
	})
}

func TestProxyNamesItsUserAndPassesHalfCloses(t *testing.T) {
	server, front := listen(t), listen(t)
	go func() {
		if c, err := server.Accept(); err == nil {
			request, _ := io.ReadAll(c)
			c.Write(request)
			c.Close()
		}
	}()
	go ServeProxy(t.Context(), front, func(ctx context.Context, user string, _ netip.Addr, _, addr string) (net.Conn, error) {
		if user != "node-3" {
			return nil, errors.New("unknown user")
		}
		return dialOver(ctx, addr)
	})
	via, _ := host.ParseProxy("socks5://node-3@" + front.Addr().String())
	c, err := (&host.Host{Proxy: via}).Dial(t.Context(), server.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	io.WriteString(c, "hello")
	closeWrite(c)
	if got, err := io.ReadAll(c); string(got) != "hello" {
		t.Errorf("got %q, %v", got, err)
	}
}
