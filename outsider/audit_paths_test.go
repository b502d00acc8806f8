//go:build audit

package main

import (
	"testing"
	"time"
)

// Only the path between clients and relays fails, for under 5 s, again and again. One client starts during each fault.
func TestAuditPathFaults(t *testing.T) {
	t.Parallel()
	for _, carrier := range []string{"tls", "tcp", "udp"} {
		t.Run(carrier, func(t *testing.T) {
			audit(t, plan{time.Hour, 4, 8, 0, seedOr(2410921806)}, func(s *stage) {
				for range 10 {
					s.addRelay("--carrier", carrier)
				}
				users, h := s.neighbours(4)
				s.every(sec/4, func() { s.transfer(users[0], "open", 1<<19, 4*sec, 45*sec) })
				s.every(sec/4, func() { s.transfer(users[1], "down", 2048, 0, 45*sec) })
				s.every(sec/4, func() { s.transfer(users[2], "up", 1<<16, 2*sec, 45*sec) })
				for round := range 20 {
					var homes []int
					for _, p := range users {
						homes = append(homes, walletOf(p).home)
					}
					kind, relays := s.pick("apart", "out", "in", "reset"), s.of("relay")
					heal := map[string]func(a, b []*proc) func(){"apart": s.apart, "out": s.oneWay, "reset": s.reset,
						"in": func(a, b []*proc) func() { return s.oneWay(b, a) }}[kind](users, relays)
					began, d := time.Now(), 3*sec+s.upTo(1700*time.Millisecond)
					during(0, s.hurt("kill", users[3]))
					during(d-time.Since(began), heal)
					d, calm := time.Since(began), 3*sec+s.upTo(7*sec)
					time.Sleep(calm)
					for i, p := range users {
						s.expect("D18 a passing fault costs no voucher", walletOf(p).home == homes[i], "round %d: %s kept its home after %q for %v, and %v of calm", round, p.name, kind, d, calm)
					}
				}
				s.keepHome("D18 a passing fault costs no voucher", users, h)
			})
		})
	}
}
