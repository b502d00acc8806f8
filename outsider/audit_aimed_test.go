//go:build audit

package main

// Schedules that are each aimed at a rule which was added to mend a bug.

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// snapshot is like copyDisks, but going back to it leaves no trace: each file is the same file, with its old bytes.
// The function that it returns kills the process and takes its disk back.
func (s *stage) snapshot(p *proc) (goBack func() (restart func())) {
	links, contents := fmt.Sprint(p.dir, "/snapshot", now()), map[string][]byte{}
	p.send(syscall.SIGSTOP)
	time.Sleep(20 * time.Millisecond)
	shell("cp", "-al", p.data(), links)
	must(0, filepath.WalkDir(links, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	p.send(syscall.SIGCONT)
	return func() func() {
		restart := s.hurt("kill-empty", p)
		for path, b := range contents {
			must(0, os.WriteFile(path, b, 0o600))
		}
		must(0, os.Rename(links, p.data()))
		return restart
	}
}

// tempt offers spent vouchers for other keys, and asks about their owners, for some time. The judge reads the answers.
func (s *stage) tempt(d time.Duration, ids ...*identity) {
	var wg sync.WaitGroup
	for _, id := range ids {
		rival := s.newIdentity("rival")
		wg.Go(func() {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(sec / 5) {
				s.askCouncil("again", rival, id.voucher, id.seed, s.members)
			}
		})
		wg.Go(func() {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(sec / 5) {
				s.askCouncil("check-in", id, nil, nil, s.members)
			}
		})
	}
	wg.Wait()
}

func (s *stage) allHealthy(d time.Duration, ps []*proc) bool {
	return within(d, func() bool {
		time.Sleep(sec / 4)
		return !slices.ContainsFunc(ps, func(p *proc) bool { return p.health() != "ok" })
	})
}

func healths(ps []*proc) (all []string) {
	for _, p := range ps {
		all = append(all, p.health())
	}
	return all
}

// Only the first portal has a checkpoint of some identities when every member goes back. The second is well, and would vouch for them.
func TestAuditOnePortalHasTheProof(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		traceless bool
		portal    string
	}{"paused": {true, "stop"}, "restarted": {true, "kill"}, "mute": {false, "mute"}, "emptied": {false, "kill-empty"}} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{10 * time.Minute, 4, 8, 6, seedOr(30)}, func(s *stage) {
				council, portals := s.of("council"), s.of("portal")
				need(s.newcomer(30*sec) != nil, "the council serves")
				time.Sleep(3 * sec)
				heal := s.reset(portals[1:], slices.Concat(council, portals[:1]))
				time.Sleep(sec)
				s.copyDisks(council...)
				var goBack []func() func()
				for _, m := range council {
					if c.traceless {
						goBack = append(goBack, s.snapshot(m))
					} else {
						goBack = append(goBack, func() func() { return s.hurt("kill-old", m) })
					}
				}
				id := s.newcomer(30 * sec)
				need(id != nil, "one portal is enough for a newcomer")
				portalBack, restarts := s.hurt(c.portal, portals[0]), []func(){heal}
				for _, f := range goBack {
					restarts = append(restarts, f())
				}
				during(0, restarts...)
				s.tempt(12*sec, id)
				portalBack()
				s.tempt(12*sec, id)
				s.expect("D21 a council that has gone back stops, and says so", !slices.Contains(healths(council), "ok"), "%q", healths(council))
				s.confirmed = nil // It confirms nothing at the end.
			})
		})
	}
}

// Again and again some members go back to snapshots, others lag, and those that know better are paused or restarted.
func TestAuditSnapshots(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"four": 4, "seven": 7} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{10 * time.Minute, size, 8, 8, seedOr(31)}, func(s *stage) {
				council, third := s.of("council"), (size-1)/3
				for round := range 7 {
					order := s.some(size, council)
					laggards, old, knowing := order[:third], order[third:2*third+1], order[2*third+1:]
					heals := []func(){s.reset(laggards, slices.Concat(old, knowing, s.of("portal")))}
					var goBack []func() func()
					for _, m := range old {
						goBack = append(goBack, s.snapshot(m))
					}
					id := s.newcomer(40 * sec)
					need(id != nil, "a threshold serve")
					away := []func(){s.hurt(s.pick("stop", "kill", "cut"), knowing...), s.hurt(s.pick("stop", "kill", "mute"), s.some(round%3, s.of("portal"))...)}
					for _, f := range goBack {
						heals = append(heals, f())
					}
					if round%2 == 1 {
						heals = append(heals, s.hurt("kill", laggards...))
					}
					during(0, heals...)
					s.tempt(6*sec, id)
					for _, i := range s.rng.Perm(len(away)) {
						away[i]()
						s.tempt(2*sec, id)
					}
					well := s.allHealthy(60*sec, council) && s.newcomer(30*sec) != nil
					if s.expect("D20 members catch up from those that have the state", well, "round %d: %q", round, healths(council)); !well {
						return
					}
				}
			})
		})
	}
}

// A member loses its disk in the middle of a block. Those that heard its votes are then out of reach, and those that did not are back.
func TestAuditForgottenVotes(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"four": 4, "seven": 7} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{10 * time.Minute, size, 8, 12, seedOr(32)}, func(s *stage) {
				council, third := s.of("council"), (size-1)/3
				s.raceVouchers(sec / 3)
				for round := range 10 {
					s.copyDisks(council...)
					order := s.some(size, council)
					forgetful, heard, deaf := order[:third], order[third:2*third], order[2*third:3*third]
					hear := s.reset(deaf, slices.Concat(forgetful, heard))
					time.Sleep(sec + s.upTo(2*sec))
					back := s.hurt(s.pick("stop", "cut", "kill"), heard...)
					during(0, s.hurt(s.pick("kill-empty", "kill-old"), forgetful...), hear)
					if time.Sleep(s.upTo(3 * sec)); round%2 == 1 { // It must not forget that it has forgotten.
						s.hurt("kill", forgetful...)()
					}
					during(3*sec, back)
					if time.Sleep(s.upTo(2 * sec)); round%3 == 2 {
						s.hurt("kill", s.some(third, council)...)()
					}
					well := s.allHealthy(60*sec, council) && s.newcomer(30*sec) != nil
					if s.expect("D20 members catch up if over a third have the state", well, "round %d: %q", round, healths(council)); !well {
						return
					}
					down := s.hurt("kill", heard...)
					s.expect("D23 a member that has caught up votes again", s.newcomer(60*sec) != nil, "round %d: %q", round, healths(council))
					down()
					need(s.allHealthy(60*sec, council), "the council is whole")
				}
			})
		})
	}
}

// A to E save a withdrawal or a successor. A to C die, D and E lose their disks, and the rest restart. Only a relay's word can then
// open the region, and the one relay that can give it is out of date.
func TestAuditStaleAssurances(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault      string
		oldDisk    bool
		oldPortals bool
		council    bool
	}{
		"paused-relay":      {"stop", false, false, true},
		"no-council":        {"stop", false, false, false},
		"old-portals":       {"kill", true, true, false},
		"withdrawn-on-disk": {"term", true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				s.alsoShows(100) // No answer can be right, so it is refused.
				user, h, first := s.settled()
				nodes, portals := s.of("node"), s.of("portal")
				s.copyDisks(slices.Concat(nodes, portals, []*proc{first})...)
				wakeFGH := s.hurt("kill", nodes[5:]...)
				back := s.hurt(c.fault, first)
				need(s.online(user, 60*sec), "the client gets a successor")
				need(within(30*sec, func() bool { return s.serving(h) != first && len(h.acks(h.latest())) == 5 }), "the successor is saved")
				need(within(20*sec, func() bool { return s.lookUp(user).Code == 0 }), "the client finds it")
				if successor := s.serving(h); successor != nil {
					s.hurt("stop", successor)
				}
				councilBack := func() {}
				if !c.council {
					councilBack = s.hurt("stop", s.of("council")...)
				}
				s.hurt("kill", nodes[:3]...)
				during(0, s.hurt("kill-old", nodes[3:5]...), wakeFGH)
				if c.oldPortals {
					s.hurt("kill-old", portals...)()
				}
				if c.oldDisk {
					must(0, os.RemoveAll(first.data()))
					shell("cp", "-a", first.copies[0], first.data())
				}
				back()
				s.keepLookingUp(user, 45*sec)
				councilBack()
				s.keepLookingUp(user, 25*sec)
			})
		})
	}
}

// The relay is cut off from the nodes, so only replicas can pass its record on. Each loses its disk as soon as the last one answers.
func TestAuditRollingLosses(t *testing.T) {
	audit(t, plan{6 * time.Hour, 4, 8, 6, seedOr(33)}, func(s *stage) {
		user, h, _ := s.settled()
		nodes := s.of("node")
		s.alsoShows(100) // once four of the disks are lost
		s.apart(s.of("portal"), nodes)
		s.every(sec/2, func() { s.lookUp(user) })
		for round := range 20 {
			lost := s.hurt("kill-empty", s.some(1+round%3, nodes)...)
			away := s.hurt(s.pick("stop", "cut", "kill", "lossy"), s.some(s.rng.IntN(4), nodes)...)
			lost()
			during(s.upTo(4*sec), away)
			began, ok := now(), s.answering(h, 30*sec, nodes...)
			s.log(fact{Kind: "caught up", Secret: h.secret, OK: ok, T0: began, T1: now(), Note: fmt.Sprint("round ", round)})
		}
	})
}

// A change of members that one of them cannot pledge to does not pass, whoever crashes, and can be withdrawn for good.
func TestAuditPledges(t *testing.T) {
	audit(t, plan{30 * sec, councilSize(), 8, 8, seedOr(34)}, func(s *stage) {
		const promise = "D39 a change of members waits for every pledge"
		users, council, d := s.crowd(1), s.of("council"), s.program("")
		save := func(name string, args ...string) string {
			must(0, os.WriteFile(name, []byte(shell(d, args...)), 0o600))
			return name
		}
		approve := func(amendment string) {
			for _, m := range council[:len(council)*2/3+1] {
				shell(d, "approve", "--dir", m.dir, "--network", s.networkFile(), "--yes", amendment)
			}
		}
		fifth := s.add("council")
		descriptor := save("fifth", "keygen", "council", "--dir", fifth.dir, "--addr", fifth.addr, "--consensus-addr", fifth.ips[0]+":7101")
		fifth.args = append(fifth.args, "--listen", fifth.addr, "--consensus-listen", fifth.ips[0]+":7101", "--network", s.networkFile())
		heal := s.oneWay([]*proc{fifth}, council[len(council)-1:])
		s.start(fifth)
		seated := func() bool { time.Sleep(sec / 2); return strings.Contains(shell(d, "fetch", s.link), fifth.addr) }
		before := shell(d, "fetch", s.link)
		s.copyDisks(council...)
		approve(save("grow.json", "amend", "--network", s.networkFile(), "--add", descriptor))
		for _, kind := range []string{"kill", "kill-old", "kill-empty", "stop"} {
			during(s.upTo(2*sec), s.hurt(kind, s.some(1, council)...), s.hurt(s.pick("kill", "kill-empty"), fifth))
			s.expect(promise, !within(10*sec, seated), "it does not pass after %q", kind)
			s.expect("D23 the council serves again", s.newcomer(60*sec) != nil, "while the change is stuck, after %q", kind)
		}
		stuck := func() bool { return strings.Contains(strings.Join(healths(council), " "), "stuck") }
		s.expect("D45 /healthz says what is wrong", within(40*sec, stuck), "%q", healths(council))
		approve(save("withdraw.json", "amend", "--network", s.networkFile(), "--unchanged"))
		s.expect("D39 a stuck amendment can be replaced", within(30*sec, func() bool { time.Sleep(sec / 2); return shell(d, "fetch", s.link) != before }), "%q", healths(council))
		during(sec, heal, s.hurt("kill-old", council[0]))
		s.expect(promise, !within(20*sec, seated), "one that was withdrawn never passes")
		s.hurt("kill", fifth)
		s.smu.Lock()
		s.roles["council"] = council
		s.smu.Unlock()
		s.recovers(users)
	})
}

// A portal must tell a relay that has died from one that it cannot hear, whether or not its sibling can help.
func TestAuditSiblings(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		dead    bool
		trouble func(s *stage, relay, own, sibling []*proc) []func()
	}{
		"unheard":    {false, func(s *stage, relay, own, _ []*proc) []func() { return []func(){s.oneWay(relay, own)} }},
		"unanswered": {false, func(s *stage, relay, own, _ []*proc) []func() { return []func(){s.oneWay(own, relay)} }},
		"unheard-and-apart": {false, func(s *stage, relay, own, sibling []*proc) []func() {
			return []func(){s.reset(own, sibling), s.apart(relay, own)}
		}},
		"unheard-sibling-restarts": {false, func(s *stage, relay, own, sibling []*proc) []func() {
			heal := s.apart(relay, own)
			during(3*sec, s.hurt("kill", sibling...))
			return []func(){heal}
		}},
		"dead-sibling-paused": {true, func(s *stage, _, _, sibling []*proc) []func() { return []func(){s.hurt("stop", sibling...)} }},
		"dead-sibling-dead":   {true, func(s *stage, _, _, sibling []*proc) []func() { return []func(){s.hurt("kill", sibling...)} }},
	} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{2 * time.Minute, 4, 8, 16, seedOr(35)}, func(s *stage) {
				user, h, relay := s.settled()
				s.busyUser(user)
				need(within(150*sec, func() bool { time.Sleep(sec / 2); return user.status().Spares > 0 }), "the client has a spare")
				time.Sleep(16 * sec) // for the portals to find each other
				own := s.portalOf(relay)
				sibling := slices.DeleteFunc(s.of("portal"), func(p *proc) bool { return p == own })
				began, heals := time.Now(), c.trouble(s, []*proc{relay}, []*proc{own}, sibling)
				if c.dead {
					s.hurt(s.pick("kill", "stop", "cut"), relay)
				}
				s.expect("D17 a client is served again within a minute", s.online(user, 60*sec), "%+v", user.status())
				s.remark("online after %v", time.Since(began).Round(sec/10))
				during(time.Until(began.Add(55*sec)), heals...)
				time.Sleep(10 * sec)
				if c.dead {
					s.expect("D18 a dead relay is replaced free", bytes.Equal(walletOf(user).secret, h.secret), "the client keeps its home")
				} else {
					s.expect("D15 no sound relay is replaced after a portal's fault", s.serving(h) == relay, "%s keeps its seat", relay.name)
					s.expect("D18 a passing fault costs no voucher", bytes.Equal(walletOf(user).secret, h.secret), "the client keeps its home")
				}
			})
		})
	}
}

// dialThrough opens a bare stream through a client's proxy, by SOCKS or by CONNECT.
func dialThrough(p *proc, socks bool, to *net.TCPAddr) (*net.TCPConn, io.Reader) {
	conn, err := net.Dial("tcp", p.socks)
	if err != nil {
		return nil, nil
	}
	conn.SetDeadline(time.Now().Add(40 * sec))
	r, ok := bufio.NewReader(conn), false
	if socks {
		conn.Write(cat([]byte{5, 1, 0, 5, 1, 0, 1}, to.IP.To4(), be.AppendUint16(nil, uint16(to.Port))))
		reply := make([]byte, 12)
		_, err = io.ReadFull(r, reply)
		ok = err == nil && reply[3] == 0
	} else {
		fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", to)
		line, err := r.ReadString('\n')
		for ok = strings.Contains(line, " 200"); err == nil && line != "\r\n"; {
			line, err = r.ReadString('\n')
		}
	}
	if !ok {
		conn.Close()
		return nil, nil
	}
	return conn.(*net.TCPConn), r
}

// bareStream sends bytes one way, with nothing but the stream's end to say that they are whole. The sender may break off by a reset.
func (s *stage) bareStream(p *proc, seed uint64, up, socks, abort bool) {
	site := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 8, 0, 3)}))
	defer site.Close()
	app, fromProxy := dialThrough(p, socks, site.Addr().(*net.TCPAddr))
	if app == nil {
		return
	}
	defer app.Close()
	app.Write([]byte{0}) // The client may wait for the first byte before it opens the stream.
	site.SetDeadline(time.Now().Add(20 * sec))
	far, err := site.AcceptTCP()
	if err != nil {
		return
	}
	defer far.Close()
	far.SetDeadline(time.Now().Add(40 * sec))
	if _, err := far.Read(make([]byte, 1)); err != nil {
		return
	}
	sender, receiver, body := far, fromProxy, content(seed, 1<<19)
	if up {
		sender, receiver = app, far
	}
	go func() {
		for i := range 32 {
			if _, err := sender.Write(body[i<<14:][:1<<14]); err != nil || abort && i == int(seed%31) {
				sender.SetLinger(0)
				sender.Close()
				return
			}
			time.Sleep(sec / 10)
		}
		sender.CloseWrite()
	}()
	got, err := io.ReadAll(receiver)
	what := fmt.Sprintf("%s, up %v, SOCKS %v, reset by its sender %v: %d of %d bytes, then %v", p.name, up, socks, abort, len(got), len(body), err)
	s.expect("D10 no byte is altered", bytes.HasPrefix(body, got), "%s", what)
	if err == nil {
		s.expect("U1 a broken stream does not end as if whole", len(got) == len(body), "%s", what)
	} else {
		s.expect("(bare streams that ended in an error)", true, "%s", what)
	}
}

// Bare streams run both ways while each party on their path is killed, stopped or cut off, and while their senders reset them.
func TestAuditResets(t *testing.T) {
	audit(t, plan{2 * time.Minute, 4, 8, 14, seedOr(36)}, func(s *stage) {
		user, _, _ := s.settled()
		for i := range uint64(16) {
			seed := s.seed<<16 + i<<12
			s.every(sec/2, func() { seed++; s.bareStream(user, seed, i&1 == 0, i&2 == 0, i >= 12) })
		}
		for round := range 18 {
			time.Sleep(2*sec + s.upTo(2*sec))
			found := s.lookUp(user)
			who := [][]*proc{{user}, s.of("portal"), slices.DeleteFunc(s.of("relay"), func(r *proc) bool { return !found.lists(r) })}[round%3]
			during(s.upTo(3*sec), s.hurt([]string{"kill", "term", "cut", "kill", "term", "stop"}[round/3], who...))
			s.expect("D16 nobody waits a calm minute", s.online(user, 60*sec), "round %d: %+v", round, user.status())
		}
	})
}

// Lookups begin in an epoch's last moments, and some of those whom they ask are paused until it has ended.
func TestAuditLastMoments(t *testing.T) {
	audit(t, plan{6 * sec, 4, 8, 4, seedOr(37)}, func(s *stage) {
		user := s.connect(s.link)
		s.homeOf(user)
		for range 20 {
			s.beforeEpochEnds(sec)
			var wg sync.WaitGroup
			for i := range time.Duration(12) {
				wg.Go(func() { time.Sleep(i * sec / 12); s.lookUp(user) })
			}
			time.Sleep(s.upTo(sec))
			slow := [][]*proc{s.some(3, s.of("node")), s.of("node"), s.of("gateway"), s.of("council"), nil}[s.rng.IntN(5)]
			during(sec+s.upTo(sec), s.hurt("stop", slow...))
			wg.Wait()
		}
	})
}
