package braid

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// A world is a client, and a relay that echoes each braid.
type world struct {
	*testing.T
	net    *memnet.Network
	loom   *Loom
	dialer Dialer
	thawed atomic.Bool

	trialsFail bool

	mu      sync.Mutex
	strands []*line.Progress
}

func run(t *testing.T, kind kinds.Kind, seed byte, test func(*world)) {
	runApart(t, 150*time.Millisecond, kind, seed, test)
}

func runApart(t *testing.T, roundTrip time.Duration, kind kinds.Kind, seed byte, test func(*world)) {
	fakeclock.Run(t, func(t *testing.T) {
		w := &world{T: t, net: memnet.New(roundTrip / 2), loom: NewLoom(func() {}, func(string, int) {})}
		addr, key := netip.MustParseAddrPort("192.0.2.1:443"), carrier.NewKey([32]byte{seed})
		disguise, _ := kind.Carrier()
		ln, err := disguise.Listen(carrier.ListenConfig{Sockets: w.net.Host("192.0.2.1").Sockets(), Addr: addr.String(), Key: key, Now: time.Now})
		w.check(err)
		go host.Serve(t.Context(), ln, func(ctx context.Context, conn net.Conn) {
			first := make([]byte, carrier.MaxFirst)
			n, _ := conn.Read(first)
			if stream, first := w.loom.Take(t.Context(), conn, first[:n]); stream != nil {
				defer stream.Close()
				stream.Write(first)
				io.Copy(stream, stream)
			}
		})
		route := carrier.Route{Addr: addr, Secret: key.Secret, Public: key.Public}
		sockets := w.net.Host("192.0.2.2").Sockets()
		w.dialer = Dialer{Kind: kind, Tried: func(freezes bool) { w.thawed.Store(!freezes) }, Strand: func(ctx context.Context, first []byte, answered func(), patience time.Duration) (net.Conn, error) {
			if role(first[1]) == trial && w.trialsFail {
				return nil, io.EOF
			}
			counter := new(line.Progress)
			w.mu.Lock()
			w.strands = append(w.strands, counter)
			w.mu.Unlock()
			counted := carrier.Sockets{DialTCP: counter.Dialer(sockets.DialTCP), DialUDP: counter.Dialer(sockets.DialUDP)}
			return disguise.Dial(ctx, counted, carrier.Flight{Route: route, Timestamp: time.Now(), Shape: key.Secret.Shape().Frugal(), First: first, Answered: answered, Patience: patience})
		}}
		test(w)
	})
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) impair(f memnet.Fault) (heal func()) {
	return w.net.Impair(func(_, _ netip.AddrPort) memnet.Fault { return f })
}

func (w *world) open() net.Conn {
	hello := make([]byte, 1500)
	conn, err := w.dialer.Dial(w.Context(), hello)
	w.check(err)
	w.Cleanup(func() { conn.Close() })
	_, err = io.ReadFull(conn, hello)
	w.check(err)
	return conn
}

func (w *world) echo(conn net.Conn, size int) {
	w.Helper()
	sent, got := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	conn.SetDeadline(time.Now().Add(time.Minute))
	go conn.Write(sent)
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
		w.Fatalf("%d bytes did not come back: %v", size, err)
	}
}

// traffic returns how many strands there have been, and the most that one has carried.
func (w *world) traffic() (strands int, most int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.strands {
		received, sent := s.Bytes()
		most = max(most, received+sent)
	}
	return len(w.strands), most
}

func TestNoStrandCarriesEnoughToFreeze(t *testing.T) {
	t.Run("near", func(t *testing.T) { noStrandFreezes(t, 150*time.Millisecond, 10*time.Second, tier.Pick[byte](1, 20)) })
	t.Run("far", func(t *testing.T) { noStrandFreezes(t, 500*time.Millisecond, 15*time.Second, tier.Pick[byte](1, 3)) })
}

func noStrandFreezes(t *testing.T, roundTrip, limit time.Duration, seeds byte) {
	for _, kind := range []kinds.Kind{kinds.TCP, kinds.TLS, kinds.UDP} {
		var worst int64
		var slowest time.Duration
		for seed := range seeds { // Each relay pads in its own way.
			runApart(t, roundTrip, kind, seed, func(w *world) {
				w.trialsFail = true
				began, conn := time.Now(), w.open()
				w.echo(conn, 200_000)
				slowest = max(slowest, time.Since(began))
				for size := 1; size < 20_000; size += 1 + size/3 {
					w.echo(conn, size)
				}
				for _, idle := range []time.Duration{14 * time.Second, 3 * time.Minute} {
					time.Sleep(idle)
					w.echo(conn, 30_000)
				}
				_, most := w.traffic()
				worst = max(worst, most)
			})
		}
		if t.Logf("%v: %d bytes, %v", kind, worst, slowest); worst >= 16_000 || slowest > limit {
			t.Errorf("on %v a strand carried %d bytes, and 200 KB each way took %v", kind, worst, slowest)
		}
	}
}

func TestStrandsThatOvertakeOneAnotherAreReadInOrder(t *testing.T) {
	run(t, kinds.TCP, 0, func(w *world) {
		conn := w.open()
		w.impair(memnet.Fault{Loss: 0.03})
		w.echo(conn, 300_000)
	})
}

func TestOnAnOpenLineABraidStopsDialling(t *testing.T) {
	run(t, kinds.TCP, 0, func(w *world) {
		w.echo(w.open(), 5<<20)
		if strands, _ := w.traffic(); !w.thawed.Load() || strands > 100 {
			t.Errorf("5 MiB took %d strands, and thawed is %v", strands, w.thawed.Load())
		}
	})
}

func TestABraidEndsWithAnyOfItsStrands(t *testing.T) {
	run(t, kinds.TCP, 0, func(w *world) {
		conn := w.open()
		w.echo(conn, 100)
		heal := w.impair(memnet.Fault{Reset: true})
		conn.Write([]byte("lost"))
		time.Sleep(time.Second)
		heal()
		conn.SetDeadline(time.Now().Add(5 * time.Second))
		conn.Write([]byte("later"))
		if got, err := io.ReadAll(conn); len(got) > 0 || err != nil {
			t.Errorf("it went on, with %q and %v", got, err)
		}
	})
}

func TestARelayHoldsFewStrandsAndNotForLong(t *testing.T) {
	run(t, kinds.TCP, 0, func(w *world) {
		w.loom.strands = quota.NewPool(10)
		var open atomic.Int32
		for i := range 50 {
			d := dialing{id: id{byte(i)}}
			conn, err := w.dialer.Strand(w.Context(), d.header(role(1+i%4), 1), nil, 0)
			w.check(err)
			open.Add(1)
			go func() {
				defer conn.Close()
				io.Copy(io.Discard, conn)
				open.Add(-1)
			}()
		}
		if time.Sleep(time.Second); open.Load() > 10 {
			t.Errorf("it holds %d strands", open.Load())
		}
		time.Sleep(dialTimeout)
		w.loom.mu.Lock()
		defer w.loom.mu.Unlock()
		if open.Load() > 0 || len(w.loom.braids) > 0 {
			t.Errorf("with no opener, it still holds %d strands of %d braids", open.Load(), len(w.loom.braids))
		}
	})
}

// A tardy connection's Write returns long after its bytes have left, and fails if it has been closed by then.
type tardy struct {
	net.Conn
	closed atomic.Bool
}

func (c *tardy) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	time.Sleep(200 * time.Millisecond)
	if c.closed.Load() {
		return n, net.ErrClosed
	}
	return n, err
}

func (c *tardy) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func TestAReaderThatIsQuickerThanTheLastWriteBreaksNoBraid(t *testing.T) {
	run(t, kinds.TCP, 1, func(w *world) {
		dial := w.dialer.Strand
		w.dialer.Strand = func(ctx context.Context, first []byte, answered func(), patience time.Duration) (net.Conn, error) {
			conn, err := dial(ctx, first, answered, patience)
			if err != nil {
				return nil, err
			}
			return &tardy{Conn: conn}, nil
		}
		w.echo(w.open(), 40_000)
	})
}
