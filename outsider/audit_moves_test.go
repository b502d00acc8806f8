//go:build audit

package main

// Schedules aimed at the consent that a move needs, at the edges of the replicas' hold, and at the health of servers that are cut off.

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"
)

// inUse returns n real clients of one home, which keep downloading. The puzzle is so cheap that they can pay at any time.
func (s *stage) inUse(n int) (users []*proc, h *watchedHome) {
	users, h = s.neighbours(n)
	for _, p := range users {
		s.every(sec, func() { s.online(p, 5*sec) })
	}
	return users, h
}

// sparesOf returns the identities that the vouchers in a client's wallet would buy.
func sparesOf(p *proc) (spares []*identity) {
	id, r := readWallet(p)
	need(id != nil, p.name+" has an identity")
	r.u32() // when it checked in
	for range r.count(16) {
		spares = append(spares, &identity{name: p.name, seed: r.take(32)})
		r.take(32 + 3*4) // the voucher's key, epoch, effort and era
		r.votes()
	}
	need(!r.bad, "the spares of "+p.name+" can be read")
	return spares
}

// noneSpentUnknown expects no wallet to go on holding a voucher that has bought a home. A client asks after an offer
// 40 s later. Its own identity shows only that the council answers, since one that has moved can still check in.
func (s *stage) noneSpentUnknown(users []*proc) {
	known := func(id *identity) bool { return s.askCouncil("check-in", id, nil, nil, s.members) }
	var wg sync.WaitGroup
	for _, p := range users {
		wg.Go(func() {
			s.expect("D18 no voucher is spent unknown to its owner", within(60*sec, func() bool {
				time.Sleep(sec / 4)
				return known(walletOf(p)) && !slices.ContainsFunc(sparesOf(p), known) && known(walletOf(p))
			}), "the council knows %s, and none of its %d spares", p.name, len(sparesOf(p)))
		})
	}
	wg.Wait()
}

// leave has the censor block a home's relay, and expects each user to be served from another home within a minute.
func (s *stage) leave(users []*proc, h *watchedHome) {
	s.hurt("block", s.serving(h))
	s.awaitMoves(users, h)
}

func (s *stage) awaitMoves(users []*proc, h *watchedHome) {
	began := time.Now()
	var wg sync.WaitGroup
	for _, p := range users {
		wg.Go(func() {
			s.expect("D17 a client is served again within a minute", s.online(p, 60*sec), "%s: %+v", p.name, p.status())
			s.remark("%s is online after %v", p.name, time.Since(began).Round(sec/10))
			s.expect("D17 a blocked client moves", within(5*sec, func() bool { return !bytes.Equal(walletOf(p).secret, h.secret) }), "%s", p.name)
		})
	}
	wg.Wait()
}

// A relay dies, and its users reach their deadline while some members know less than others.
func TestAuditMovesPutOff(t *testing.T) {
	t.Parallel()
	restarts := func(fault string) func(s *stage, relay, own, sibling *proc) {
		return func(s *stage, relay, _, _ *proc) {
			s.hurt("kill", relay)
			end, heal := time.Now().Add(87*sec), s.apart(s.of("gateway"), s.of("council", "node"))
			time.Sleep(35 * sec)
			for _, m := range s.some(2, s.of("council")) {
				time.Sleep(10 * sec)
				s.hurt(fault, m)()
			}
			during(time.Until(end), heal)
		}
	}
	for name, trouble := range map[string]func(s *stage, relay, own, sibling *proc){
		"gateways-apart": func(s *stage, relay, _, _ *proc) {
			s.hurt("kill", relay)
			during(42*sec+s.upTo(5*sec), s.apart(s.of("gateway"), s.of("council", "node")))
		},
		"members-restart": restarts("term"),
		"members-emptied": restarts("kill-empty"),
		"member-unheard": func(s *stage, relay, own, sibling *proc) {
			back := s.hurt("kill", sibling)
			s.hurt("cut", relay)
			time.Sleep(14 * sec)
			during(0, s.hurt("kill", own))
			time.Sleep(6 * sec)
			during(45*sec, s.apart(s.some(1, s.of("council")), s.of("portal")), back)
		},
		"members-paused": func(s *stage, relay, _, _ *proc) { // Moves wait in their sockets.
			s.hurt("kill", relay)
			during(46*sec, s.hurt("stop", s.some(2, s.of("council"))...), s.apart(s.of("gateway"), s.of("node")))
		},
		"portal-below-threshold": func(s *stage, relay, own, _ *proc) {
			heal := s.apart([]*proc{own}, s.some(2, s.of("council")))
			time.Sleep(8 * sec)
			s.hurt("kill", relay)
			during(20*sec, heal)
		},
	} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{30 * time.Minute, 4, 8, 10, seedOr(74)}, func(s *stage) {
				users, h := s.inUse(4)
				relay := s.serving(h)
				own, sibling := s.attached(relay)
				trouble(s, relay, own, sibling)
				s.keepHome("D18 a dead relay is replaced free", users, h)
				s.noneSpentUnknown(users)
			})
		})
	}
}

// A relay and its portal are lost for good. Its users get a free successor within the minute.
func TestAuditALostPortalIsLeft(t *testing.T) {
	losePortal(t, 0)
}

// However long they wait for it, the successor comes before the bound on doubt.
func TestAuditALostPortalCostsNoVoucher(t *testing.T) { losePortal(t, 4*time.Minute) }

func losePortal(t *testing.T, grace time.Duration) {
	audit(t, plan{30 * time.Minute, 4, 8, 10, seedOr(75)}, func(s *stage) {
		users, h := s.inUse(4)
		relay := s.serving(h)
		own, _ := s.attached(relay)
		s.hurt("kill", own, relay)
		for _, p := range users {
			s.every(sec, func() { s.online(p, 2*sec) })
		}
		time.Sleep(grace)
		s.keepHome("D18 a dead relay is replaced free", users, h)
		s.noneSpentUnknown(users)
	})
}

// A relay is blocked, and consent for its users' moves must come from a council that only just works.
func TestAuditMovesWithAWeakCouncil(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		members int
		trouble func(s *stage, members []*proc)
	}{
		"one-dead": {4, func(s *stage, m []*proc) { s.hurt("kill", m[0]) }},
		"two-of-seven": {7, func(s *stage, m []*proc) {
			s.hurt("stop", m[0])
			s.hurt("cut", m[1])
		}},
		"each-lacks-something": {4, func(s *stage, m []*proc) {
			s.apart(m[:1], s.of("portal"))
			s.hurt("kill-empty", m[1])()
			s.hurt("kill", s.of("gateway")[0])
		}},
		"restarting": {4, func(s *stage, m []*proc) {
			i := 0
			s.every(6*sec, func() { i++; s.hurt("kill", m[i%4])() })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{30 * time.Minute, c.members, 8, 12, seedOr(76)}, func(s *stage) {
				users, h := s.inUse(3)
				c.trouble(s, s.some(c.members, s.of("council")))
				s.leave(users, h)
				s.noneSpentUnknown(users)
			})
		})
	}
}

// With the council down, every replica goes back to before a relay registered, and is slow to be reached.
func TestAuditEdgesOfTheHold(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(s *stage, nodes []*proc, start func()){
		"late-network": func(s *stage, nodes []*proc, start func()) {
			heal := s.hurt("cut", nodes...)
			start()
			during(26*sec, heal)
		},
		"late-majority": func(s *stage, nodes []*proc, start func()) {
			heal := s.hurt("cut", s.some(4, nodes)...)
			start()
			during(26*sec, heal)
		},
	} {
		t.Run(name, func(t *testing.T) {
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
				for range 3 {
					s.every(sec/2, func() { s.lookUp(user) })
				}
				trouble(s, s.of("node"), func() { during(0, starts...) })
				s.expect("B1 a saved registration is found within 30 s", within(30*sec, func() bool { return s.lookUp(user).lists(relay) }), "")
				during(0, council)
				s.recovers([]*proc{user})
			})
		})
	}
}

// Servers that are cut off from a whole role say so. Those that lack only a minority of it stay healthy.
func TestAuditHealthOfServersCutOff(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		role, from string
		count      int
		ill        bool
	}{
		"portal-council": {"portal", "council", 2, true}, "portal-nodes": {"portal", "node", 8, true}, "portal-most-nodes": {"portal", "node", 4, true},
		"gateway-council": {"gateway", "council", 4, true}, "gateway-nodes": {"gateway", "node", 8, true},
		"portal-a-member": {"portal", "council", 1, false}, "portal-some-nodes": {"portal", "node", 3, false}, "gateway-some-nodes": {"gateway", "node", 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{2 * time.Minute, 4, 8, 4, seedOr(73)}, func(s *stage) {
				user, _, _ := s.settled()
				s.every(3*sec, func() { s.lookUp(user); s.online(user, 2*sec) })
				servers := s.of(c.role)
				need(s.allHealthy(60*sec, servers), "the servers are well")
				heal := s.apart(servers, s.some(c.count, s.of(c.from)))
				ill := within(130*sec, func() bool {
					time.Sleep(2 * sec)
					return slices.ContainsFunc(servers, func(p *proc) bool { return p.health() != "ok" })
				})
				s.expect("D45 /healthz says what is wrong", ill == c.ill, "%q", healths(servers))
				s.remark("%q", healths(servers))
				heal()
				s.expect("U1 every server is healthy again", s.allHealthy(60*sec, servers), "%q", healths(servers))
				s.recovers([]*proc{user})
			})
		})
	}
}

// The users' own line keeps dropping out, and is never back for long enough to prove their relay.
func TestAuditALineThatDropsOut(t *testing.T) {
	t.Parallel()
	for name, outages := range map[string][]time.Duration{"growing": {3, 7, 21, 39}, "short": {4, 5, 4, 6, 4, 5, 7, 4}} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{30 * time.Minute, 4, 8, 10, seedOr(77)}, func(s *stage) {
				users, h := s.inUse(12)
				for _, outage := range outages {
					during(outage*sec, s.hurt("block", s.of("relay", "gateway")...))
					time.Sleep(9 * sec)
				}
				s.keepHome("D18 a passing fault costs no voucher", users, h)
				s.noneSpentUnknown(users)
			})
		})
	}
}

// The relay's port is shut to its portal too, so the council does not call it blocked. No connection lasts 15 s, and
// the gateways answer each ping. Once the relay is blocked for good, its users leave. Bug 365 failed this now and then.
func TestAuditARelayThatDropsOut(t *testing.T) {
	audit(t, plan{30 * time.Minute, 4, 8, 10, seedOr(77)}, func(s *stage) {
		users, h := s.inUse(8)
		for range 9 {
			end := s.mark("block", []*proc{s.serving(h)})
			during(4*sec, s.filter("ip daddr "+addresses(s.serving(h))+" th dport 7000 drop"))
			end()
			time.Sleep(11 * sec)
		}
		s.keepHome("D18 a passing fault costs no voucher", users, h)
		s.leave(users, h)
	})
}

// A relay dies while no portal can save its successor's grant. The disks are mended long after, or just before a deadline.
func TestAuditASuccessorWaitsForADisk(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{79 * sec, 81 * sec, 135 * sec} {
		t.Run(length.String(), func(t *testing.T) {
			audit(t, plan{30 * time.Minute, 4, 8, 10, seedOr(77)}, func(s *stage) {
				users, h := s.inUse(6)
				mend := s.hurt("full", s.of("portal")...)
				s.hurt("kill", s.serving(h))
				during(length, mend)
				s.keepHome("D18 a dead relay is replaced free", users, h)
				s.noneSpentUnknown(users)
				s.leave(users, h)
			})
		})
	}
}

// invited returns n real clients of one home, which keep downloading. Each has nothing to pay with but an invitation.
func (s *stage) invited(n int) (users []*proc, h *watchedHome) {
	inviter := s.connect(s.link)
	s.homeOf(inviter)
	for range n {
		p := s.connect(s.invitation(inviter), noPuzzle)
		home := s.homeOf(p)
		need(h == nil || h == home, "the clients share a home")
		back := s.hurt("term", p)
		p.args[len(p.args)-1] = s.invitation(inviter)
		back()
		need(s.online(p, 30*sec), "the client is online")
		s.every(sec, func() { s.online(p, 5*sec) })
		users, h = append(users, p), home
	}
	s.hurt("term", inviter)
	time.Sleep(16 * sec) // for the portals to find each other
	return users, h
}

// An invitation must buy another home than the one that is left, and must be kept when a spare would be.
func TestAuditMovesWithAnInvitation(t *testing.T) {
	t.Parallel()
	for name, schedule := range map[string]func(s *stage) []*proc{
		"home-still-open": func(s *stage) []*proc {
			users, h := s.invited(1)
			s.leave(users, h)
			return users
		},
		"only-portal-cut-off": func(s *stage) []*proc { // The other has no relay.
			own, other := s.of("portal")[0], s.of("portal")[1]
			during(15*sec, s.hurt("term", other))
			users, h := s.invited(3)
			s.hurt("block", s.serving(h))
			during(55*sec, s.apart([]*proc{own}, s.of("council")))
			s.awaitMoves(users, h)
			return users
		},
		"decision-late": func(s *stage) []*proc {
			users, h := s.invited(3)
			relay := s.serving(h)
			own, sibling := s.attached(relay)
			back := s.hurt("kill", sibling)
			s.hurt("cut", relay)
			time.Sleep(14 * sec)
			during(0, s.hurt("kill", own))
			during(51*sec, back)
			s.keepHome("D18 a dead relay is replaced free", users, h)
			return users
		},
	} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{30 * time.Minute, 4, 8, 6, seedOr(77)}, func(s *stage) { s.noneSpentUnknown(schedule(s)) })
		})
	}
}

// A block lifts while the answers to its users' offers are held up. Whoever has paid must come to know it.
func TestAuditOffersThatWereGivenUp(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{1200 * time.Millisecond, 1700 * time.Millisecond, 2200 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			audit(t, plan{30 * sec, 4, 8, 10, seedOr(78)}, func(s *stage) {
				users, h := s.inUse(4)
				spares := map[*proc]*identity{}
				for _, p := range users {
					need(within(60*sec, func() bool { return p.status().Spares > 0 }), "the client has a spare")
					time.Sleep(sec / 2)
					_, r := readWallet(p)
					r.u32()
					r.count(16)
					spares[p] = &identity{name: p.name, seed: r.take(32)}
				}
				var relay *proc
				need(within(10*sec, func() bool { relay = s.serving(h); return relay != nil }), "the home has a relay")
				unblock := s.hurt("block", relay)
				time.Sleep(after)
				heal := s.oneWay(s.of("council"), s.of("gateway"))
				during(3*sec, unblock)
				during(14*sec, heal)
				time.Sleep(45 * sec)
				for p, spare := range spares {
					spent := s.askCouncil("check-in", spare, nil, nil, s.members)
					s.remark("%s has paid: %v", p.name, spent)
					s.expect("D18 no voucher is spent unknown to its owner", spent == bytes.Equal(walletOf(p).seed, spare.seed), "%s", p.name)
					s.expect("D16 nobody waits a calm minute", s.online(p, 10*sec), "%s is online: %+v", p.name, p.status())
				}
			})
		})
	}
}
