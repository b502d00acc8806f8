// Package censor is the adversary of a live run: its eyes, its clients and its
// relays. It knows only what its own members receive, store or can decrypt.
//
// One thing is made easier for it. Rather than guess which bytes are addresses,
// it is told which addresses to look for, and learns one if it appears in any
// usual encoding. That can only overstate what a real censor would learn.
package censor

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/varnia/history"
)

// Canary is text for clients to send through their tunnels. A relay that sees
// it can read what it carries.
const Canary = "varnia-canary-5f3c9a17"

// Bounds on the plaintext that is kept for the checker, for each member.
const (
	sampleMessages = 128
	sampleBytes    = 8 << 10
)

// contextBytes is how much is kept on each side of a place where an address begins.
const contextBytes = 48

// An Eye gathers what the members in one process see, and logs it. It is safe
// for concurrent use.
type Eye struct {
	log     *history.Writer
	learned func(netip.AddrPort)
	sieve   sieve

	mu    sync.Mutex
	known map[sighting]bool
	seen  map[history.Member]*seen
}

type sighting struct {
	by    history.Member
	addr  netip.AddrPort
	short int
}

// seen sums up one member's traffic.
type seen struct {
	bytes    int64
	canaries int
	messages int
	sample   [][]byte // a uniform sample of the messages
}

// NewEye returns an Eye that calls learned when a hostile member first sees an
// address. The port is zero if it saw only an IP address.
func NewEye(log *history.Writer, learned func(netip.AddrPort)) *Eye {
	return &Eye{log: log, learned: learned, known: map[sighting]bool{}, seen: map[history.Member]*seen{}}
}

// Seek adds an address to look for. With port zero it stands for its IP address.
func (e *Eye) Seek(addr netip.AddrPort) { e.sieve.add(addr) }

// Learn records that a hostile member has come to know an address.
func (e *Eye) Learn(by history.Member, addr netip.AddrPort, how string) {
	addr = netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
	if e.note(history.Learned{By: by, Addr: addr, How: how}) {
		e.learned(addr)
	}
}

// note logs a sighting, and reports whether it is new.
func (e *Eye) note(l history.Learned) bool {
	s := sighting{l.By, l.Addr, l.Short}
	e.mu.Lock()
	fresh := !e.known[s]
	e.known[s] = true
	e.mu.Unlock()
	if fresh {
		l.At = time.Now()
		e.log.Log(l)
	}
	return fresh
}

// noteMatch logs a match with the bytes around it, and reports whether it is new.
func (e *Eye) noteMatch(by history.Member, b []byte, m match, how string) bool {
	around := fmt.Sprintf("%x|%x", b[max(0, m.at-contextBytes):m.at], b[m.at:min(len(b), m.at+contextBytes)])
	return e.note(history.Learned{By: by, Addr: m.addr, How: how, Short: m.short, Context: around})
}

// Saw searches a message that a hostile member received or decrypted.
func (e *Eye) Saw(by history.Member, message []byte) { e.search(by, message, true) }

func (e *Eye) search(by history.Member, b []byte, sample bool) {
	e.searchAt(netip.AddrPort{}, by, b, sample)
}

// searchAt searches bytes that arrived at the member's own end of a connection.
func (e *Eye) searchAt(own netip.AddrPort, by history.Member, b []byte, sample bool) {
	for _, m := range e.sieve.find(b, own) {
		// Four bytes alone are chance too often for a censor to act on.
		if e.noteMatch(by, b, m, "in its traffic") && m.short != 4 {
			e.learned(m.addr)
		}
	}
	canaries := bytes.Count(b, []byte(Canary))

	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.seen[by]
	if s == nil {
		s = &seen{}
		e.seen[by] = s
	}
	s.bytes += int64(len(b))
	s.canaries += canaries
	if !sample {
		return
	}
	s.messages++
	b = b[:min(len(b), sampleBytes)]
	if len(s.sample) < sampleMessages {
		s.sample = append(s.sample, bytes.Clone(b))
	} else if i := rand.IntN(s.messages); i < sampleMessages {
		s.sample[i] = bytes.Clone(b)
	}
}

// SearchDir searches the files of a member, hostile or not, once the run is
// over. What it finds is for the checker, and is not blocked.
func (e *Eye) SearchDir(by history.Member, dir string) error {
	searched := history.Searched{By: by, What: "disk"}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		searched.Bytes += int64(len(content))
		for _, m := range e.sieve.find(content, netip.AddrPort{}) {
			e.noteMatch(by, content, m, "in its file "+entry.Name())
		}
		return err
	})
	e.log.Log(searched)
	return err
}

// Close logs how much each member saw.
func (e *Eye) Close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for by, s := range e.seen {
		e.log.Log(history.Searched{
			By: by, What: "traffic", Bytes: s.bytes, Canaries: s.canaries,
			Sample: e.log.Intern(bytes.Join(s.sample, nil)),
		})
	}
	clear(e.seen)
}

// Tap returns a Host like h for a hostile member. The Eye learns every address
// that it dials or is dialled from, and searches all that it reads.
func (e *Eye) Tap(by history.Member, h *host.Host) *host.Host {
	tapped := &host.Host{
		NowFunc:  h.Now,
		DialFunc: e.tapDial(by, h.Dial),
		ListenFunc: func(addr string) (net.Listener, error) {
			ln, err := h.Listen(addr)
			if err != nil {
				return nil, err
			}
			return &tappedListener{ln, e, by}, nil
		},
	}
	sockets := h.Sockets()
	if sockets.DialUDP != nil {
		tapped.DialUDPFunc = e.tapDial(by, sockets.DialUDP)
	}
	if sockets.ListenUDP != nil {
		tapped.ListenUDPFunc = func(addr string) (net.PacketConn, error) {
			socket, err := sockets.ListenUDP(addr)
			if err != nil {
				return nil, err
			}
			return &tappedSocket{socket, e, by}, nil
		}
	}
	return tapped
}

type dialFunc = func(ctx context.Context, addr string) (net.Conn, error)

func (e *Eye) tapDial(by history.Member, dial dialFunc) dialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if to, err := netip.ParseAddrPort(addr); err == nil {
			e.Learn(by, to, "dialled it")
		}
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return &tappedConn{conn, e, by}, nil
	}
}

type tappedSocket struct {
	net.PacketConn
	eye *Eye
	by  history.Member
}

func (s *tappedSocket) ReadFrom(p []byte) (int, net.Addr, error) {
	n, from, err := s.PacketConn.ReadFrom(p)
	if err == nil {
		s.eye.Learn(s.by, netip.AddrPortFrom(addrPortOf(from).Addr(), 0), "was dialled from it")
		s.eye.searchAt(addrPortOf(s.LocalAddr()), s.by, p[:n], false)
	}
	return n, from, err
}

// addrPortOf returns a TCP or UDP address, and zero for any other.
func addrPortOf(addr net.Addr) netip.AddrPort {
	if ip, ok := addr.(interface{ AddrPort() netip.AddrPort }); ok {
		return ip.AddrPort()
	}
	return netip.AddrPort{}
}

type tappedListener struct {
	net.Listener
	eye *Eye
	by  history.Member
}

func (l *tappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if from, err := netip.ParseAddrPort(conn.RemoteAddr().String()); err == nil {
		l.eye.Learn(l.by, netip.AddrPortFrom(from.Addr(), 0), "was dialled from it")
	}
	return &tappedConn{conn, l.eye, l.by}, nil
}

type tappedConn struct {
	net.Conn
	eye *Eye
	by  history.Member
}

func (c *tappedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.eye.searchAt(addrPortOf(c.LocalAddr()), c.by, p[:n], false)
	return n, err
}

// Overhear returns a wrapper for connections whose plaintext a hostile member reads.
func (e *Eye) Overhear(by history.Member) func(net.Conn) net.Conn {
	return func(conn net.Conn) net.Conn { return &tappedConn{conn, e, by} }
}
