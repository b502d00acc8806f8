//go:build audit

package main

// Schedules in which only the lifeline is left.

import (
	"testing"
	"time"
)

func lifeline(flags ...string) extra {
	return func(s *stage) []string {
		m := s.add("lifeline")
		forPortals := m.ips[0] + ":7200"
		m.args = append(append(m.args, "--listen", m.addr, "--portal-listen", forPortals), flags...)
		return []string{s.describe(m, "--url", "https://"+m.addr+"/", "--pin", "--portal-addr", forPortals)}
	}
}

// With the council down, streams go back and forth between relays and a lifeline that fails in every way.
func TestAuditTheLifeline(t *testing.T) {
	auditOf(binaries, t, plan{2 * time.Minute, 4, 8, 0, seedOr(58)}, func(s *stage) {
		const promise = "D58 the lifeline carries those who have no relay"
		users, f := s.streamers("tls", 3)
		h, line := s.homeOf(users[0]), s.of("lifeline")[0]
		time.Sleep(5 * sec) // for their passes
		councilBack := s.hurt("kill", s.of("council")...)
		for _, kind := range []string{"kill", "stop", "kill-empty", "lossy", "term", "deaf", "full"} {
			unblock := s.hurt("block", s.of("relay")...)
			for _, p := range users {
				s.expect(promise, s.online(p, 30*sec) && p.status().Lifeline, "before %q, %s is online and is told how: %+v", kind, p.name, p.status())
			}
			during(s.upTo(5*sec), s.hurt(kind, line))
			for _, p := range users {
				s.expect(promise, s.online(p, 30*sec), "after %q, %s is online: %+v", kind, p.name, p.status())
			}
			lineBack := s.hurt(s.pick("stop", "cut", "stop-go"), line)
			unblock()
			for _, p := range users {
				s.expect("D58 a failed lifeline keeps nobody from a relay", within(60*sec, func() bool { return s.online(p, 5*sec) && !p.status().Lifeline }), "%s: %+v", p.name, p.status())
			}
			lineBack()
		}
		councilBack()
		s.recovers(users)
		s.keepHome("D18 a passing fault costs no voucher", users, h)
		s.expect("D31 streams survive a visit to the lifeline", f.broken.Load() == 0, "%d of %d broke", f.broken.Load(), f.last.Load())
	}, lifeline())
}

// A greedy user meets a lifeline's bounds, while it crashes again and again. Only the bytes that reach curl are counted.
func TestAuditALifelinesAccounts(t *testing.T) {
	t.Parallel()
	for name, flag := range map[string]string{"allowance": "--allowance=8MB", "budget": "--max-daily=8MB"} {
		t.Run(name, func(t *testing.T) {
			auditOf(binaries, t, plan{6 * time.Hour, 4, 8, 6, seedOr(59)}, func(s *stage) {
				users, _ := s.neighbours(1)
				councilBack, unblock := s.hurt("kill", s.of("council")...), s.hurt("block", s.of("relay")...)
				carried := 0
				for range 10 {
					for end := time.Now().Add(7 * sec); time.Now().Before(end); {
						carried += s.transfer(users[0], "down", 256<<10, 0, 4*sec).Epoch
					}
					s.hurt("kill", s.of("lifeline")...)()
				}
				s.remark("it carried %d bytes", carried)
				s.expect("D59 a lifeline keeps to its bounds", carried > 0 && carried <= 8_000_000, "it carried %d bytes", carried)
				during(0, unblock, councilBack)
				s.recovers(users)
			}, lifeline(flag))
		})
	}
}
