//go:build audit

package main

// Lookups that go wrong, or stall, after crashes and partitions of one shard. These networks have the
// shipped epoch and lease, and eight nodes, which are called A to H.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hpke"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

var shipped = plan{6 * time.Hour, 4, 8, 6, 1}

// settled returns a real client whose relay's registration is at every replica.
func (s *stage) settled() (user *proc, h *watchedHome, relay *proc) {
	user = s.connect(s.link)
	h = s.homeOf(user)
	need(s.online(user, 30*sec), "the client is online")
	need(within(30*sec, func() bool { return len(h.acks(h.latest())) == shardSize }), "every replica has the registration")
	need(s.lookUp(user).Code == 0, "a lookup works")
	return user, h, s.serving(h)
}

func (s *stage) keepLookingUp(user *proc, d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(sec) {
		s.lookUp(user)
	}
}

// answering waits until some replicas answer lookups.
func (s *stage) answering(h *watchedHome, d time.Duration, ps ...*proc) bool {
	epoch := s.epochAt(now())
	pass, shard := s.shardOf(s.client(witnessIP), h.secret, epoch)
	return within(d, func() bool {
		return !slices.ContainsFunc(shard, func(p peer) bool {
			if !slices.Contains(ps, s.at(p.addr)) {
				return false
			}
			a, _ := s.ask(p, kindLookup, cat(u32(epoch), pass), sec)
			return a.Status != statusOK
		})
	})
}

// A and B acknowledge a successor's registration, lose their disks, and catch up from replicas that do not
// have it yet. C, D and E then acknowledge it too. That makes five, but A, B, F, G and H lack it.
func TestCaseNoAcknowledgementOutlivesItsDisk(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"control": "kill", "trigger": "kill-empty"} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				user, h, first := s.settled()
				nodes, portals := s.of("node"), s.of("portal")
				ab, cde, fgh := nodes[:2], nodes[2:5], nodes[5:]
				s.apart(portals, fgh)
				openCDE, openAB := s.apart(portals, cde), s.apart(ab, nodes[2:])
				s.hurt("kill", first)
				need(s.online(user, 30*sec), "the client gets a successor")
				need(within(20*sec, func() bool { return s.serving(h) != first && len(h.acks(h.latest())) == 2 }), "A and B alone acknowledge the successor")
				time.Sleep(4 * sec) // for the relay to hear that

				reachAB := s.apart(portals, ab)
				restart := s.hurt(fault, ab...)
				openAB()
				restart()
				s.answering(h, 20*sec, ab...)

				// The client's side of a partition has A, B, F, G and H. The relay's has C, D and E.
				s.apart(cde, slices.Concat(ab, fgh, s.of("gateway")))
				openCDE()
				need(within(60*sec, func() bool { return len(h.acks(h.latest())) >= 5 }), "the registration is saved")
				s.remark("%s's registration is acknowledged by %v", s.serving(h).name, h.acks(h.latest()))
				s.keepLookingUp(user, 35*sec)

				// Only three have it. The relay must know that, and write to A and B again when it can.
				reachAB()
				found := within(30*sec, func() bool {
					return slices.ContainsFunc(s.lookUp(user).Relays, func(r listed) bool { return s.at(r.Address) == s.serving(h) })
				})
				s.expect("B1 a saved registration is found within 30 s", found, "five replicas have acknowledged the successor, and it reaches them all")
			})
		})
	}
}

// A to E save a withdrawal. C, D and E are paused, while A and B restart on disks from before it. With
// no partition left, A and B answer two seconds later, and complete lookups return the withdrawn relay.
func TestCaseTwoOldDisksUndoNoWithdrawal(t *testing.T) {
	t.Parallel()
	for name, faultB := range map[string]string{"control": "kill", "trigger": "kill-old"} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				user, _, relay := s.settled()
				nodes := s.of("node")
				s.copyDisks(nodes[:2]...)
				wakeFGH := s.hurt("kill", nodes[5:]...)
				s.hurt("term", relay)
				time.Sleep(2 * sec)
				s.remark("after the withdrawal: %s", s.lookUp(user).printed())
				s.hurt("stop", nodes[2:5]...)
				during(0, s.hurt("kill-old", nodes[0]), s.hurt(faultB, nodes[1]), wakeFGH)
				s.keepLookingUp(user, 20*sec)
			})
		})
	}
}

// The same faults hide a registration that a client had already found, for as long as its relay cannot write again.
func TestCaseTwoEmptyDisksLoseNoRegistration(t *testing.T) {
	t.Parallel()
	for name, faultB := range map[string]string{"control": "kill", "trigger": "kill-empty"} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				s.alsoShows(100) // No answer can be right, so it is refused.
				nodes := s.of("node")
				wakeFGH := s.hurt("kill", nodes[5:]...)
				user := s.connect(s.link)
				h := s.homeOf(user)
				need(within(30*sec, func() bool { return s.lookUp(user).Code == 0 && len(h.acks(h.latest())) == 5 }), "the client finds its relay")
				s.apart(s.of("portal"), nodes)
				s.hurt("stop", nodes[2:5]...)
				during(0, s.hurt("kill-empty", nodes[0]), s.hurt(faultB, nodes[1]), wakeFGH)
				s.keepLookingUp(user, 40*sec)
			})
		})
	}
}

// No disk is lost. A lookup that reaches only replicas that missed a withdrawal prints the withdrawn relay.
func TestCaseAnIncompleteLookupReturnsNoWithdrawnRelay(t *testing.T) {
	t.Parallel()
	for name, reached := range map[string]int{"control": 5, "trigger": 3} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				user, _, relay := s.settled()
				nodes := s.of("node")
				s.apart(nodes[5:], slices.Concat(nodes[:5], s.of("portal")))
				s.hurt("term", relay)
				time.Sleep(2 * sec)
				s.apart(nodes[:shardSize-reached], s.of("gateway"))
				s.keepLookingUp(user, 10*sec)
			})
		})
	}
}

// Three replicas are down, and the other five restart with their disks. They are a majority, and have the registration.
func TestCaseARestartedMajorityAnswers(t *testing.T) {
	t.Parallel()
	for name, down := range map[string]int{"control": 2, "trigger": 3} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				user, _, _ := s.settled()
				nodes := s.of("node")
				s.hurt("kill", nodes[:down]...)
				s.hurt("kill", nodes[down:]...)()
				s.keepLookingUp(user, 45*sec)
			})
		})
	}
}

// The same, but the relay is dead, and so cannot give its word. Its lease has minutes to run.
func TestCaseARestartedMajorityWithoutItsRelayAnswers(t *testing.T) {
	t.Parallel()
	t.Run("trigger", func(t *testing.T) {
		audit(t, shipped, func(s *stage) {
			user, _, relay := s.settled()
			nodes := s.of("node")
			s.hurt("kill", append(nodes[:3:3], relay)...)
			s.hurt("kill", nodes[3:]...)()
			s.keepLookingUp(user, 40*sec)
		})
	})
}

// lieAs kills a node, takes its place, and answers every gateway with one record.
func (s *stage) lieAs(node *proc, raw []byte) {
	for _, g := range s.of("gateway") { // One that called in between would take the node to be down, for a moment longer.
		g.send(syscall.SIGSTOP)
		defer g.send(syscall.SIGCONT)
	}
	s.hurt("kill", node)
	key := must(hpke.NewDHKEMPrivateKey(boxKey(seedOf(&member{dir: node.dir}))))
	serve := func(conn net.Conn) {
		defer conn.Close()
		for frame := make([]byte, 14); !strings.HasPrefix(conn.RemoteAddr().String(), witnessIP); {
			if _, err := io.ReadFull(conn, frame); err != nil {
				return
			}
			sealed := make([]byte, be.Uint32(frame[10:]))
			if _, err := io.ReadFull(conn, sealed); err != nil || frame[1] != 1 {
				continue
			}
			in := must(hpke.NewRecipient(sealed[1:33], key, hpke.HKDFSHA256(), hpke.AES128GCM(), cat(label("sealed request"), s.net)))
			asked, nonce := must(in.Open(nil, sealed[33:113])), random(12)
			gcm := must(cipher.NewGCM(must(aes.NewCipher(must(in.Export("hopscotch/1 reply", 16))))))
			digest, payload := sealPayload(asked[:32], cat(count(1), blob(raw)))
			head := gcm.Seal(nonce, nonce, cat(reply(now(), nil), digest), nil)
			answer := cat(u32(len(head)), head, payload)
			conn.Write(cat(u8(0xc1), u8(2), frame[2:10], u32(len(answer)), answer))
		}
	}
	ln := must(net.Listen("tcp", node.addr))
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			go serve(conn)
		}
	}()
}

// A to E save a withdrawal, and with the council down no successor comes. The client then reaches
// A, E, F, G and H, of which the last three are cut off from repair. It must be told that the home is vacant.
func TestCaseABareMajoritySaysNoneThoughOneLies(t *testing.T) {
	t.Parallel()
	for name, lies := range map[string]bool{"control": false, "trigger": true} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				user, h, relay := s.settled()
				nodes, old := s.of("node"), h.latest().raw
				back := s.hurt("kill", s.of("council")...)
				s.apart(nodes[5:], slices.Concat(nodes[:5], s.of("portal")))
				s.hurt("term", relay)
				need(within(10*sec, func() bool { return h.latest().sealed == nil && len(h.acks(h.latest())) == 5 }), "five save the withdrawal")
				if s.hurt("kill", nodes[1:4]...); lies {
					s.lieAs(nodes[0], old)
				}
				for range 5 {
					f := s.lookUp(user)
					s.expect("D3 a majority says that a home is vacant", f.complete() && len(f.Relays) == 0, "%s", f.printed())
				}
				back()
				s.newcomer(30 * sec)
			})
		})
	}
}

// editClock changes the clock in a stopped client's wallet: the machine's boot ID, and the readings that follow it.
func editClock(user *proc, edit func(boot, readings []byte)) {
	path, id := filepath.Join(user.data(), "wallet"), bytes.TrimSpace(must(os.ReadFile("/proc/sys/kernel/random/boot_id")))
	b := must(os.ReadFile(path))
	at := bytes.Index(b, id)
	need(at > 0, "the wallet has the machine's boot ID")
	b = b[:len(b)-32]
	edit(b[at:at+len(id)], b[at+len(id):])
	must(0, os.WriteFile(path, cat(b, sum("wallet", b)), 0o600))
}

// reboot makes a wallet look as it does after the machine has restarted.
func reboot(user *proc) { editClock(user, func(boot, _ []byte) { boot[0] = 'x' }) }

// pauseMachine makes a wallet look as it does after a virtual machine has stood still for d, and not noticed.
func pauseMachine(user *proc, d time.Duration) {
	editClock(user, func(_, readings []byte) {
		for _, at := range []int{16, 24, 32} { // the guess and the span, after the steady and wall clocks
			be.PutUint64(readings[at:], be.Uint64(readings[at:])-uint64(d.Milliseconds()))
		}
	})
}

// Every server is honest and well. Replicas show a registration for a slack after it has expired, and a client
// that is less than a slack behind returns it as live. The slack is 3 s here, and 30 s with the shipped lease.
func TestCaseACompleteLookupReturnsNoExpiredEntry(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"control": 0, "trigger": 2800 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{90 * sec, 4, 8, 4, 1}, func(s *stage) {
				user, h, relay := s.settled()
				time.Sleep(6 * sec) // for it to save its clock
				user.send(syscall.SIGKILL)
				pauseMachine(user, pause)
				s.hurt("kill", relay)
				time.Sleep(sec)
				for end := h.latest().expires + 4000; now() < end; time.Sleep(sec / 4) {
					s.lookUp(user)
				}
			})
		})
	}
}

// All eight replicas answer, and every clock is right. But the council is down and the relay is
// blocked, so a client that has rebooted has nobody to ask the time, and finds nothing.
func TestCaseARebootedClientFindsItsRelayWithoutTheCouncil(t *testing.T) {
	t.Parallel()
	for name, rebooted := range map[string]bool{"control": false, "trigger": true} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				user, _, relay := s.settled()
				time.Sleep(6 * sec) // for it to save its clock
				if user.send(syscall.SIGKILL); rebooted {
					reboot(user)
				}
				back := s.hurt("kill", s.of("council")...)
				s.hurt("block", relay)
				s.keepLookingUp(user, 45*sec)
				back()
				s.newcomer(30 * sec)
			})
		})
	}
}
