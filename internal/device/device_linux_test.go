package device

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proxy"
	"example.com/hopscotch/internal/tunnel"
)

const patience = 2 * time.Minute

// A machine is a network namespace whose only way out is a TUN. The test plays its programs, and the tunnel.
type machine struct {
	t       *testing.T
	sites   chan *end
	refuses atomic.Bool
	asked   atomic.Value // the last target
	stop    func()
}

// An end is one of a stream's, which has no buffer.
type end struct {
	net.Conn
	in  *bufio.Reader
	r   *io.PipeReader
	out *io.PipeWriter
}

func (e *end) AwaitRead()                       { e.in.Peek(1) }
func (e *end) Read(p []byte) (int, error)       { return e.in.Read(p) }
func (e *end) Write(p []byte) (int, error)      { return e.out.Write(p) }
func (e *end) CloseWrite() error                { return e.out.Close() }
func (e *end) Close() error                     { return errors.Join(e.out.Close(), e.r.Close()) }
func (e *end) Abort()                           { e.out.CloseWithError(syscall.ECONNRESET) }
func (e *end) SetWriteDeadline(time.Time) error { return nil }

func (m *machine) dialTunnel(_ context.Context, network, target string) (net.Conn, error) {
	m.asked.Store(target)
	up, toSite := io.Pipe()
	down, toProgram := io.Pipe()
	near, far := &end{nil, bufio.NewReader(down), down, toSite}, &end{nil, bufio.NewReader(up), up, toProgram}
	go func() {
		switch {
		case m.refuses.Load():
			toProgram.CloseWithError(tunnel.ErrRefused)
		case network == "udp":
			io.Copy(toProgram, up)
		case strings.HasSuffix(target, tunnel.ConfirmSuffix):
			far.Write([]byte{0})
			fallthrough
		default:
			m.sites <- far
		}
	}()
	return near, nil
}

func newMachine(t *testing.T) *machine {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Skipf("needs root, to make a network namespace: %v", err)
	}
	created, err := tun.CreateTUN("tun", MTU)
	if err != nil {
		t.Skipf("needs a TUN: %v", err)
	}
	if out, err := exec.Command("sh", "-ec", "ip link set tun up; ip address add "+IPv4+" dev tun; ip route add default dev tun").CombinedOutput(); err != nil {
		t.Skipf("needs ip: %s", out)
	}
	m, served := &machine{t: t, sites: make(chan *end, 1)}, make(chan error)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		served <- Serve(ctx, created, Config{Tunnel: m.dialTunnel, Direct: new(proxy.Direct), Host: new(host.Host), NameServers: func() []netip.Addr { return nil }})
	}()
	m.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(m.stop)
	return m
}

func (m *machine) connect() (program *net.TCPConn, site *end) {
	conn, err := net.Dial("tcp", "192.0.2.1:80")
	if err != nil {
		m.t.Fatal(err)
	}
	m.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	return conn.(*net.TCPConn), <-m.sites
}

func TestAnAnswerFollowsAHalfCloseWhileOthersStall(t *testing.T) {
	m, sent := newMachine(t), make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(sent)
	var programs []*net.TCPConn
	for range 5 {
		program, site := m.connect()
		go func() {
			got, _ := io.ReadAll(site)
			site.Write(got)
			site.Close()
		}()
		program.Write(sent)
		program.CloseWrite()
		programs = append(programs, program)
	}
	for _, program := range slices.Backward(programs) {
		if got, err := io.ReadAll(program); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("got %d bytes: %v", len(got), err)
		}
	}
}

func TestAFailureNeverLooksLikeTheEnd(t *testing.T) {
	m := newMachine(t)
	for range 20 { // A Write that is under way may be the one that is told.
		program, site := m.connect()
		go io.Copy(site, rand.NewChaCha8([32]byte{}))
		io.CopyN(io.Discard, program, 50_000)
		tunnel.Abort(program)
		if _, err := io.ReadAll(site); err == nil {
			t.Fatal("the site took a program's reset for the end")
		}
	}
	for _, fail := range []func(site net.Conn){tunnel.Abort, func(net.Conn) { m.stop() }} {
		program, site := m.connect()
		site.Write([]byte("the beginning"))
		fail(site)
		if _, err := io.ReadAll(program); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the program got %v", err)
		}
	}
}

func TestEndedConnectionsLeaveTheirPlaces(t *testing.T) {
	m := newMachine(t)
	for i := range 3 * (maxConns + 1) {
		program, site := m.connect()
		site.Write([]byte{0})
		program.Read(make([]byte, 1))
		switch i % 3 {
		case 0:
			site.CloseWrite()
			io.ReadAll(program)
		case 1:
			program.SetLinger(0)
		}
		program.Close()
		io.ReadAll(site)
		site.Close()
	}
}

func TestAConnectionThatFindsNoPlaceWaitsForOne(t *testing.T) {
	m := newMachine(t)
	var ending []*end
	for range maxConns { // Their sites have yet to hear that they are closed.
		program, site := m.connect()
		program.CloseWrite()
		ending = append(ending, site)
	}
	time.AfterFunc(100*time.Millisecond, func() { ending[0].Close() })
	m.connect()
}

func TestOnlyAnAddressThatHasJustWorkedIsSparedTheWait(t *testing.T) {
	m := newMachine(t)
	for _, want := range []string{"192.0.2.1:80" + tunnel.ConfirmSuffix, "192.0.2.1:80"} {
		if m.connect(); m.asked.Load() != want {
			t.Errorf("it asked for %v, not %s", m.asked.Load(), want)
		}
	}
	m.refuses.Store(true)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if conn, err := net.Dial("tcp", "192.0.2.1:80"); errors.Is(err, syscall.ECONNREFUSED) {
			return
		} else if err == nil {
			io.ReadAll(conn)
			conn.Close()
		}
	}
	t.Error("a site that refuses still seems to accept")
}

// QUIC hands the kernel many datagrams at once, and the TUN passes them on as one.
func TestABatchOfDatagramsIsCarried(t *testing.T) {
	newMachine(t)
	const size, count = 1200, 50
	conn, err := (&net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, size) })
	}}).Dial("udp", "192.0.2.1:443")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	conn.(*net.UDPConn).SetReadBuffer(1 << 20)
	sent, got := make([]byte, size*count), make([]byte, 2*size)
	rand.NewChaCha8([32]byte{}).Read(sent)
	conn.Write(sent)
	for want := range slices.Chunk(sent, size) {
		if n, err := conn.Read(got); !bytes.Equal(got[:n], want) {
			t.Fatalf("got %d bytes: %v", n, err)
		}
	}
}

func TestAResetDoesNotOvertakeAnAnswer(t *testing.T) {
	const size = 300_000
	m := newMachine(t)
	for range 50 {
		program, site := m.connect()
		go func() { site.Write(make([]byte, size)); site.Abort() }()
		if n, err := io.Copy(io.Discard, program); n != size || !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("the program got %d bytes, and then %v", n, err)
		}
	}
}
