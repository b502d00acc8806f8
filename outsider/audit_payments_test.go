//go:build audit

package main

// Schedules in which nobody should pay or be misled: outages that end at a bad moment, portals with full disks,
// a council that stops as it grows, replicas that come back from snapshots, and copies of a private relay.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// attached waits until a relay is connected to just one portal, and returns that and the other.
func (s *stage) attached(relay *proc) (own, other *proc) {
	need(within(60*sec, func() bool {
		out := shell("ss", "-Htn", "state", "established", "src", relay.ips[0], "dport", "=", ":7000")
		at := func(p *proc) bool { return strings.Contains(out, p.ips[1]+":7000") }
		if own, other = s.of("portal")[0], s.of("portal")[1]; at(other) {
			own, other = other, own
		}
		return at(own) && !at(other)
	}), "the relay has a portal")
	return own, other
}

// neighbours returns n real clients of one home, which have had time to earn a spare voucher.
func (s *stage) neighbours(n int) (users []*proc, h *watchedHome) {
	for range n {
		users = append(users, s.connect(s.link))
	}
	for _, p := range users {
		home := s.homeOf(p)
		need(h == nil || h == home, "the clients share a home")
		need(s.online(p, 60*sec), "the client is online")
		h = home
	}
	time.Sleep(16 * sec) // for the portals to find each other
	return users, h
}

// keepHome expects each client to be served again, by the home that it had.
func (s *stage) keepHome(promise string, users []*proc, h *watchedHome) {
	var wg sync.WaitGroup
	for _, p := range users {
		wg.Go(func() {
			s.expect("D16 nobody waits a calm minute", s.online(p, 60*sec), "%s is online: %+v", p.name, p.status())
			time.Sleep(8 * sec)
			s.expect(promise, bytes.Equal(walletOf(p).secret, h.secret), "%s keeps its home", p.name)
		})
	}
	wg.Wait()
}

// An outage ends about when its clients' patience does. They start a second apart, so that some deadline falls at the worst moment.
func TestAuditEndsOfOutages(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault  string // of the members; or else the portals are kept from them
		length time.Duration
		rounds int
	}{
		"site": {"kill", 46 * sec, 1}, "council": {"kill", 46 * sec, 1}, "council-briefly": {"kill", 25 * sec, 1}, "council-paused": {"stop", 46 * sec, 1},
		"portals-twice": {"", 46 * sec, 2}, "portals-long": {"", 130 * sec, 1},
	} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{30 * time.Minute, 4, 8, 10, seedOr(54)}, func(s *stage) {
				users, h := s.neighbours(8)
				council, portals := s.of("council"), s.of("portal")
				for range c.rounds {
					relay := s.serving(h)
					own, _ := s.attached(relay)
					var starts, heals []func()
					for _, p := range users {
						starts = append(starts, s.hurt("term", p))
					}
					if c.fault != "" {
						heals = append(heals, s.hurt(c.fault, council...))
					} else {
						heals = append(heals, s.apart(portals, council))
						time.Sleep(6 * sec)
					}
					promise := "D18 a dead relay is replaced free"
					if name == "site" {
						promise, heals = "D18 a passing fault costs no voucher", append(heals, s.hurt("kill", portals...))
					} else {
						s.hurt("kill", relay)
					}
					end := time.Now().Add(c.length)
					for i, p := range users {
						during(sec, starts[i])
						s.tasks.Go(func() { s.online(p, time.Until(end)) })
					}
					if time.Sleep(time.Until(end)); c.fault == "" { // The relay's portal is heard last.
						go during(3*sec, s.apart([]*proc{own}, council))
					}
					during(0, heals...)
					s.keepHome(promise, users, h)
				}
			})
		})
	}
}

// Clients are paused for longer than their patience, just after two blips of their lines.
func TestAuditPausedClients(t *testing.T) {
	audit(t, plan{30 * time.Minute, 4, 8, 8, seedOr(55)}, func(s *stage) {
		users, h := s.neighbours(4)
		for _, p := range users {
			s.every(sec/3, func() { s.online(p, 2*sec) })
		}
		for range 2 {
			during(2*sec, s.hurt("cut", users...))
			time.Sleep(4 * sec)
		}
		during(45*sec, s.hurt("stop", users...))
		s.keepHome("D18 a passing fault costs no voucher", users, h)
	})
}

// One user is blocked and leaves, so the relay is watched. Later a firewall drops packets to its port for a few seconds.
func TestAuditAShutPortUnderWatch(t *testing.T) {
	audit(t, plan{30 * time.Minute, 4, 8, 0, seedOr(60)}, func(s *stage) {
		for range 8 {
			s.addRelay("--carrier=tcp")
		}
		users, h := s.neighbours(9)
		relay, leaver, users := s.serving(h), users[0], users[1:]
		back := s.hurt("term", leaver)
		s.apart([]*proc{leaver}, []*proc{relay})
		back()
		began := time.Now()
		need(s.online(leaver, 60*sec), "the blocked user leaves")
		s.remark("the blocked user left after %v", time.Since(began))
		for _, p := range users {
			s.every(sec/10, func() { s.online(p, 2*sec) })
		}
		time.Sleep(30 * sec)
		ip, port, _ := strings.Cut(relay.addr, ":")
		during(5*sec, s.mark("block", []*proc{relay}), s.filter("ip daddr "+ip+" tcp dport "+port+" drop"))
		s.keepHome("D18 a passing fault costs no voucher", users, h)
	})
}

// Greedy users share a public relay that is at its cap on rate.
func TestAuditASharedCap(t *testing.T) {
	audit(t, plan{30 * time.Minute, 4, 8, 0, seedOr(56)}, func(s *stage) {
		for range 8 {
			s.addRelay("--max-rate=100KB")
		}
		users, h := s.neighbours(10)
		var wg sync.WaitGroup
		for i, p := range users {
			wg.Go(func() { s.transfer(p, []string{"down", "down", "up"}[i%3], 16<<20, sec, 100*sec) })
		}
		wg.Wait()
		s.keepHome("D18 a voucher is spent only with cause", users, h)
	})
}

// A portal cannot save what the council tells it. The council is up throughout.
func TestAuditAFullPortal(t *testing.T) {
	t.Parallel()
	// Its relay moves to the sibling, is replaced there, and comes back to it.
	t.Run("replaced", func(t *testing.T) {
		audit(t, plan{10 * time.Minute, 4, 8, 8, seedOr(57)}, func(s *stage) {
			user, h, relay := s.settled()
			first, sibling := s.attached(relay)
			s.hurt("full", first)
			heal := s.apart([]*proc{relay}, []*proc{first})
			need(within(60*sec, func() bool { s.online(user, sec); own, _ := s.attached(relay); return own == sibling }), "the relay moves")
			during(3*sec, heal)
			back := s.hurt("term", relay)
			need(within(60*sec, func() bool { r := s.serving(h); return r != nil && r != relay }), "a successor registers")
			successor := s.serving(h)
			s.apart([]*proc{relay}, []*proc{sibling})
			back()
			for range 10 {
				time.Sleep(4 * sec)
				f := s.lookUp(user)
				s.expect("D7 a replaced relay is not listed beside its successor", !f.lists(relay) || !f.lists(successor), "%s", f.printed())
			}
		})
	})
	t.Run("failover", func(t *testing.T) {
		audit(t, plan{3 * time.Minute, 4, 8, 8, seedOr(58)}, func(s *stage) {
			user, h, relay := s.settled()
			first, sibling := s.attached(relay)
			s.busyUser(user)
			s.hurt("full", sibling)
			time.Sleep(3 * sec)
			s.hurt("kill", first)
			for range 8 {
				time.Sleep(10 * sec)
				f := s.lookUp(user)
				s.expect("D30 a relay keeps its seats in a failover", f.lists(relay), "%s", f.printed())
			}
			s.keepHome("D18 a passing fault costs no voucher", []*proc{user}, h)
		})
	})
}

// The council grows from four to seven. No portal hears the newcomers, and they die as they are seated, so it is down.
func TestAuditAGrownCouncilStops(t *testing.T) {
	audit(t, plan{30 * sec, 4, 8, 4, seedOr(59)}, func(s *stage) {
		users, h := s.neighbours(1)
		relay, sitting, d := s.serving(h), s.of("council"), s.program("")
		amend := []string{"amend", "--network", s.networkFile()}
		for range 3 {
			m := s.add("council")
			consensus := m.ips[0] + ":7101"
			must(0, os.WriteFile(m.dir+".descriptor", []byte(shell(d, "keygen", "council", "--dir", m.dir, "--addr", m.addr, "--consensus-addr", consensus)), 0o600))
			m.args, amend = append(m.args, "--listen", m.addr, "--consensus-listen", consensus, "--network", s.networkFile()), append(amend, "--add", m.dir+".descriptor")
			s.start(m)
		}
		newcomers := s.of("council")[len(sitting):]
		s.apart(newcomers, s.of("portal"))
		must(0, os.WriteFile("grow.json", []byte(shell(d, amend...)), 0o600))
		for _, m := range sitting {
			shell(d, "approve", "--dir", m.dir, "--network", s.networkFile(), "--yes", "grow.json")
		}
		need(within(150*sec, func() bool {
			return bytes.Contains(must(os.ReadFile(filepath.Join(s.out, sitting[0].name+".log"))), []byte("a new roster"))
		}), "the amendment passes")
		s.hurt("kill", newcomers...)
		for range 8 {
			time.Sleep(10 * sec)
			s.expect("D14 service goes on without the council", within(3*sec, func() bool { return s.lookUp(users[0]).lists(relay) }), "a lookup has the relay")
			s.expect("D14 service goes on without the council", s.online(users[0], 5*sec), "%+v", relay.status())
		}
		s.smu.Lock()
		s.confirmed = nil // No council is left to ask.
		s.smu.Unlock()
	})
}

// With the council down, restarted replicas hold their answers until the relays have had time to write.
func TestAuditTheHold(t *testing.T) {
	t.Parallel()
	// Every replica goes back to before the relay registered, and the relay restarts with them.
	t.Run("snapshots", func(t *testing.T) {
		audit(t, shipped, func(s *stage) {
			var backs []func() func()
			for _, p := range s.of("node") {
				backs = append(backs, s.snapshot(p))
			}
			user, _, relay := s.settled()
			council := s.hurt("kill", s.of("council")...)
			s.hurt("kill", s.of("portal")...)()
			starts := []func(){s.hurt("kill", relay)}
			for _, back := range backs {
				starts = append(starts, back())
			}
			during(0, starts...)
			for range 3 {
				s.every(sec/3, func() { s.lookUp(user) })
			}
			during(35*sec, council)
			s.recovers([]*proc{user})
		})
	})
	// The client must also wait for a relay that is blocked, from which it hopes to learn the time.
	t.Run("blocked", func(t *testing.T) {
		audit(t, shipped, func(s *stage) {
			user, _, relay := s.settled()
			council, unblock := s.hurt("kill", s.of("council")...), s.hurt("block", relay)
			s.hurt("kill", s.some(5, s.of("node"))...)()
			began := time.Now()
			within(60*sec, func() bool { time.Sleep(sec); return s.lookUp(user).lists(relay) })
			s.expect("B1 a saved registration is found within 30 s", time.Since(began) <= 30*sec, "it took %v", time.Since(began))
			s.remark("found after %v", time.Since(began))
			during(0, council, unblock)
			s.recovers([]*proc{user})
		})
	})
}

// A private relay's whole directory is copied.
func TestAuditCopiesOfAPrivateRelay(t *testing.T) {
	audit(t, shipped, func(s *stage) {
		relay, _ := s.privateRelay()
		share := func(flags ...string) (link string) {
			need(within(30*sec, func() (ok bool) { link, _, ok = s.command(relay, append([]string{"share"}, flags...)...); return ok }), fmt.Sprint("share ", flags))
			return link
		}
		move := func() {
			back := s.hurt("term", relay)
			shell("sh", "-c", `cp -a "$0" moved && rm -r "$0"/* && cp -a moved/. "$0" && rm -r moved`, relay.dir)
			back()
			time.Sleep(8 * sec)
		}
		move()
		friend := s.connect(share())
		need(s.online(friend, 60*sec), "the friend is online")
		move()
		share("--restore")
		s.expect("U4 a link that friends hold outlasts a second move", s.online(friend, 60*sec), "%+v", friend.status())

		shell("cp", "-a", relay.dir, "backup")
		done := s.mark("revoke", []*proc{relay})
		next := s.connect(share("--revoke"))
		s.mark("revoked", []*proc{friend})
		s.expect("D25 the new link works", s.online(next, 60*sec), "%+v", next.status())
		time.Sleep(8 * sec)
		need(!s.online(friend, 2*sec), "the link is revoked")
		relay.meant.Store(true) // It may stop, if its directory is put back while it runs.
		shell("cp", "-a", "backup/.", relay.dir)
		s.expect("D25 a revoked link carries nothing", !s.online(friend, 40*sec), "after a backup was put back")
		done()
	})
}
