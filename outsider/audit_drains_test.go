//go:build audit

package main

import (
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"
)

// Portals are drained and restarted in turn under open streams, while they reload their lists and a minority of the other servers fail.
func TestAuditDrains(t *testing.T) {
	audit(t, plan{2 * time.Minute, 4, 8, 0, seedOr(66)}, func(s *stage) {
		const promise = "D66 a drain costs nothing"
		lists := func(text string) {
			must(0, os.WriteFile("lists.new", []byte(text+"\n"), 0o600))
			must(0, os.Rename("lists.new", "lists"))
		}
		lists("deny-port 25")
		portals := s.of("portal")
		for _, p := range portals {
			p.args = append(p.args, "--config", "lists")
			s.hurt("term", p)()
		}
		users, f := s.streamers("tls", 4)
		h := s.homeOf(users[0])
		relay := s.serving(h)
		s.every(sec, func() { s.lookUp(users[0]) })
		drain := func(p *proc, wait string) (string, error) {
			out, err := exec.Command(s.program(""), "drain", "--dir", p.dir, "--wait", wait).CombinedOutput()
			return string(out), err
		}
		reload := func(text string) {
			lists(text)
			for _, p := range portals {
				p.send(syscall.SIGHUP)
			}
		}
		for range 4 {
			time.Sleep(16 * sec) // for the portals to find each other
			portal := s.portalOf(relay)
			heal := s.hurt(s.pick("kill", "stop", "cut"), slices.Concat(s.some(1, s.of("council")), s.some(1, s.of("gateway")), s.some(2, s.of("node")))...)
			reload("deny-port 25, 26")
			said, err := drain(portal, "90s")
			if s.expect(promise, err == nil, "%s is drained: %s", portal.name, said); err == nil {
				s.hurt("term", portal)()
			}
			heal()
			s.recovers(users)
		}

		back := s.hurt("kill", s.of("council")...)
		time.Sleep(10 * sec)
		said, err := drain(s.portalOf(relay), "15s")
		s.expect("D66 a drain fails without the council", err != nil, "it says: %s", said)
		back()
		s.recovers(users)

		denied := func() bool { return !s.transfer(users[0], "down", 4096, 0, 5*sec).OK }
		reload("deny-port 8080")
		s.expect("D72 a reload takes effect", within(10*sec, denied), "the site is denied")
		reload("deny-port eighty")
		s.expect("D72 a bad file leaves the old lists", within(10*sec, func() bool { return s.portalOf(relay).health() != "ok" }) && denied(), "it is still denied, and the portal is unhealthy")
		reload("deny-port 25")
		s.recovers(users)

		s.keepHome(promise, users, h)
		s.expect(promise, s.serving(h) == relay, "%s keeps its seat", relay.name)
		s.expect(promise, f.broken.Load() == 0, "%d of %d streams broke", f.broken.Load(), f.last.Load())
	})
}
