package tunnel_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// onEachKind runs a test on the carriers that need no web server.
func onEachKind(t *testing.T, test func(*testing.T, *world)) {
	for _, kind := range []kinds.Kind{kinds.TCP, kinds.UDP, kinds.TLS} {
		t.Run(kind.String(), func(t *testing.T) {
			w := newWorld(t)
			w.kind = kind
			test(t, w)
		})
	}
}

// dialStage returns how far a dial came.
func dialStage(ctx context.Context, dialer carrier.Dialer, route tunnel.Route) (reached tunnel.Stage, err error) {
	conn, err := tunnel.Dial(ctx, dialer, route, func(s tunnel.Stage) { reached = s })
	if err == nil {
		conn.Close()
	}
	return reached, err
}

func TestDialSaysHowFarItCame(t *testing.T) {
	onEachKind(t, func(t *testing.T, w *world) {
		good, _ := w.relay(w.server, nil)
		full, _ := w.relayWith(tunnel.RelayConfig{Admit: func(string) bool { return false }})
		cutOff, _ := w.relayWith(tunnel.RelayConfig{Forward: func(context.Context, net.Conn) {}})
		closed, unknown, wrongPortal := good, good, good
		closed.Addr = netip.MustParseAddrPort("127.0.0.1:1")
		unknown.Kind = 200
		wrongPortal.Operator = [32]byte{}

		for name, c := range map[string]struct {
			route   tunnel.Route
			reached tunnel.Stage
			err     error
		}{
			"closed port":     {closed, tunnel.ReachedNothing, nil},
			"unknown carrier": {unknown, tunnel.ReachedNothing, nil},
			"full":            {full, tunnel.ReachedRelay, tunnel.ErrRelayFull},
			"cut off":         {cutOff, tunnel.ReachedRelay, nil},
			"wrong portal":    {wrongPortal, tunnel.ReachedRelay, tunnel.ErrWrongPortal},
		} {
			reached, err := dialStage(w.ctx, dialer, c.route)
			if err == nil || reached != c.reached || c.err != nil && !errors.Is(err, c.err) {
				t.Errorf("%s: %v", name, err)
			} else if strings.Contains(err.Error(), "127.") {
				t.Errorf("%s: the error names an address: %v", name, err)
			}
		}
		if err := tunnelserver.Probe(w.ctx, dialer, good); err != nil || w.server.Sessions() != 0 {
			t.Errorf("a probe left %d sessions, error %v", w.server.Sessions(), err)
		}
	})
}

// QUIC can be made to keep thirty times what it is sent, and anyone's relay can call for probes.
func TestAProbeTakesLittleFromARelayOnUDP(t *testing.T) {
	w := newWorld(t)
	w.kind = kinds.UDP
	// Each TLS record is read whole, so no allowance for unread bytes stops these.
	route, _ := w.relayWith(tunnel.RelayConfig{Forward: func(_ context.Context, c net.Conn) {
		c.Write([]byte{22, 3, 3, 0, 4, 2, 0, 0xff, 0xff}) // begins a ServerHello of 65,535 bytes
		for range 5 {
			c.Write(append([]byte{22, 3, 3, 0x40, 0}, make([]byte, 0x4000)...))
		}
		io.Copy(io.Discard, c)
	}})
	var taken atomic.Int64
	counting := dialer
	counting.Sockets.DialUDP = func(ctx context.Context, addr string) (net.Conn, error) {
		socket, err := dialer.Sockets.DialUDP(ctx, addr)
		return countedConn{socket, &taken}, err
	}
	const most = 32<<10 + 1500
	if err := tunnelserver.Probe(w.ctx, counting, route); err == nil || taken.Load() > most || taken.Load() < most/2 {
		t.Errorf("the probe took in %d bytes, error %v", taken.Load(), err)
	}
}

type countedConn struct {
	net.Conn
	read *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestAGreetingTakesNoPlace(t *testing.T) {
	onEachKind(t, func(t *testing.T, w *world) {
		route, _ := w.relayWith(tunnel.RelayConfig{Admit: func(string) bool {
			t.Error("the relay looked for room")
			return false
		}})
		if err := tunnelserver.Handshake(w.ctx, dialer, route); err != nil {
			t.Fatal(err)
		}
		// Nor can one be held open.
		conn := must(route.DialRelay(w.ctx, dialer, nil))
		defer conn.Close()
		if n, err := conn.Read(make([]byte, 1)); n > 0 || err == nil {
			t.Errorf("read %d bytes, error %v", n, err)
		}
	})
}

// Or a client that stalls its portal could keep all that QUIC held for it in memory.
func TestAStalledForwardEndsWithItsFlow(t *testing.T) {
	tier.Slow(t)
	w := newWorld(t)
	w.kind = kinds.UDP
	ended := make(chan struct{})
	route, _ := w.relayWith(tunnel.RelayConfig{Forward: func(ctx context.Context, conn net.Conn) {
		conn.Write([]byte{1})
		<-ctx.Done()
		close(ended)
	}})
	conn := must(route.DialRelay(w.ctx, dialer, []byte{1}))
	must(conn.Read(make([]byte, 1)))
	conn.Close() // which gives up on the relay after some seconds
	if <-ended; w.ctx.Err() != nil {
		t.Error("the relay kept the connection")
	}
}

// A hangingUp connection says that it has no more to send after its first flight.
// A relay that refuses it then closes, where it would otherwise wait for ever.
type hangingUp struct{ *net.TCPConn }

func (c hangingUp) Read(p []byte) (int, error) {
	c.CloseWrite()
	return c.TCPConn.Read(p)
}

func TestAWrongKeyOrSecretReachesOnlyTheAddress(t *testing.T) {
	w := newWorld(t)
	good, _ := w.relay(w.server, nil)
	other, _ := w.relay(w.server, nil)
	wrongKey, wrongSecret, impatient := good, good, dialer
	wrongKey.Public, wrongSecret.Secret = other.Public, other.Secret
	impatient.Sockets.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
		return hangingUp{must(dialTCP(ctx, addr)).(*net.TCPConn)}, nil
	}
	for _, route := range []tunnel.Route{wrongKey, wrongSecret} {
		if reached, err := dialStage(w.ctx, impatient, route); err == nil || reached != tunnel.ReachedAddress {
			t.Errorf("got %v", err)
		}
	}
}

func TestDialEndsWithItsContext(t *testing.T) {
	onEachKind(t, func(t *testing.T, w *world) {
		ctx, cancel := context.WithCancel(w.ctx)
		defer cancel()
		route, _ := w.relayWith(tunnel.RelayConfig{Forward: func(_ context.Context, c net.Conn) { io.Copy(io.Discard, c) }})
		var stages []tunnel.Stage
		_, err := tunnel.Dial(ctx, dialer, route, func(s tunnel.Stage) {
			if stages = append(stages, s); s == tunnel.ReachedRelay {
				cancel()
			}
		})
		if !errors.Is(err, context.Canceled) || !slices.Equal(stages, []tunnel.Stage{tunnel.ReachedAddress, tunnel.ReachedRelay}) {
			t.Errorf("stages %v, error %v", stages, err)
		}
	})
}

// A deafConn receives nothing.
type deafConn struct {
	net.Conn
	waiting func()
}

func (r deafConn) Read([]byte) (int, error) {
	r.waiting()
	return 0, io.EOF
}

func TestPortalsHelloTravelsInTheFirstFlight(t *testing.T) {
	w := newWorld(t)
	forwarded := make(chan error, 1)
	route, _ := w.relayWith(tunnel.RelayConfig{Forward: func(_ context.Context, c net.Conn) {
		var record struct {
			Kind, Major, Minor byte
			Length             uint16
		}
		err := binary.Read(c, binary.BigEndian, &record)
		if err == nil {
			_, err = io.CopyN(io.Discard, c, int64(record.Length))
		}
		forwarded <- err
	}})
	deaf := dialer
	wait := sync.OnceFunc(func() {
		if err := <-forwarded; err != nil {
			t.Error("the first flight did not hold a whole TLS record:", err)
		}
	})
	deaf.Sockets.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
		return deafConn{must(dialTCP(ctx, addr)), wait}, nil
	}
	tunnel.Dial(w.ctx, deaf, route, nil)
}

func TestIdleScannersKeepNobodyOut(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	before := w.session(route)
	var idle []net.Conn
	const maxScanners = 8192
	for range maxScanners + 1 {
		idle = append(idle, must(dialTCP(w.ctx, route.Addr.String())))
		defer idle[len(idle)-1].Close()
	}
	idle[0].Read(make([]byte, 1)) // returns when the relay closes it
	w.checkEcho(before, 10)
	w.checkEcho(w.session(route), 10)
}

func TestClosedConnectionIsFreed(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.portal(0), nil)
	var raw weak.Pointer[net.TCPConn]
	dial := dialer
	dial.Sockets.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dialTCP(ctx, addr)
		raw = weak.Make(conn.(*net.TCPConn))
		return conn, err
	}
	if err := tunnelserver.Probe(t.Context(), dial, route); err != nil {
		t.Fatal(err)
	}
	w.eventually("the connection is freed", func() bool {
		purgeStoppedTimers()
		runtime.GC()
		return raw.Value() == nil
	})
}

// purgeStoppedTimers makes the runtime let go of stopped timers, and
// so of all that they refer to. Each processor does
// that only once they are a quarter of its timers.
func purgeStoppedTimers() {
	var workers sync.WaitGroup
	for range 2 * runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			timers := make([]*time.Timer, 1000)
			for i := range timers {
				timers[i] = time.AfterFunc(time.Hour, func() {})
			}
			for _, timer := range timers {
				timer.Stop()
			}
		})
	}
	workers.Wait()
}

// A slowListener takes until finish is closed to let its address go. Like a
// socket, it makes only the first caller of Close wait for that.
type slowListener struct {
	net.Listener
	closing, finish chan struct{}
	taken           atomic.Bool
}

func (l *slowListener) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l *slowListener) Close() error {
	if !l.taken.Swap(true) {
		close(l.closing)
		<-l.finish
	}
	return nil
}

func TestARelayHasFreedItsAddressWhenItStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ln := &slowListener{closing: make(chan struct{}), finish: make(chan struct{})}
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan struct{})
		go func() {
			tunnel.ServeRelay(ctx, ln, tunnel.RelayConfig{})
			close(stopped)
		}()
		if cancel(); isClosed(stopped) {
			t.Error("it stopped while its listener was still closing")
		}
		close(ln.finish)
		<-stopped
	})
}

func isClosed(c <-chan struct{}) bool {
	synctest.Wait()
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestARelayCarriesASessionOverABraid(t *testing.T) {
	onEachKind(t, func(t *testing.T, w *world) {
		route, _ := w.relay(w.server, nil)
		route.Tried = func(bool) {}
		w.checkEcho(w.session(route), 50_000)
	})
}
