package e2e

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

var streamSeed = flag.Uint64("stream-seed", 1, "for the transfers and the faults of TestStreamsAreWholeOrFail")

// A stream delivers exactly the bytes that were sent, or its reader gets an error.
func TestStreamsAreWholeOrFail(t *testing.T) {
	tier.Slow(t)
	n := startDemo(t)
	n.browse(n.client)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	var ways []*way
	for i := range 18 {
		w := &way{t: t, proxy: n.client.Addrs["socks"], protocol: []string{"SOCKS", "CONNECT", "plain"}[i%3], upload: i%2 == 1}
		ways = append(ways, w)
		r := rand.New(rand.NewPCG(*streamSeed, uint64(i)))
		running.Go(func() {
			for ctx.Err() == nil {
				w.transfer(ctx, r)
			}
		})
	}

	type fault struct{ role, kind string }
	var faults []fault
	for _, role := range []string{"relay", "portal", "client"} {
		for _, kind := range []string{"cut", "pause", "stop", "kill"} {
			faults = append(faults, fault{role, kind})
		}
	}
	r := rand.New(rand.NewPCG(*streamSeed, 100))
	r.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	for _, f := range faults {
		time.Sleep(time.Duration(300+r.IntN(700)) * time.Millisecond)
		t.Log(f)
		switch members := n.all(f.role); f.kind {
		case "cut":
			n.cutOff(members)
		case "pause":
			signalAll(t, syscall.SIGSTOP, members)
			time.Sleep(time.Duration(500+r.IntN(2000)) * time.Millisecond)
			signalAll(t, syscall.SIGCONT, members)
		case "stop":
			n.end(syscall.SIGTERM, members...)
			n.run(members...)
		case "kill":
			n.kill(members...)
			n.run(members...)
		}
		n.browse(n.client)
	}
	for _, w := range ways { // Failing every transfer would keep the promise too.
		before := w.whole.Load()
		eventually(t, fmt.Sprint("a whole ", w), func() error {
			if w.whole.Load() == before {
				return errors.New("none since the last fault")
			}
			return nil
		})
		t.Logf("%v: %d whole, %d failed after some bytes", w, w.whole.Load(), w.broken.Load())
	}
}

func signalAll(t *testing.T, signal syscall.Signal, members []*member) {
	for _, m := range members {
		check(t, syscall.Kill(m.PID, signal))
	}
}

// cutOff resets the connections that carry the tunnel to the members. It needs ss, and root.
func (n *network) cutOff(members []*member) {
	if members[0] == n.client { // Its connections are those to the relays.
		members = n.all("relay")
	}
	cut := 0
	defer func() { n.t.Logf("cut %d connections", cut) }()
	for _, m := range members {
		for _, name := range []string{"listen", "ingress"} {
			if addr := m.Addrs[name]; addr != "" {
				if out, err := exec.Command("ss", "--kill", "--tcp", "state", "established", "dst", addr).CombinedOutput(); err != nil {
					n.t.Logf("NOT CUT OFF: %v: %s", err, out)
				} else {
					cut += bytes.Count(out, []byte(addr))
				}
			}
		}
	}
}

// A way is one direction through one of the proxy's protocols.
type way struct {
	t               *testing.T
	proxy, protocol string
	upload          bool
	whole, broken   atomic.Int64
}

func (w *way) String() string {
	return w.protocol + map[bool]string{false: " download", true: " upload"}[w.upload]
}

// A plan is what one transfer's ends will do.
type plan struct {
	content          []byte
	piece            int
	aborts           bool // the sender resets in place of its last piece
	slow, talks      bool // the reader pauses, or sends bytes the other way
	old, chunked     bool // a plain download is asked for in HTTP/1.0, or is answered in chunks
	readerSawAnError atomic.Bool
}

// transfer makes one transfer, and judges what its reader got.
func (w *way) transfer(ctx context.Context, r *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	coin := func() bool { return r.IntN(2) == 0 }
	p := &plan{content: make([]byte, 1+r.IntN(1<<(10+r.IntN(12)))), aborts: r.IntN(6) == 0, slow: coin(), talks: coin(), old: coin(), chunked: coin()}
	p.piece = 1 + len(p.content)/(1+r.IntN(40))
	rand.NewChaCha8([32]byte{byte(r.Uint32()), byte(r.Uint32())}).Read(p.content)

	// It has an address of its own, or an earlier transfer that was held up might arrive at its port.
	ln, err := net.Listen("tcp", fmt.Sprintf("127.0.%d.%d:0", 1+r.IntN(250), 1+r.IntN(250)))
	if err != nil {
		w.t.Error(err)
		return
	}
	defer ln.Close()
	dialed, err := net.Dial("tcp", w.proxy)
	if err != nil {
		time.Sleep(50 * time.Millisecond)
		return
	}
	program := dialed.(*net.TCPConn)
	context.AfterFunc(ctx, func() { ln.Close(); reset(program) })
	fromProxy := bufio.NewReader(program)
	if !w.ask(program, fromProxy, netip.MustParseAddrPort(ln.Addr().String()), p) {
		return
	}
	ln.(*net.TCPListener).SetDeadline(time.Now().Add(3 * time.Second))
	accepted, err := ln.Accept()
	if err != nil {
		return
	}
	site := accepted.(*net.TCPConn)
	context.AfterFunc(ctx, func() { reset(site) })

	sender, receiver, in, chunked := site, program, io.Reader(fromProxy), false
	if w.upload {
		sender, receiver, in = program, site, site
	}
	if w.protocol == "plain" {
		request, err := http.ReadRequest(bufio.NewReader(site))
		if err != nil {
			return
		}
		if chunked = w.upload || p.chunked; w.upload {
			if in = request.Body; p.talks {
				p.say(site, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n")
			}
		} else {
			io.WriteString(site, "HTTP/1.1 200 OK\r\n"+map[bool]string{true: "Transfer-Encoding: chunked\r\n"}[chunked]+"\r\n")
			answer, err := http.ReadResponse(fromProxy, nil)
			if err != nil || answer.StatusCode != http.StatusOK {
				return
			}
			in = answer.Body
		}
		p.talks = false
	}
	go p.send(sender, chunked)
	got, err := p.receive(in, receiver)
	switch {
	case !bytes.HasPrefix(p.content, got):
		w.t.Errorf("%v: the %d bytes that were read are not the first of the %d that were sent", w, len(got), len(p.content))
	case err != nil || p.readerSawAnError.Load():
		w.broken.Add(int64(min(len(got), 1)))
	case len(got) < len(p.content):
		w.t.Errorf("%v: a clean end after %d bytes of %d (the sender reset: %v)", w, len(got), len(p.content), p.aborts)
	default:
		w.whole.Add(1)
	}
}

func reset(conn *net.TCPConn) {
	conn.SetLinger(0)
	conn.Close()
}

// ask makes the request of the proxy, and reports whether bytes may follow.
func (w *way) ask(program net.Conn, fromProxy *bufio.Reader, site netip.AddrPort, p *plan) bool {
	switch {
	case w.protocol == "SOCKS":
		program.Write(slices.Concat([]byte{5, 1, 0, 5, 1, 0, 1}, site.Addr().AsSlice(), []byte{byte(site.Port() >> 8), byte(site.Port())}))
		var reply [12]byte
		_, err := io.ReadFull(fromProxy, reply[:])
		return err == nil && reply[3] == 0
	case w.protocol == "CONNECT":
		fmt.Fprintf(program, "CONNECT %v HTTP/1.1\r\nHost: site\r\n\r\n", site)
		answer, err := http.ReadResponse(fromProxy, nil)
		return err == nil && answer.StatusCode == http.StatusOK
	case w.upload:
		fmt.Fprintf(program, "PUT http://%v/ HTTP/1.1\r\nHost: site\r\nTransfer-Encoding: chunked\r\n\r\n", site)
	case p.old:
		fmt.Fprintf(program, "GET http://%v/ HTTP/1.0\r\n\r\n", site)
	default:
		fmt.Fprintf(program, "GET http://%v/ HTTP/1.1\r\nHost: site\r\n\r\n", site)
	}
	return true
}

// send ends the content cleanly only if all of it was written.
func (p *plan) send(conn *net.TCPConn, chunked bool) {
	go io.Copy(io.Discard, conn)
	out := io.Writer(conn)
	if chunked {
		out = httputil.NewChunkedWriter(conn)
	}
	for rest := p.content; len(rest) > 0; rest = rest[min(p.piece, len(rest)):] {
		if p.aborts && len(rest) <= p.piece {
			reset(conn)
		}
		if _, err := out.Write(rest[:min(p.piece, len(rest))]); err != nil {
			reset(conn)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
	if chunked {
		io.WriteString(conn, "0\r\n\r\n")
	} else {
		conn.CloseWrite()
	}
}

func (p *plan) receive(in io.Reader, conn net.Conn) (got []byte, err error) {
	buf := make([]byte, 64<<10)
	for {
		n, err := in.Read(buf)
		if got = append(got, buf[:n]...); err == io.EOF {
			return got, nil
		} else if err != nil {
			return got, err
		}
		if p.talks {
			p.say(conn, "x")
		}
		if p.slow {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// say writes at the reader's end. The kernel reports a reset only once, and that may be here.
func (p *plan) say(conn net.Conn, text string) {
	if _, err := io.WriteString(conn, text); errors.Is(err, syscall.ECONNRESET) {
		p.readerSawAnError.Store(true)
	}
}
