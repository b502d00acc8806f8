//go:build audit

package main

// More schedules that are each aimed at a rule: kept disks, signed assurances, outages of the council, reports, caps and the exit.

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

// Only A to E save a successor or a withdrawal, and no relay can write again. Some of those then lose their disks, and all eight restart twice.
func TestAuditKeptDisks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		end, loss string
		lost      int
	}{
		"five-empty": {"kill", "kill-empty", 5}, "five-copies": {"term", "kill-old", 5}, "eight-copies": {"kill", "kill-old", 8}, "four-copies": {"term", "kill-old", 4},
	} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{6 * time.Hour, 4, 8, 6, seedOr(43)}, func(s *stage) {
				s.alsoShows(100) // With no copy left, no answer can be right.
				user, h, first := s.settled()
				nodes := s.some(8, s.of("node"))
				s.copyDisks(nodes...)
				wakeFGH := s.hurt("kill", nodes[5:]...)
				s.hurt(c.end, first)
				need(s.online(user, 60*sec), "the client gets a successor")
				need(within(30*sec, func() bool { return s.serving(h) != first && len(h.acks(h.latest())) == 5 }), "the successor is saved")
				s.apart(s.of("portal"), nodes)
				rest := s.hurt("kill", nodes[min(c.lost, 5):5]...)
				lost := s.hurt(c.loss, nodes[:min(c.lost, 5)]...)
				if wakeFGH(); c.lost > 5 {
					s.hurt(c.loss, nodes[5:]...)()
				}
				lost()
				const hold = 22 * sec // For this long after a start, disks alone are not believed anyway.
				s.keepLookingUp(user, hold+6*sec)
				rest()
				s.keepLookingUp(user, hold+10*sec)
				s.hurt("kill", nodes...)()
				s.keepLookingUp(user, hold+15*sec)
				if c.lost == 4 {
					s.expect("U2 replicas catch up once all are in touch", s.lookUp(user).lists(s.serving(h)), "one disk has the successor")
				}
			})
		})
	}
}

// Most replicas lose their disks again and again, so only the relay's word, borne out by members, opens its region. A member and a portal fail meanwhile.
func TestAuditSignedAssurances(t *testing.T) {
	audit(t, plan{6 * time.Hour, 4, 8, 6, seedOr(44)}, func(s *stage) {
		user, _, relay := s.settled()
		s.busyUser(user)
		time.Sleep(16 * sec) // for the portals to find each other
		for round := range 8 {
			s.copyDisks(s.of("council", "node", "portal")...)
			member := s.hurt([]string{"stop", "kill-old", "cut", "kill-empty"}[round%4], s.some(1, s.of("council"))...)
			if round >= 4 {
				s.hurt(s.pick("kill", "kill-old", "kill-empty"), s.portalOf(relay))()
			}
			s.hurt(s.pick("kill-empty", "kill-old"), s.some(5+round%4, s.of("node"))...)()
			began := time.Now()
			found := within(30*sec, func() bool { return s.lookUp(user).lists(relay) })
			s.expect("B1 a sole relay's word opens its region within 30 s", found, "round %d", round)
			s.remark("round %d: found after %v", round, time.Since(began).Round(sec/10))
			member()
			need(s.allHealthy(60*sec, s.of("council")), "the council is whole")
		}
	})
}

// With the council down, gateways, portals and relays lose their disks in turn, and each must get from the others what it had.
func TestAuditFetchingAgain(t *testing.T) {
	t.Parallel()
	for name, turns := range map[string][]string{
		"gateways-then-portals": {"gateway", "portal", "gateway"},
		"portals-then-relays":   {"portal", "relay", "portal"},
	} {
		t.Run(name, func(t *testing.T) {
			withoutTheCouncil(t, func(s *stage) {
				for _, role := range turns {
					during(s.upTo(2*sec), s.hurt("kill-empty", s.of(role)...))
					time.Sleep(25 * sec)
				}
			})
		})
	}
}

// A portal finds its relay silent, but cannot tell the council. By the time that it can, the relay has long been back, or is still dead.
func TestAuditLateReports(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		dead   bool
		portal string
	}{"back": {false, ""}, "back-old-portal": {false, "kill-old"}, "dead": {true, ""}, "dead-empty-portal": {true, "kill-empty"}} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{2 * time.Minute, 4, 8, 10, seedOr(45)}, func(s *stage) {
				s.reportLate(c.dead, c.portal, 0)
			})
		})
	}
}

// The relay's portal is heard again a little after its sibling, and a complaint falls in between.
func TestCaseADeadRelayCostsNoVoucherAsItsPortalReturns(t *testing.T) {
	t.Parallel()
	t.Run("trigger", func(t *testing.T) {
		audit(t, plan{2 * time.Minute, 4, 8, 10, 1}, func(s *stage) { s.reportLate(true, "", 3*sec) })
	})
}

// reportLate keeps the portals from the council while a relay is silent. Its own portal may then have another fault, or stay away for longer.
func (s *stage) reportLate(dead bool, fault string, longer time.Duration) {
	user, h, relay := s.settled()
	own, council := s.portalOf(relay), s.of("council")
	time.Sleep(16 * sec) // for the portals to find each other
	away := s.hurt("kill", user)
	heal := s.apart(s.of("portal"), council)
	back := s.hurt(s.pick("kill", "stop", "cut"), relay)
	time.Sleep(35 * sec)
	if s.copyDisks(own); !dead {
		back()
		time.Sleep(35 * sec)
	}
	if fault != "" {
		s.hurt(fault, own)()
	}
	if time.Sleep(s.upTo(2 * sec)); longer > 0 {
		go during(longer, s.apart([]*proc{own}, council))
	}
	during(0, heal, away)
	s.expect("D17 a client is served again within a minute", s.online(user, 60*sec), "%+v", user.status())
	s.busyUser(user)
	time.Sleep(20 * sec)
	promise := "D18 a dead relay is replaced free"
	if !dead {
		promise = "D18 a passing fault costs no voucher"
		s.expect("D15 no sound relay is replaced after a portal's fault", s.serving(h) == relay, "%s keeps its seat", relay.name)
	}
	s.expect(promise, bytes.Equal(walletOf(user).secret, h.secret), "the client keeps its home")
}

// meter counts the bytes of the packets that match, until the schedule ends.
func (s *stage) meter(match string) (read func() int) {
	table := fmt.Sprint("t", s.tables.Add(1))
	shell("nft", fmt.Sprintf("table ip %s { chain c { type filter hook input priority -1; %s counter; }; }", table, match))
	return func() int {
		return must(strconv.Atoi(regexp.MustCompile(`bytes (\d+)`).FindStringSubmatch(shell("nft", "list", "table", "ip", table))[1]))
	}
}

// Greedy users meet a relay's caps, while it is killed and restarted at once. The kernel counts what it sends them.
func TestAuditCaps(t *testing.T) {
	t.Parallel()
	for _, carrier := range []string{"tcp", "udp"} {
		t.Run(carrier, func(t *testing.T) {
			audit(t, plan{6 * time.Hour, 4, 8, 2, seedOr(46)}, func(s *stage) {
				const promise, rate, month = "D47 caps hold", 500_000, 40_000_000
				relay, link := s.privateRelay("--carrier", carrier, "--max-rate=500KB", "--max-monthly=40MB")
				sent := s.meter("ip saddr " + relay.ips[0] + " ip daddr 127.9.0.0/16")
				for range 2 {
					user := s.connect(link)
					need(s.online(user, 60*sec), "the client is online")
					s.every(sec/4, func() { s.transfer(user, "down", 4<<20, 0, 20*sec) })
				}
				for round := 0; round < 14 && relay.status().State != "resting"; round++ {
					before, began := sent(), time.Now()
					time.Sleep(10 * sec)
					n, d := sent()-before, time.Since(began).Seconds()
					s.expect(promise, float64(n) <= rate*(d+1), "round %d: %d bytes in %.1f s", round, n, d) // It may send a second's worth at once.
					s.remark("round %d: %d bytes in %.1f s", round, n, d)
					if round%3 == 1 {
						s.hurt("term", relay)()
					}
				}
				s.hurt("kill", relay)()
				time.Sleep(15 * sec)
				s.remark("%d bytes in all: %+v", sent(), relay.status())
				s.expect(promise, sent() > month/2 && sent() <= month, "%d bytes in the month: %+v", sent(), relay.status())
			})
		})
	}
}

// A relay restarts as fast as it can, also with its portals and without the council. Every flight that it ever answered is sent again.
func TestAuditQuickRestarts(t *testing.T) {
	audit(t, plan{6 * time.Hour, 4, 8, 2, seedOr(47)}, func(s *stage) {
		relay, link := s.privateRelay("--carrier", "tcp")
		user := s.connect(link)
		h := s.homeOf(user)
		to := h.latest().open(h.key)
		var flights [][]byte
		answered := func(ahead time.Duration) bool {
			conn, err := net.Dial("tcp", to.addr)
			if err != nil {
				return false
			}
			defer conn.Close()
			recorded := &tap{Conn: conn}
			conn.SetDeadline(time.Now().Add(3 * sec))
			if _, err = (&stream{Conn: recorded, to: to, timestamp: time.Now().Add(ahead).UnixNano()}).Write([]byte("hello")); err == nil {
				flights = append(flights, recorded.sent)
			}
			return err == nil
		}
		back := func() {}
		for round := range 10 {
			if round == 5 {
				back = s.hurt("kill", s.of("council")...)
			}
			answered(sec)
			answered(sec / 3)
			need(within(20*sec, func() bool { return answered(0) }), "a first flight is answered")
			if round%5 == 3 {
				s.hurt("kill", s.of("portal")...)()
			}
			s.hurt([]string{"kill", "term"}[round%2], relay)()
			old := slices.Clone(flights)
			var wg sync.WaitGroup
			replay := func() {
				for _, flight := range old[max(0, len(old)-6):] {
					wg.Go(func() {
						if conn, err := net.Dial("tcp", to.addr); err == nil {
							defer conn.Close()
							conn.SetDeadline(time.Now().Add(2 * sec))
							conn.Write(flight)
							n, _ := conn.Read(make([]byte, 1))
							s.expect("D12 a first flight is answered once", n == 0, "round %d", round)
						}
					})
				}
			}
			for range 10 {
				replay()
				time.Sleep(sec / 10)
			}
			s.expect("D16 nobody waits a calm minute", s.online(user, 60*sec), "round %d: %+v, %+v", round, user.status(), relay.status())
			replay()
			wg.Wait()
		}
		back()
		s.recovers([]*proc{user})
	})
}

// Where a client's traffic may go, from which address it comes, and to whom each of a portal's addresses speaks, also while a relay fails.
func TestAuditExit(t *testing.T) {
	audit(t, plan{2 * time.Minute, 4, 8, 8, seedOr(48)}, func(s *stage) {
		const servers = "{127.11.0.0/16, 127.12.0.0/16, 127.32.0.0/11}"
		never := map[string]func() int{
			"B12 a client never reaches a portal directly":  s.meter("ip saddr 127.9.0.0/16 ip daddr {127.13.0.0/16, 127.14.0.0/15}"),
			"D11 an ingress speaks to no client":            s.meter("ip saddr 127.14.0.0/16 ip daddr 127.9.0.0/16"),
			"D11 an ingress speaks to no node or gateway":   s.meter("ip saddr 127.14.0.0/16 ip daddr " + servers),
			"D11 an egress never dials a relay":             s.meter("ip saddr 127.15.0.0/16 ip daddr 127.17.0.0/16"),
			"D48 nothing but what is listed goes direct":    s.meter("ip saddr != 127.15.0.0/16 ip daddr 127.8.0.4"),
			"D46 nothing reaches a private address or port": s.meter("ip daddr {10.0.0.5, 192.168.1.5, 169.254.169.254, 100.64.0.5}"),
		}
		for _, p := range s.of("portal") {
			p.args = append(p.args, "--deny-port", "25")
			s.hurt("kill", p)()
		}
		user := s.connect(s.link, "--direct", "127.8.0.5/32")
		h := s.homeOf(user)
		need(s.online(user, 60*sec), "the client is online")
		s.busyUser(user)
		source := func(addr string, socks bool) string { // of the connection that arrives, if one does
			site := must(net.Listen("tcp", addr)).(*net.TCPListener)
			defer site.Close()
			if app, _ := dialThrough(user, socks, site.Addr().(*net.TCPAddr)); app != nil {
				defer app.Close()
				app.Write([]byte{0})
			}
			site.SetDeadline(time.Now().Add(2 * sec))
			far, err := site.Accept()
			if err != nil {
				return ""
			}
			defer far.Close()
			return far.RemoteAddr().String()
		}
		egress := regexp.MustCompile(`^127\.15\.`).MatchString
		for i, ip := range []string{"10.0.0.5", "192.168.1.5", "169.254.169.254", "100.64.0.5"} {
			shell("ip", "address", "add", ip+"/32", "dev", "lo")
			s.expect("D46 nothing reaches a private address or port", source(ip+":80", i%2 == 0) == "", "%s", ip)
		}
		for _, socks := range []bool{true, false} {
			s.expect("D46 nothing reaches a private address or port", source("127.8.0.4:25", socks) == "", "port 25")
			from := source("127.8.0.4:80", socks)
			s.expect("D48 nothing but what is listed goes direct", egress(from), "an unlisted site sees %q", from)
			from = source("127.8.0.5:80", socks)
			s.expect("D48 nothing but what is listed goes direct", from != "" && !egress(from), "a listed site sees %q", from)
		}

		const calls = "D49 UDP has a strict NAT, 4,096 bytes, and keeps its address"
		control := must(net.Dial("tcp", user.socks))
		defer control.Close()
		control.Write([]byte{5, 1, 0, 5, 3, 0, 1, 0, 0, 0, 0, 0, 0})
		reply := make([]byte, 12)
		must(io.ReadFull(control, reply))
		app := must(net.DialUDP("udp", nil, &net.UDPAddr{IP: reply[6:10], Port: int(be.Uint16(reply[10:]))}))
		site, stranger := must(net.ListenPacket("udp", "127.8.0.4:9000")), must(net.ListenPacket("udp", "127.8.0.6:9000"))
		head, b := []byte{0, 0, 0, 1, 127, 8, 0, 4, 9000 >> 8, 9000 & 255}, make([]byte, 8192)
		echo := func(size int) (from string) {
			body := random(size)
			app.Write(cat(head, body))
			site.SetDeadline(time.Now().Add(sec))
			for {
				n, addr, err := site.ReadFrom(b)
				if err != nil {
					return ""
				}
				if !bytes.Equal(b[:n], body) {
					continue
				}
				stranger.WriteTo([]byte("stranger"), addr)
				site.WriteTo(body, addr)
				app.SetReadDeadline(time.Now().Add(20 * sec))
				n, _ = app.Read(b)
				s.expect(calls, bytes.Equal(b[:n], cat(head, body)), "only the site's answer comes back: %d bytes for %d", n, size)
				return addr.String()
			}
		}
		var before, after string
		s.expect(calls, within(10*sec, func() bool { before = echo(4096); return egress(before) }), "4,096 bytes come from %q", before)
		s.expect(calls, echo(4097) == "", "4,097 are not carried")
		time.Sleep(16 * sec) // for the portals to find each other
		before = echo(100)
		s.hurt("kill", s.serving(h))
		s.expect(calls, within(60*sec, func() bool { after = echo(100); return after != "" }) && after == before, "after a change of relay %q is %q", before, after)
		time.Sleep(3 * sec) // for the witness to see the successor
		for promise, read := range never {
			s.expect(promise, read() == 0, "%d bytes", read())
		}
	})
}
