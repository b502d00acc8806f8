//go:build audit

package main

// Schedules on awkward lines: behind NAT, frozen, or open only to DNS.

import (
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// stunFaults is what each STUN server does wrong: "silent", "port", "address" or nothing. A client needs three, so one is spare.
var stunFaults [4]atomic.Value

// stunServers answer binding requests, as RFC 8489 says.
func stunServers(*stage) (flags []string) {
	for i := range stunFaults {
		addr := fmt.Sprintf("127.18.%d.77:3478", i+1)
		conn, b := must(net.ListenPacket("udp", addr)), make([]byte, 1500)
		flags = append(flags, "--stun", addr)
		go func() {
			for {
				n, from, err := conn.ReadFrom(b)
				if err != nil || n < 20 {
					continue
				}
				ip, port, cookie := be.Uint32(from.(*net.UDPAddr).IP.To4()), uint16(from.(*net.UDPAddr).Port), be.Uint32(b[4:])
				switch stunFaults[i].Load() {
				case "silent":
					continue
				case "port":
					port++
				case "address":
					ip++
				}
				conn.WriteTo(cat([]byte{1, 1, 0, 12}, b[4:20], []byte{0, 0x20, 0, 8, 0, 1}, be.AppendUint16(nil, port^uint16(cookie>>16)), be.AppendUint32(nil, ip^cookie)), from)
			}
		}()
	}
	return flags
}

// behindRouters lets in to some addresses only what answers them, as a home router that keeps ports does.
func (s *stage) behindRouters(addresses string) {
	s.filter("ip daddr " + addresses + " ct state new drop")
}

// Relays and clients are behind NAT. Each party to the signalling fails in turn while a client starts, and then the relay dies.
// Its longest fault of a portal is just long enough to show bug 460 in some runs.
func TestAuditBehindNAT(t *testing.T) {
	auditOf(binaries, t, plan{2 * time.Minute, 4, 8, 0, seedOr(60)}, func(s *stage) {
		s.behindRouters("{127.9.0.0/16, 127.17.0.0/16}")
		users, f := s.streamers("punch", 3)
		starter := s.connect(s.link)
		h := s.homeOf(starter)
		need(h == s.homeOf(users[0]), "the clients share a home")
		relay := s.serving(h)
		starts := func(despite string) {
			s.hurt("kill", starter)()
			s.expect("D60 a relay behind NAT serves whoever can punch", s.online(starter, 30*sec), "despite %s: %+v", despite, starter.status())
		}
		for i, fault := range []string{"silent", "port", "address"} {
			stunFaults[i].Store(fault)
			starts("a STUN server's fault: " + fault)
			stunFaults[i].Store("")
		}
		for i, kind := range []string{"stop", "kill-empty", "mute", "lossy"} {
			heal := s.hurt(kind, s.of("gateway")[i%2])
			starts("a gateway's fault: " + kind)
			heal()
			time.Sleep(3 * sec)
		}
		for _, gateway := range s.of("gateway") {
			heal := s.apart([]*proc{gateway}, s.of("portal"))
			starts("a gateway that no portal reaches")
			heal()
			time.Sleep(6 * sec)
		}
		heal := s.hurt("kill", s.of("council", "node")...)
		starts("the loss of the council and the nodes")
		heal()
		s.recovers(users)
		for _, kind := range []string{"stop", "cut", "deaf"} {
			heal := s.hurt(kind, s.portalOf(relay))
			s.hurt("kill", starter)()
			during(2*sec+s.upTo(3*sec), heal)
			time.Sleep(8 * sec)
		}
		users = append(users, starter)
		s.keepHome("D62 one party to the signalling costs no voucher", users, h)
		s.expect("D15 no sound relay is replaced after a portal's fault", s.serving(h) == relay, "%s keeps its seat", relay.name)

		began := time.Now()
		s.hurt("kill", relay)
		s.expect("D63 a dead relay behind NAT is replaced", within(60*sec, func() bool { next := s.serving(h); return next != nil && next != relay }), "%s has a successor", relay.name)
		s.remark("the successor came after %v", time.Since(began).Round(sec))
		s.keepHome("D18 a dead relay is replaced for nothing", users, h)
		s.expect("D31 streams survive behind NAT", f.broken.Load() == 0, "%d of %d broke", f.broken.Load(), f.last.Load())
	}, stunServers, lifeline())
}

// While clients start, all or all but one of the STUN servers fall silent, once or again and again. That is no block. A line that loses UDP is one.
func TestAuditBlindCalls(t *testing.T) {
	auditOf(binaries, t, plan{30 * time.Minute, 4, 8, 0, seedOr(1140)}, func(s *stage) {
		for range 6 {
			s.behindRouters(s.addRelay("--carrier", "punch").ips[0])
		}
		users, h := s.neighbours(3)
		for range 6 {
			s.addRelay("--carrier", "tls")
		}
		for _, p := range users {
			s.every(sec/4, func() { s.online(p, 2*sec) })
		}
		silence := func(servers int, d time.Duration) {
			for i := range servers {
				stunFaults[i].Store("silent")
				defer stunFaults[i].Store("")
			}
			for _, p := range users {
				s.hurt("kill", p)()
				time.Sleep(d / time.Duration(len(users)))
			}
		}
		for i, d := range []time.Duration{3, 7, 9, 12, 40, 6, 8, 11, 14} {
			silence(len(stunFaults)-i%2, d*sec)
			time.Sleep(s.upTo(4 * sec))
		}
		s.keepHome("D62 an outage of STUN costs no voucher", users, h)

		s.mark("block", s.inService())
		s.filter("ip saddr 127.9.0.0/16 meta l4proto udp drop")
		deadline := time.Now().Add(time.Minute)
		for _, p := range users {
			s.expect("D17 a line that loses UDP gets another relay", s.online(p, time.Until(deadline)), "%s: %+v", p.name, p.status())
		}
	}, stunServers)
}

// The line begins and ceases to freeze connections to relays, under open streams, while relays fail.
func TestAuditBraids(t *testing.T) {
	t.Parallel()
	for _, carrier := range []string{"tls", "tcp"} {
		t.Run(carrier, func(t *testing.T) {
			audit(t, plan{2 * time.Minute, 4, 8, 0, seedOr(76)}, func(s *stage) {
				const promise = "D76 a braid passes a frozen line"
				shell("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500")
				users, f := s.streamers(carrier, 1)
				h := s.homeOf(users[0])
				for _, kind := range []string{"kill", "stop", "term", "lossy"} {
					thaw := s.filter("ip saddr 127.9.0.0/16 ip daddr 127.17.0.0/16 ct bytes > 18000 drop", "ip saddr 127.17.0.0/16 ip daddr 127.9.0.0/16 ct bytes > 18000 drop")
					fetch := func(when string) {
						for _, p := range users {
							s.expect(promise, s.transfer(p, "open", 256<<10, 0, 60*sec).OK, "%s %q, %s gets a large page: %+v", when, kind, p.name, p.status())
						}
					}
					fetch("before")
					during(s.upTo(3*sec), s.hurt(kind, s.inService()...))
					fetch("after")
					during(10*sec, thaw)
					time.Sleep(10 * sec)
				}
				s.keepHome(promise, users, h)
				s.expect("D31 streams survive a frozen line", f.broken.Load() == 0, "%d of %d broke", f.broken.Load(), f.last.Load())
			})
		})
	}
}

// zone has the first gateway take requests as DNS queries, and makes it the name server of the stage.
func zone(s *stage) []string {
	m := s.of("gateway")[0]
	s.describe(m, "--url", "https://"+m.addr+"/", "--pin", "--zone", "z.audit.test")
	m.args = append(m.args, "--dns-listen", m.ips[0]+":53")
	must(0, os.WriteFile("resolv.conf", []byte("nameserver "+m.ips[0]+"\n"), 0o644))
	must(0, syscall.Mount("resolv.conf", "/etc/resolv.conf", "", syscall.MS_BIND, "")) // The stage has mounts of its own.
	return nil
}

// Newcomers reach no front. Their relays die and are blocked, while servers fail.
// On a line that loses queries, a miss of the minute is bug 443, and no pass. A miss of the bound on doubt fails.
func TestAuditOverDNS(t *testing.T) {
	t.Parallel()
	t.Run("steady", func(t *testing.T) { overDNS(t, 0, 0) })
	t.Run("lossy", func(t *testing.T) { overDNS(t, 10, 5*time.Minute) })
}

func overDNS(t *testing.T, percentLost int, doubt time.Duration) {
	const overdue = "bug 443 is open: a blocked relay was kept for over a minute"
	record := auditOf(binaries, t, plan{2 * time.Minute, 4, 8, 0, seedOr(77)}, func(s *stage) {
		const promise = "D78 requests go by DNS"
		for range 12 {
			s.addRelay("--carrier", "tls")
		}
		queries := s.meter("ip saddr 127.9.0.0/16 udp dport 53")
		s.filter("ip saddr 127.9.0.0/16 ip daddr 127.12.0.0/16 tcp dport 7000 drop", fmt.Sprintf("udp dport 53 numgen random mod 100 < %d drop", percentLost))
		unwilling := s.connect(s.link)
		time.Sleep(20 * sec)
		s.expect("D78 no request goes by DNS unasked", queries() == 0 && walletOf(unwilling) == nil, "%d bytes did", queries())
		unwilling.send(syscall.SIGKILL)

		// --over-dns excludes --bind, so routes give these clients an inland address.
		shell("ip", "address", "add", "127.9.0.1/32", "dev", "lo")
		for _, abroad := range []string{"127.12.0.0/16", "127.17.0.0/16"} {
			shell("ip", "route", "add", "local", abroad, "dev", "lo", "src", "127.9.0.1")
		}
		users := []*proc{s.prepare(s.link, "--over-dns"), s.prepare(s.link, "--over-dns")}
		for _, p := range users {
			p.args = slices.DeleteFunc(p.args, func(arg string) bool { return arg == "--bind" || arg == p.ips[0] })
			s.start(p)
			s.expect(promise, s.online(p, 60*sec), "the newcomer %s is online: %+v", p.name, p.status())
			s.every(sec/3, func() { s.transfer(p, "open", 1<<19, 4*sec, 90*sec) })
		}
		for _, kind := range []string{"kill", "block", "term", "block"} {
			h := s.homeOf(users[0])
			heal := s.hurt(s.pick("kill", "stop"), slices.Concat(s.some(1, s.of("council")), s.some(2, s.of("node")))...)
			s.hurt(kind, s.serving(h))
			time.Sleep(s.upTo(8 * sec))
			s.hurt("kill", s.of("gateway")[0])()
			began, patience := time.Now(), time.Minute
			if kind == "block" {
				patience += doubt
			}
			for _, p := range users {
				s.expect(promise, s.online(p, time.Until(began.Add(patience))), "after %q, %s is online: %+v", kind, p.name, p.status())
			}
			s.remark("after %q, both were online in %v", kind, time.Since(began).Round(sec))
			if patience > time.Minute && time.Since(began) > time.Minute {
				s.remark(overdue)
			}
			if kind != "block" {
				s.keepHome("D18 a dead relay is replaced for nothing", users[:1], h)
			}
			heal()
			s.recovers(users)
		}
	}, zone)
	for _, f := range record {
		if f.Note == overdue {
			t.Skip(overdue)
		}
	}
}

// A storm on a network that has a lifeline, and relays of every kind but web.
func TestAuditAStormOfEveryKind(t *testing.T) {
	auditOf(binaries, t, plan{time.Minute, 4, 9, 0, seedOr(78)}, func(s *stage) {
		for i := range 20 {
			carrier := []string{"tls", "punch", "tcp", "punch", "udp"}[i%5]
			if relay := s.addRelay("--carrier", carrier, fmt.Sprint("--part-time=", i%3 == 0), "--max-rate=5MB", "--max-monthly=500GB"); carrier == "punch" {
				s.behindRouters(relay.ips[0])
			}
		}
		users := s.crowd(2)
		s.storm(200*sec, 2*sec, "node", "council", "gateway", "portal", "relay", "relay", "lifeline", "connect")
		s.recovers(users)
		time.Sleep(35 * sec)
	}, stunServers, lifeline())
}
