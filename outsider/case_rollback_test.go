//go:build audit

package main

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"
)

// goBack confirms some identities, restarts some members on disks from before that, and at once
// and for some time asks about those identities, and offers their spent vouchers for other keys.
func (s *stage) goBack(old []*proc, away time.Duration, meanwhile func()) {
	s.newcomer(20 * sec)
	s.copyDisks(old...)
	time.Sleep(5 * sec)
	var lost []*identity
	for range 3 {
		id := s.newcomer(20 * sec)
		need(id != nil, "a newcomer gets a home")
		lost = append(lost, id)
	}
	time.Sleep(5 * sec) // for the portals to save a checkpoint
	meanwhile()
	during(away, s.hurt("kill-old", old...))
	var wg sync.WaitGroup
	for i, id := range lost {
		rival := s.newIdentity("rival")
		wg.Go(func() {
			for end := time.Now().Add(15 * sec); time.Now().Before(end); time.Sleep(sec / 20) {
				if i == 0 {
					s.askCouncil("check-in", id, nil, nil, s.members)
				} else {
					s.askCouncil("again", rival, id.voucher, id.seed, s.members)
				}
			}
		})
	}
	wg.Wait()
	s.confirmed = nil // A council that has stopped, as it should, confirms nothing at the end.
}

// Members that all restart on old disks vote and answer at once. They deny confirmed identities, and spend vouchers again.
func TestCaseOldDisksAnswerOnlyOnceChecked(t *testing.T) {
	t.Parallel()
	p := plan{10 * time.Minute, 4, 8, 6, 1}
	t.Run("control", func(t *testing.T) { // Two members keep their disks.
		audit(t, p, func(s *stage) {
			s.goBack(s.of("council")[:2], sec, func() { s.hurt("stop", s.of("portal")...) })
		})
	})
	t.Run("portals-paused", func(t *testing.T) {
		audit(t, p, func(s *stage) {
			var resume func()
			s.goBack(s.of("council"), sec, func() { resume = s.hurt("stop", s.of("portal")...) })
			resume()
			time.Sleep(10 * sec)
			s.remark("10 s after the portals are back, a member's health is %q", s.of("council")[0].health())
		})
	})
	t.Run("two-disks-and-a-laggard", func(t *testing.T) {
		audit(t, p, func(s *stage) { s.besideALaggard(2, s.of("portal")) })
	})
	t.Run("portals-well", func(t *testing.T) {
		audit(t, p, func(s *stage) {
			s.goBack(s.of("council"), 20*sec, func() {})
			s.remark("a member's health is %q", s.of("council")[0].health())
		})
	})
	t.Run("one-member-has-it-all", func(t *testing.T) { // It is up throughout, and in touch with the others.
		audit(t, p, func(s *stage) {
			s.goBack(s.of("council")[:3], sec, func() { s.hurt("stop", s.of("portal")...) })
			s.remark("the members' health is %q and %q", s.of("council")[0].health(), s.of("council")[3].health())
		})
	})
}

// besideALaggard cuts the last member off, and so makes its state old. The first few then restart on old disks, while the rest are paused.
func (s *stage) besideALaggard(old int, alsoPaused []*proc) {
	council := s.of("council")
	heal := s.apart(council[3:], slices.Concat(council[:3], s.of("portal")))
	var resume func()
	s.goBack(council[:old], sec, func() {
		resume = s.hurt("stop", slices.Concat(council[old:3], alsoPaused)...)
		go during(sec/2, heal)
	})
	resume()
	time.Sleep(15 * sec)
	for _, m := range council {
		s.remark("15 s after all are back, %s's health is %q", m.name, m.health())
	}
}

// A host restores its members' and portals' disks. Nobody has a checkpoint, so the council gives the
// same seats again, to other relays, and one identity learns more than five in an epoch.
func TestCaseARollbackShowsAtMostFiveRelays(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"control": "kill", "trigger": "kill-old"} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{6 * time.Hour, councilSize(), 8, 20, 1}, func(s *stage) {
				user, h, _ := s.settled()
				s.every(sec/2, func() { s.lookUp(user) })
				s.every(sec/2, func() { s.transfer(user, "down", 4096, 0, 5*sec) })
				servers := s.of("council", "portal")
				s.copyDisks(servers...)
				knockOut := func(n int) {
					for range n {
						var relay *proc
						within(15*sec, func() bool {
							for _, r := range s.lookUp(user).Relays {
								if !s.at(r.Address).busy.Load() {
									relay = s.at(r.Address)
								}
							}
							return relay != nil
						})
						if relay == nil || !bytes.Equal(walletOf(user).secret, h.secret) {
							return
						}
						time.Sleep(sec) // for the witness to see it
						s.hurt("term", relay)
						time.Sleep(sec)
					}
				}
				knockOut(4)
				during(sec, s.hurt(fault, servers...))
				time.Sleep(10 * sec)
				knockOut(3)
				time.Sleep(3 * sec) // for the witness to see where the client has moved
				s.confirmed = nil
			})
		})
	}
}

// Only two disks of four go back, and the portals are well. One member has missed the last block, and the
// one that has it is paused. The other three go on without it, before any portal has its checkpoint.
func TestCaseTwoOldDisksDoNotForkTheCouncil(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"control": "kill", "trigger": "kill-old"} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{10 * time.Minute, 4, 8, 6, 1}, func(s *stage) {
				council := s.of("council")
				for try, forked := 0, false; try < 5 && !forked; try++ { // A portal's poll may fall in the gap.
					need(s.newcomer(30*sec) != nil, "the council serves")
					time.Sleep(2 * sec)
					s.copyDisks(council[:2]...)
					id := s.voucher()
					time.Sleep(sec)
					heal, healThird := s.reset(council[:2], council[3:]), s.reset(council[2:3], council[3:])
					confirmed := s.askCouncil("redeem", id, id.voucher, nil, s.members[:3])
					resume, restart := s.hurt("stop", council[2]), s.hurt(fault, council[0])
					during(0, s.hurt(fault, council[1]), restart, heal)
					rival := s.newIdentity("rival")
					forked = confirmed && within(8*sec, func() bool {
						return s.askCouncil("again", rival, id.voucher, id.seed, slices.Delete(slices.Clone(s.members), 2, 3))
					})
					if during(0, resume, healThird); forked {
						time.Sleep(15 * sec)
						for _, m := range council {
							s.remark("15 s after all are back, %s's health is %q", m.name, m.health())
						}
						s.askCouncil("check-in", id, nil, nil, s.members)
						s.askCouncil("check-in", rival, nil, nil, s.members)
					}
				}
				s.newcomer(30 * sec) // A council that has rightly waited needs a moment, as before each try. The last check-ins are asked only once.
			})
		})
	}
}

// The same with seven members: three disks go back, two members have missed the last block, and the two that have it are paused.
func TestAuditOldDisksDoNotForkACouncilOfSeven(t *testing.T) {
	t.Parallel()
	for name, portals := range map[string]string{"portals-well": "", "portals-paused": "portal"} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{10 * time.Minute, 7, 8, 6, 1}, func(s *stage) {
				council := s.of("council")
				old, paused, laggards := council[:3], council[3:5], council[5:]
				need(s.newcomer(30*sec) != nil, "the council serves")
				time.Sleep(2 * sec)
				s.copyDisks(old...)
				id := s.voucher()
				heal, healPaused := s.reset(old, laggards), s.reset(paused, laggards)
				need(within(20*sec, func() bool { return s.askCouncil("redeem", id, id.voucher, nil, s.members[:5]) }), "the voucher is spent")
				resume := s.hurt("stop", slices.Concat(paused, s.of(portals))...)
				during(0, s.hurt("kill-old", old...), heal)
				rival := s.newIdentity("rival")
				within(10*sec, func() bool {
					return s.askCouncil("again", rival, id.voucher, id.seed, slices.Delete(slices.Clone(s.members), 3, 5))
				})
				during(0, resume, healPaused)
				need(s.newcomer(60*sec) != nil, "the council serves again")
			})
		})
	}
}

// After the same rollback the council issues directories again. If a node has died meanwhile, they differ from the first.
func TestCaseARollbackCertifiesNoSecondDirectory(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"control": "kill", "trigger": "kill-old"} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{6 * sec, councilSize(), 8, 2, 1}, func(s *stage) {
				servers := s.of("council", "portal")
				s.addNode()
				time.Sleep(3 * sec)
				s.copyDisks(servers...)
				s.hurt("kill", s.of("node")[0])
				time.Sleep(25 * sec)
				during(sec, s.hurt(fault, servers...))
				time.Sleep(10 * sec)
			})
		})
	}
}
