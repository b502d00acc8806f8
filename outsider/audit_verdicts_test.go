//go:build audit

package main

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// A relay runs, but carries nothing. Its users keep their vouchers, and are served within a minute even if that never ends.
func TestAuditARelayThatCannotCarry(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*stage, *proc) func(){
		"port": func(s *stage, relay *proc) func() {
			ip, port, _ := strings.Cut(relay.addr, ":")
			return s.sever([]*proc{relay}, nil, "ip daddr "+ip+" tcp dport "+port+" drop")
		},
		"uplink": func(s *stage, relay *proc) func() {
			return s.sever([]*proc{relay}, nil, "ip saddr "+addresses(relay)+" ip daddr "+addresses(s.of("portal")...)+" tcp dport 7000 drop")
		},
	}
	for name, fault := range faults {
		for ending, passes := range map[string]bool{"passes": true, "stays": false} {
			t.Run(name+"-"+ending, func(t *testing.T) {
				audit(t, plan{30 * time.Minute, 4, 8, 0, seedOr(324)}, func(s *stage) {
					for range 8 {
						s.addRelay("--carrier=tcp")
					}
					users, h := s.neighbours(6)
					heal := fault(s, s.serving(h))
					for _, p := range users {
						s.every(sec/4, func() { s.online(p, 2*sec) })
					}
					if passes {
						during(36*sec, heal)
					}
					s.keepHome("D18 a passing fault costs no voucher", users, h)
				})
			})
		}
	}
}

// relaysAt adds relays whose link names one portal.
func (s *stage) relaysAt(portal *proc, n int) (relays []*proc) {
	all := s.volunteers
	s.volunteers = shell(s.program(""), "link", "--network", s.networkFile(), "--operator-key", "operator.key", "--enroller", portal.addr)
	for range n {
		relays = append(relays, s.addRelay())
	}
	s.volunteers = all
	for _, r := range relays {
		need(within(60*sec, func() bool { return slices.Contains([]string{"reserve", "serving"}, r.status().State) }), "the relays enrol")
	}
	return relays
}

// Both portals lose their paths to all relays, and those to one portal's come back 12 s after the others.
func TestAuditAnOutageThatEndsUnevenly(t *testing.T) {
	audit(t, plan{30 * time.Minute, 4, 8, 0, seedOr(325)}, func(s *stage) {
		portals := s.of("portal")
		mine := s.relaysAt(portals[0], 5)
		users, h := s.inUse(3)
		theirs, relay := s.relaysAt(portals[1], 5), s.serving(h)
		late := s.apart(portals, mine)
		during(18*sec, s.apart(portals, theirs))
		during(12*sec, late)
		s.keepHome("D18 a passing fault costs no voucher", users, h)
		s.expect("D15 a sound relay is not replaced", s.serving(h) == relay, "%s", s.lookUp(users[0]).printed())
	})
}

// A relay dies, and the portal that has all the reserve is paused just before the council draws from it.
func TestAuditASuccessorAtAPausedPortal(t *testing.T) {
	audit(t, plan{30 * time.Minute, 4, 8, 0, seedOr(326)}, func(s *stage) {
		portals := s.of("portal")
		relay := s.relaysAt(portals[0], 1)[0]
		users, h := s.inUse(3)
		s.relaysAt(portals[1], 6)
		s.hurt("stop", portals[1])
		s.hurt("term", relay)
		began := time.Now()
		need(within(60*sec, func() bool { r := s.serving(h); return r != nil && r != relay }), "a successor registers")
		s.remark("the successor registered after %v", time.Since(began).Round(sec))
		s.keepHome("D18 a dead relay is replaced free", users, h)
	})
}

// For over a minute a relay runs only for a moment every few seconds. It keeps its seat, but not once it has stopped for good.
func TestAuditARelayThatStandsStill(t *testing.T) {
	audit(t, plan{30 * time.Minute, 4, 8, 8, seedOr(1120)}, func(s *stage) {
		users, h := s.neighbours(3)
		relay := s.serving(h)
		for _, p := range users {
			s.every(sec/4, func() { s.transfer(p, "open", 1<<16, sec, 45*sec) })
		}
		for range 20 {
			during(2*sec+s.upTo(2500*time.Millisecond), s.hurt("stop", relay))
			time.Sleep(sec / 5)
		}
		s.keepHome("D18 a passing fault costs no voucher", users, h)
		s.expect("D7 a slow relay is not replaced", s.serving(h) == relay, "%s keeps its seat", relay.name)
		s.hurt("stop", relay)
		s.keepHome("D18 a dead relay is replaced for nothing", users, h)
	})
}
