package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"
	"time"

	"example.com/hopscotch/internal/carrier/carriertest"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// A design starts a relay and a portal with a fountain behind it, the given
// distance apart, and returns how to connect to them.
type design func(servers link) func(over link) session

type session interface {
	open() io.ReadWriter
	// move gives up the connection and dials another.
	move()
	close()
}

func layers() {
	plain := smuxRate(3 * time.Second)
	fmt.Printf("TLS with smux\n  loopback     %6.0f Mbit/s\n", plain)
	measure("tunnel", pipeDesign, plain)
}

func measure(name string, d design, plain float64) {
	fmt.Println(name)
	near := d(link{})
	s := near(link{})
	stream := s.open()
	ask(stream)
	r := rate(stream, 3*time.Second)
	fmt.Printf("  loopback     %6.0f Mbit/s, %.2f of TLS with smux\n", r, r/plain)
	s.close()

	far := d(serverLink)
	began := time.Now()
	s = far(border)
	stream = s.open()
	ask(stream)
	took := time.Since(began)
	fmt.Printf("  first byte   %6d ms, %.1f round trips\n", took.Milliseconds(), float64(took)/float64(border.roundTrip))
	r = rate(stream, 10*time.Second)
	fmt.Printf("  5 Mbit/s     %6.2f Mbit/s, %.0f%% of the link\n", r, 100*r*1e6/border.bitRate)

	busy := make(chan float64)
	go func() { busy <- rate(stream, 4*time.Second) }()
	began = time.Now()
	beside := s.open()
	ask(beside)
	fmt.Printf("  a request    %6d ms beside that download\n", time.Since(began).Milliseconds())
	<-busy

	began = time.Now()
	s.move()
	must(io.CopyN(io.Discard, stream, 500_000))
	fmt.Printf("  next 500 kB  %6d ms after losing the connection\n", time.Since(began).Milliseconds())
	s.close()

	s = far(link{border.roundTrip, 50e6})
	stream = s.open()
	ask(stream)
	fmt.Printf("  50 Mbit/s    %6.1f Mbit/s\n", rate(stream, 10*time.Second))
	s.close()

	near = d(link{}) // the portal has hung up on the last one's warm connection
	const sessions = 500
	before := liveBytes()
	for range sessions {
		defer near(link{}).close()
	}
	time.Sleep(time.Second)
	fmt.Printf("  idle session %6d KiB of heap and stack: client, relay and portal together\n", (liveBytes()-before)/sessions>>10)
}

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc + m.StackInuse)
}

// warm dials without TCP's handshake, as a relay's standing connection to its
// portal does.
func (l link) warm(addr string) func() net.Conn {
	ready := make(chan net.Conn, 2)
	refill := func() { ready <- must(l.dial(context.Background(), addr)) }
	refill()
	return func() net.Conn {
		go refill()
		return <-ready
	}
}

func pipeDesign(servers link) func(link) session {
	operator, key, err := ed25519.GenerateKey(nil)
	check(err)
	portal := must(tunnelserver.New(tunnelserver.Config{Admit: new(admission.Gate).AdmitOwner, Key: key, Dial: link{}.dial}))
	toPortal := servers.warm(serve(func(c net.Conn) { portal.Serve(c, tunnelserver.Origin{}) }))
	id := relay.NewIdentity(record.NewSeed(), netip.AddrPort{}, kinds.TCP, "")
	ln := must(id.Listen(carriertest.SystemSockets(), "127.0.0.1:0", time.Now))
	id.Contact.Addr = netip.MustParseAddrPort(ln.Addr().String())
	go tunnel.ServeRelay(context.Background(), ln, tunnel.RelayConfig{
		Forward: func(_ context.Context, c net.Conn) { tunnel.Join(c, toPortal()) },
	})
	route := tunnel.RouteTo(id.Contact, record.Key(operator))
	target := serve(fountain)
	return func(over link) session {
		s := &pipeSession{target: target, dial: func() *tunnel.Conn {
			return must(tunnel.Dial(context.Background(), relayDialer(over.dial), route, nil))
		}}
		s.conn = s.dial()
		s.Client = tunnel.Over(s.conn)
		return s
	}
}

type pipeSession struct {
	*tunnel.Client
	conn   *tunnel.Conn
	dial   func() *tunnel.Conn
	target string
}

func (s *pipeSession) open() io.ReadWriter { return must(s.Open(context.Background(), s.target)) }
func (s *pipeSession) close()              { s.Close() }

func (s *pipeSession) move() {
	s.conn.Close()
	s.conn = s.dial()
	s.Use(s.conn, false)
}
