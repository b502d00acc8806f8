//go:build audit

package main

// Many streams of every shape in each session, with both ends' bytes compared, while relays and portals fail.

import (
	"bytes"
	"errors"
	"io"
	mrand "math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var flowSite = &net.TCPAddr{IP: net.IPv4(127, 8, 0, 3).To4(), Port: 9000}

// An errand is one connection's plan. The program sends its number first, so that the site knows the plan too.
type errand struct {
	number, up, down int
	order            string        // "both" at once, or which goes first: "up" or "down"
	stall            time.Duration // of each reader, once
}

type flows struct {
	*stage
	plans  sync.Map
	last   atomic.Int32
	broken atomic.Int32 // that had begun to deliver
}

func (s *stage) serveFlows() *flows {
	f, site := &flows{stage: s}, must(net.ListenTCP("tcp", flowSite))
	go func() {
		for {
			conn := must(site.AcceptTCP())
			go func() {
				defer conn.Close()
				number := make([]byte, 4)
				if _, err := io.ReadFull(conn, number); err != nil {
					return
				}
				plan, once := f.plans.LoadAndDelete(int(be.Uint32(number)))
				if s.expect("U1 a stream is opened once", once, "flow %x", number); once {
					p := plan.(errand)
					f.exchange(conn, "the site", p, p.down, p.up, p.order == "up")
				}
			}()
		}
	}()
	return f
}

func flowBytes(p errand, size int) io.Reader {
	return io.LimitReader(mrand.NewChaCha8([32]byte(sha(cat(u32(p.number), u32(size))))), int64(size))
}

// exchange plays one end. The kernel reports a reset only once, so an end counts as clean only if no write failed.
func (f *flows) exchange(conn *net.TCPConn, who string, p errand, send, receive int, readFirst bool) (got int, err error) {
	conn.SetDeadline(time.Now().Add(150 * sec))
	sent := make(chan error, 1)
	write := func() {
		_, err := io.CopyBuffer(struct{ io.Writer }{conn}, flowBytes(p, send), make([]byte, 200+mrand.IntN(60000)))
		if err == nil {
			conn.CloseWrite()
		}
		sent <- err
	}
	if !readFirst {
		go write()
	}
	time.Sleep(p.stall)
	want, a, b, right := flowBytes(p, receive), make([]byte, 32<<10), make([]byte, 32<<10), true
	for err == nil {
		var n int
		n, err = conn.Read(a)
		m, _ := io.ReadFull(want, b[:n])
		got, right = got+n, right && bytes.Equal(a[:n], b[:m])
	}
	if err == io.EOF {
		if readFirst {
			write()
		}
		err = <-sent
	}
	if err != nil {
		conn.SetLinger(0)
	}
	f.expect("U1 a stream is exact, or its reader is told", right && (got == receive || err != nil), "%s read %d of %d in %+v: %v", who, got, receive, p, err)
	return got, err
}

// socksRequest returns the connection, and the address in the proxy's reply.
func socksRequest(p *proc, command int, to *net.TCPAddr) (*net.TCPConn, *net.UDPAddr) {
	conn, err := net.Dial("tcp", p.socks)
	if err != nil {
		return nil, nil
	}
	conn.SetDeadline(time.Now().Add(60 * sec))
	conn.Write(cat([]byte{5, 1, 0, 5, byte(command), 0, 1}, to.IP, be.AppendUint16(nil, uint16(to.Port))))
	reply := make([]byte, 12)
	if _, err := io.ReadFull(conn, reply); err != nil || reply[3] != 0 {
		conn.Close()
		return nil, nil
	}
	return conn.(*net.TCPConn), &net.UDPAddr{IP: reply[6:10], Port: int(be.Uint16(reply[10:]))}
}

func (f *flows) one(user *proc) {
	size := func() int {
		return mrand.IntN([]int{1, 100, 5000, 40 << 10, 40 << 10, 400 << 10, 3 << 20}[mrand.IntN(7)])
	}
	p := errand{int(f.last.Add(1)), size(), size(), []string{"both", "up", "down"}[mrand.IntN(3)], mrand.N([]time.Duration{1, sec, 8 * sec}[mrand.IntN(3)])}
	conn, _ := socksRequest(user, 1, flowSite)
	if conn == nil {
		return
	}
	defer conn.Close()
	f.plans.Store(p.number, p)
	t0 := now()
	if conn.Write(u32(p.number)); mrand.IntN(10) == 0 { // It gives up, which must not look like an end or harm the others.
		io.CopyN(conn, flowBytes(p, p.up), int64(min(p.up/2, 50<<10)))
		time.Sleep(mrand.N(sec / 10))
		conn.SetLinger(0)
		return
	}
	got, err := f.exchange(conn, user.name, p, p.up, p.down, p.order == "down")
	f.expect("U1 no stream hangs", !errors.Is(err, os.ErrDeadlineExceeded), "%s read %d in %+v", user.name, got, p)
	if err != nil && f.broken.Add(1) <= 5 {
		f.remark("%s's %+v broke after %d ms and %d bytes: %v", user.name, p, now()-t0, got, err)
	}
}

// call sends datagrams for a few seconds, during which the session is paced.
func call(user *proc) {
	control, proxy := socksRequest(user, 3, &net.TCPAddr{IP: net.IPv4zero.To4()})
	if control == nil {
		return
	}
	defer control.Close()
	conn := must(net.DialUDP("udp", nil, proxy))
	defer conn.Close()
	for range 300 {
		conn.Write(cat([]byte{0, 0, 0, 1}, flowSite.IP, be.AppendUint16(nil, uint16(flowSite.Port)), random(160)))
		time.Sleep(sec / 50)
	}
}

func echoCalls() {
	conn, b := must(net.ListenPacket("udp", flowSite.String())), make([]byte, 2000)
	for {
		if n, from, err := conn.ReadFrom(b); err == nil {
			conn.WriteTo(b[:n], from)
		}
	}
}

// streamers starts three clients, each with n flows at a time, on relays of one carrier.
func (s *stage) streamers(carrier string, n int) (users []*proc, f *flows) {
	for range 14 {
		s.addRelay("--carrier", carrier)
	}
	f = s.serveFlows()
	go echoCalls()
	for range 3 {
		users = append(users, s.connect(s.link))
	}
	for _, p := range users {
		s.homeOf(p)
		need(s.online(p, 60*sec), p.name+" is online")
		for range n {
			s.every(sec/2, func() { f.one(p) })
		}
	}
	s.every(4*sec, func() { call(users[0]) })
	return users, f
}

func TestAuditStreams(t *testing.T) {
	t.Parallel()
	for _, carrier := range []string{"tls", "tcp", "udp"} {
		t.Run(carrier, func(t *testing.T) {
			audit(t, plan{2 * time.Minute, 4, 8, 0, seedOr(55)}, func(s *stage) {
				users, f := s.streamers(carrier, 12)
				portals := s.of("portal")
				for round := range 15 {
					switch round % 5 {
					case 0:
						during(s.upTo(sec), s.reset(users, s.of("relay")))
					case 1:
						during(s.upTo(sec), s.reset(portals, s.inService()))
					case 2:
						during(s.upTo(8*sec), s.hurt(s.pick("kill", "term", "stop", "block"), s.some(1, s.inService())...))
					case 3:
						during(s.upTo(5*sec), s.hurt(s.pick("stop", "stop-go", "lossy", "cut"), users...))
					case 4:
						during(s.upTo(5*sec), s.hurt(s.pick("stop", "stop-go", "lossy", "cut"), s.some(1, portals)...))
					}
					time.Sleep(2*sec + s.upTo(3*sec))
				}
				s.recovers(users)
				s.expect("U1 streams break only with their own portal or client", f.broken.Load() == 0, "%d of %d broke", f.broken.Load(), f.last.Load())
				for _, kind := range []string{"term", "kill"} {
					for _, who := range [][]*proc{portals, users} {
						during(sec/2, s.hurt(kind, who...))
						s.recovers(users)
						time.Sleep(3 * sec)
					}
				}
			})
		})
	}
}

// The portal keeps the session for two minutes, and a direct connection would outlast such an outage.
func TestAuditADownloadOutlastsItsPortalsOutage(t *testing.T) {
	audit(t, plan{30 * time.Minute, 4, 8, 6, seedOr(460)}, func(s *stage) {
		users, h := s.neighbours(1)
		portal, ended := s.portalOf(s.serving(h)), make(chan fact)
		go func() { ended <- s.transfer(users[0], "down", 1<<20, 20*sec, 90*sec) }()
		time.Sleep(2 * sec)
		during(12*sec, s.hurt("cut", portal))
		f := <-ended
		s.expect("D31 a download outlasts a short outage of its portal", f.OK, "exit %d, %s", f.Code, f.Note)
		s.keepHome("D18 a passing fault costs no voucher", users, h)
	})
}
