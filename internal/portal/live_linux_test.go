package portal_test

// These are the attackers of testdata/live.sh, which runs them against real processes in a
// network namespace, and judges the result. By themselves they are skipped.

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/mux"
	"example.com/hopscotch/internal/tunnel/resumable"
	"example.com/hopscotch/internal/uplink"
)

func liveLink(t *testing.T) (link uplink.Link, count int) {
	link, err := uplink.ParseLink(os.Getenv("LIVE_LINK"))
	if err != nil {
		t.Skip("testdata/live.sh runs this")
	}
	count, _ = strconv.Atoi(os.Getenv("LIVE_COUNT"))
	return link, count
}

// liveRoute returns what any user of a relay knows. It takes it from the relay's key, to spare a lookup.
func liveRoute(t *testing.T, link uplink.Link, kind kinds.Kind) tunnel.Route {
	var seed record.Seed
	text, _ := os.ReadFile(os.Getenv("LIVE_RELAY_KEY"))
	if err := seed.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		t.Fatal(err)
	}
	return tunnel.RouteTo(relay.NewIdentity(seed, netip.MustParseAddrPort(os.Getenv("LIVE_RELAY")), kind, "").Contact, link.Operator)
}

func liveDialer(h *host.Host) carrier.Dialer {
	return carrier.Dialer{Sockets: h.Sockets(), Now: time.Now, Span: func() timebound.Span { return timebound.Exactly(time.Now()) }}
}

func TestLiveCompressedCertificate(t *testing.T) {
	link, calls := liveLink(t)
	addr := netip.MustParseAddrPort(os.Getenv("LIVE_OWN"))
	id := relay.NewIdentity(record.NewSeed(), addr, kinds.Web, "example.org")
	ln, err := net.Listen("tcp", addr.String())
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	var sent atomic.Int64
	certificates, _ := strconv.Atoi(os.Getenv("LIVE_CERTIFICATES"))
	go serveCertificate(ln, compressedCertificate(certificates), &sent)
	a := id.Application(link.Operator, nil)
	apply := func() (d uplink.Decision) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		enroller := uplink.Enroller(link.Network, link.Operator, link.Enrollers[0])
		if conn, err := uplink.Dial(ctx, &host.Host{Bind: addr.Addr()}, enroller, id.Signer, time.Now()); err == nil {
			defer conn.Close()
			uplink.Exchange(ctx, conn, a, &d)
		}
		return d
	}
	asked := apply()
	a.Puzzle = asked.Puzzle
	a.Solution, _ = puzzle.Solve(t.Context(), asked.Puzzle[:], asked.Price)
	apply()
	began := time.Now()
	var calling sync.WaitGroup
	for range calls {
		calling.Go(func() { apply() })
	}
	calling.Wait()
	fmt.Printf("one puzzle, %d applications, %d bytes in answer to the calls back, %v\n", calls, sent.Load(), time.Since(began).Round(time.Second))
}

// One session leaves a download unacknowledged, and resumes it on connection after connection, without reading.
// Each fills its window at the relay. It then sends until the relay's copying to the portal blocks, and resets.
func TestLiveAbandonedConnections(t *testing.T) {
	link, connections := liveLink(t)
	route := liveRoute(t, link, kinds.TCP)
	source, err := net.Listen("tcp", os.Getenv("LIVE_OWN"))
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	go func() {
		for conn, err := source.Accept(); err == nil; conn, err = source.Accept() {
			go io.Copy(conn, rand.Reader)
		}
	}()
	hello := resumable.Hello{Version: resumable.Version}
	rand.Read(hello.Session[:])
	dial := func() (*tunnel.Conn, *net.TCPConn) {
		var raw net.Conn
		h := &host.Host{DialFunc: func(ctx context.Context, addr string) (_ net.Conn, err error) {
			narrow := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
				return c.Control(func(fd uintptr) {
					syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
					syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 536)
				})
			}}
			raw, err = narrow.DialContext(ctx, "tcp", addr)
			return struct{ net.Conn }{raw}, err // A bare socket would be given a client's short queue, and its writes would block.
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		conn, err := tunnel.Dial(ctx, liveDialer(h), route, nil)
		if err != nil {
			t.Fatalf("connection %d: %v", hello.Turn, err)
		}
		conn.TLS.Write(hello.Encode())
		hello.Turn++
		return conn, raw.(*net.TCPConn)
	}
	last, lastRaw := dial()
	target := append([]byte{byte(len(source.Addr().String()))}, source.Addr().String()...)
	request := encode(mux.Frame{Kind: mux.Open, Stream: 1}, mux.Frame{Kind: mux.Window, Stream: 1, Value: 4 << 20}, mux.Frame{Kind: mux.Data, Stream: 1, Payload: target})
	last.TLS.Write(slices.Concat(make([]byte, 18), []byte{byte(len(request))}, request))
	if _, err := io.CopyN(io.Discard, last.TLS, 1<<20); err != nil {
		t.Fatal("there is no download to abandon: ", err)
	}
	began := time.Now()
	var abandoning sync.WaitGroup
	room := make(chan struct{}, 32)
	for range connections {
		time.Sleep(75 * time.Millisecond) // for the portal to fill the window
		conn, raw := last, lastRaw
		last, lastRaw = dial()
		room <- struct{}{}
		abandoning.Go(func() {
			time.Sleep(50 * time.Millisecond)
			conn.TLS.Write(make([]byte, 290<<10))
			time.Sleep(2600 * time.Millisecond)
			raw.SetLinger(0)
			raw.Close()
			<-room
		})
	}
	abandoning.Wait()
	fmt.Printf("%d connections in %v; all but one are closed\n", connections, time.Since(began).Round(time.Second))
}

// So many handshakes a second at the relay's public port, for 40 s.
func TestLiveHandshakes(t *testing.T) {
	link, perSecond := liveLink(t)
	kind, _ := kinds.Parse(os.Getenv("LIVE_CARRIER"))
	route := liveRoute(t, link, kind)
	if os.Getenv("LIVE_STRANGER") != "" { // It lacks the secret, so only the relay's kernel answers.
		route.Secret = carrier.Secret{}
	}
	for began, n := time.Now(), 0; time.Since(began) < 40*time.Second; n++ {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(perSecond))))
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if conn, err := route.DialRelay(ctx, liveDialer(nil), nil); err == nil {
				conn.Close()
			}
		}()
	}
}

// It reaches a portal through the relay twice a second, and says when it could not.
func TestLiveDials(t *testing.T) {
	link, seconds := liveLink(t)
	route := liveRoute(t, link, kinds.TCP)
	var failed []time.Duration
	for began := time.Now(); time.Since(began) < time.Duration(seconds)*time.Second; time.Sleep(time.Second / 2) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if conn, err := tunnel.DialEvenIfFull(ctx, liveDialer(nil), route, nil); err == nil {
			conn.Close()
		} else {
			failed = append(failed, time.Since(began).Round(time.Second))
		}
		cancel()
	}
	fmt.Printf("%s reached no portal at %v\n", route.Addr, failed)
}

// It stands where a client expects its gateway, as the censor can, for 20 s.
func TestLiveFalseGateway(t *testing.T) {
	liveLink(t)
	ln, err := net.Listen("tcp", os.Getenv("LIVE_OWN"))
	if err != nil {
		t.Fatal(err)
	}
	var sent atomic.Int64
	certificates, _ := strconv.Atoi(os.Getenv("LIVE_CERTIFICATES"))
	time.AfterFunc(20*time.Second, func() { ln.Close() })
	serveCertificate(ln, compressedCertificate(certificates), &sent)
	fmt.Printf("sent %d bytes\n", sent.Load())
}
