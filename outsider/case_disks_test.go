//go:build audit

package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// A friend whose disk is full redeems an invitation for a key that could not be saved. After a
// restart that key is gone, and the friend is told that somebody else used the invitation.
func TestCaseAnInvitationIsSpentOnlyForASavedKey(t *testing.T) {
	t.Parallel()
	for name, full := range map[string]bool{"control": false, "trigger": true} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				inviter, _, _ := s.settled()
				friend, free := s.prepare(s.invitation(inviter), noPuzzle), func() {}
				if full {
					free = s.hurt("full", friend)
				}
				s.start(friend)
				s.remark("the friend's first run gets online: %v", s.online(friend, 10*sec))
				restart := s.hurt("kill", friend)
				if !full {
					free = restart
				}
				free() // which starts it again
				ok := s.online(friend, 10*sec)
				s.expect("D8 an invitation works for its first user", ok && friend.status().Invitation == "", "with room on its disk, the friend is online: %+v", friend.status())
			})
		})
	}
}

// Only the council could give a portal its grants again. So while that was down, one lost
// disk left sound relays unregistered from the next epoch or the one after.
func TestCaseSoundRelaysStayRegisteredAfterALostPortalDisk(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"control": "kill", "trigger": "kill-empty"} {
		t.Run(name, func(t *testing.T) {
			withoutTheCouncil(t, func(s *stage) { during(sec, s.hurt(fault, s.of("portal")...)) })
		})
	}
}

// Gateways fetched directories only from the council and from one another, though portals and nodes have them.
func TestCaseLookupsGoOnWithEmptyGateways(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"control": "kill", "trigger": "kill-empty"} {
		t.Run(name, func(t *testing.T) {
			audit(t, shipped, func(s *stage) {
				user, _, _ := s.settled()
				back := s.hurt("kill", s.of("council")...)
				during(sec, s.hurt(fault, s.of("gateway")...))
				s.keepLookingUp(user, 45*sec)
				back()
				time.Sleep(5 * sec)
				s.newcomer(30 * sec)
			})
		})
	}
}

// With a full disk a gateway saves no directory and a portal no checkpoint or grant, but both say that they are well.
func TestCaseAFullDiskIsUnhealthy(t *testing.T) {
	audit(t, plan{6 * sec, 4, 8, 4, 1}, func(s *stage) {
		s.homeOf(s.connect(s.link))
		full := []*proc{s.of("node")[0], s.of("gateway")[0], s.of("portal")[0]} // The node is the control.
		free := s.hurt("full", full...)
		time.Sleep(15 * sec)
		for _, p := range full {
			need(exec.Command("grep", "-q", "no space left", filepath.Join(s.out, p.name+".log")).Run() == nil, p.name+" fails to write")
			s.expect("D45 /healthz says what is wrong", p.health() != "ok", "%s, which cannot write, does not say \"ok\"", p.name)
		}
		free()
	})
}

func TestAFullDiskIsNamedAndThenForgotten(t *testing.T) {
	audit(t, plan{6 * sec, 4, 8, 4, 1}, func(s *stage) {
		s.homeOf(s.connect(s.link))
		full := []*proc{s.of("council")[0], s.of("node")[0], s.of("gateway")[0], s.of("portal")[0]}
		says := func(p *proc, holds func(string) bool) bool {
			return within(30*sec, func() bool { time.Sleep(sec / 5); return holds(p.health()) })
		}
		free := s.hurt("full", full...)
		for _, p := range full {
			s.expect("D45 /healthz says what is wrong", says(p, func(h string) bool { return strings.Contains(h, "no space left") }), "%s names its full disk: %s", p.name, p.health())
		}
		free()
		for _, p := range full {
			s.expect("D45 /healthz says what is wrong", says(p, func(h string) bool { return h == "ok" }), "%s is well again: %s", p.name, p.health())
		}
	})
}

// The council spends a client's voucher, and the client crashes before it has saved that. A full disk holds
// the gap open here. The block then lifts, so the voucher is not offered again, and is later given to a friend.
func TestCaseASpentVoucherIsNotGivenAsAnInvitation(t *testing.T) {
	t.Parallel()
	for name, full := range map[string]bool{"control": false, "trigger": true} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{30 * sec, 4, 8, 8, 1}, func(s *stage) {
				user, _, relay := s.settled()
				need(within(60*sec, func() bool { time.Sleep(sec / 2); return user.status().Spares == 2 }), "the client has two spares")
				time.Sleep(sec)
				free := func() {}
				if full {
					free = s.hurt("full", user)
				}
				unblock := s.hurt("block", relay)
				need(s.online(user, 30*sec), "the client moves")
				time.Sleep(sec)
				restart := s.hurt("kill", user)
				if unblock(); !full {
					free = restart
				}
				free() // which starts it again
				need(s.online(user, 30*sec), "the client is back")
				for _, link := range []string{s.invitation(user), s.invitation(user)} {
					friend := s.connect(link, noPuzzle)
					s.expect("D8 an invitation works for its first user", s.online(friend, 8*sec), "%s is online: %+v", friend.name, friend.status())
				}
			})
		})
	}
}
