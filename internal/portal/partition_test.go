package portal_test

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message/control"
)

// sever cuts the first portal off from some relays. Every other path works.
func (w *world) sever(relays ...*testRelay) {
	portal := w.portals[0].ip
	lost := func(ip netip.Addr) bool {
		return slices.ContainsFunc(relays, func(r *testRelay) bool { return r.ip == ip })
	}
	w.setCut(func(from, to netip.Addr) bool { return from == portal && lost(to) || to == portal && lost(from) })
}

// complainOf has a client complain of a relay every second for a while, as any identity in its home may.
func (w *world) complainOf(r *testRelay, period time.Duration) {
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(time.Second) {
		w.council.askProbe(w.council.state(r.key).portal, r.key)
	}
}

// noneReplaced is nobodyGone, and also says how many of the reports would seat a successor at once.
func (w *world) noneReplaced(since time.Time, relays []*testRelay) {
	w.Helper()
	gone, asked, moved := w.council.reported(control.Gone), 0, 0
	for _, report := range gone {
		if report.Asked {
			asked++
		}
	}
	for _, r := range relays {
		if state := w.council.state(r.key); !state.gone && state.portal == w.portals[1].key {
			moved++
		}
	}
	if len(gone) > 0 {
		w.Errorf("%d of %d sound relays were reported gone, the first %v after the fault, and %d with a client waiting; %d are now at the sibling",
			len(gone), len(relays), gone[0].at.Sub(since), asked, moved)
	}
}

// A portal loses its path to some of its relays, as when one of its transit links fails. They
// still reach their clients and the sibling. "No sound relay is replaced because its portal failed."
func TestAPortalThatLosesSomePathsKeepsSoundRelays(t *testing.T) {
	for name, lost := range map[string]int{"none (control)": 0, "all": 40, "one": 1, "half": 20, "nine in ten": 36} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				relays := w.enrolMany(40)
				w.council.seat(relays[0].key, 7)
				time.Sleep(3 * time.Second)
				began := time.Now()
				w.sever(relays[:lost]...)
				w.complainOf(relays[0], 30*time.Second)
				if err := w.echo(relays[0].Contact, 100); err != nil {
					w.Fatal("the relay is not sound: ", err)
				}
				w.noneReplaced(began, relays)
			})
		})
	}
}

// A portal that reaches the council and none of its relays takes the council for its only control once
// three are left to it. So it reports the last to fail over, or all of them if it had no more.
func TestAPortalCutOffFromAllRelaysReportsNone(t *testing.T) {
	for name, count := range map[string]int{"four (control)": 4, "three": 3} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.portals[1].crash()
				relays := w.enrolMany(count)
				w.council.seat(relays[0].key, 7)
				time.Sleep(3 * time.Second)
				began := time.Now()
				w.sever(relays...)
				w.complainOf(relays[0], 10*time.Second)
				w.noneReplaced(began, relays)
			})
		})
	}
}

// A portal with no sibling is cut off from all of its relays but one, which may be its neighbour or the censor's.
func TestOneRelayCannotVouchForACutOffPortal(t *testing.T) {
	for name, kept := range map[string]int{"none kept (control)": 0, "one kept": 1} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.portals[1].crash()
				relays := w.enrolMany(40)
				w.council.seat(relays[0].key, 7)
				time.Sleep(3 * time.Second)
				began := time.Now()
				w.sever(relays[:len(relays)-kept]...)
				w.complainOf(relays[0], 100*time.Second)
				w.noneReplaced(began, relays)
			})
		})
	}
}

// The relays are running, and the portals and the council start up to 70 s apart, in several orders. This holds.
func TestALateStartReplacesNoRelayThatIsRunning(t *testing.T) {
	starts := map[string][3]time.Duration{ // the first portal, the second, and the council
		"its portal last":  {50 * time.Second, 0, 0},
		"both portals":     {40 * time.Second, 70 * time.Second, 0},
		"the council last": {20 * time.Second, 0, 50 * time.Second},
		"between them":     {70 * time.Second, 0, 30 * time.Second},
	}
	for name, after := range starts {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				relays := w.enrolMany(20)
				w.council.seat(relays[0].key, 7)
				time.Sleep(3 * time.Second)
				w.stopCouncil()
				for _, p := range w.portals {
					p.crash()
				}
				for _, r := range relays {
					r.crash()
					r.start()
				}
				began := time.Now()
				for at := time.Duration(0); at < 100*time.Second; at += time.Second {
					for i, p := range w.portals {
						if at == after[i] {
							p.start()
						}
					}
					for _, m := range w.members {
						if at == after[2] {
							m.start()
						}
					}
					w.complainOf(relays[0], time.Second)
				}
				w.noneReplaced(began, relays)
			})
		})
	}
}

// The portal has lost its sibling too, so nobody can take a second look. Idle relays notice late, and then fail over.
func TestAPortalWithNoWitnessGivesRelaysTimeToFailOver(t *testing.T) {
	for _, oneWay := range []string{"both", "in", "out"} {
		t.Run(oneWay, func(t *testing.T) {
			inWorld(t, func(w *world) {
				relays := w.enrolMany(12)
				portal, lost := w.portals[0].ip, []netip.Addr{w.portals[1].ip}
				for _, r := range relays[:6] {
					lost = append(lost, r.ip)
				}
				began := time.Now()
				w.setCut(func(from, to netip.Addr) bool {
					return oneWay != "in" && from == portal && slices.Contains(lost, to) || oneWay != "out" && to == portal && slices.Contains(lost, from)
				})
				w.complainOf(relays[0], time.Minute)
				w.noneReplaced(began, relays)

				relays[11].crash()
				w.await("a true death to be reported", 35*time.Second, func() bool { return w.council.state(relays[11].key).gone })
			})
		})
	}
}

// Both portals stall, and each must take the other's word all the same.
func TestMostRelaysOfBothPortalsDie(t *testing.T) {
	inWorld(t, func(w *world) {
		relays := w.enrolMany(12)
		for i := range 5 {
			r := w.newRelay(100 + i)
			r.Link.Enrollers = []string{enrollerOf(1)}
			relays = append(relays, w.enrol(r)...)
		}
		for _, r := range relays[1:] {
			r.crash()
		}
		w.await("the report", 75*time.Second, func() bool { return w.council.state(relays[1].key).gone })
	})
}

// Nothing that the portal sends reaches one relay, which has no sibling to go to. It goes on passing on its
// clients' first messages, and so looks like a relay that ignores its pings. Its users must not be told that it is blocked.
func TestAOneWayCutMakesNoRelayLookBlocked(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[1].crash()
		r := w.serve(w.newRelay(100), 7)
		w.enrolMany(5)
		began := time.Now()
		w.setCut(func(from, to netip.Addr) bool { return from == w.portals[0].ip && to == r.ip })
		var dials sync.WaitGroup
		for range 20 {
			dials.Go(func() { w.dialTunnel(r.Contact) })
			w.complainOf(r, time.Second)
		}
		if a := w.lastAnswer(); a.Heard.Sub(began) > 3*time.Second {
			w.Errorf("the council is told that it answered from %v to %v after the cut", a.Since.Sub(began), a.Heard.Sub(began))
		}
		dials.Wait()
		w.setCut(nil)
		w.awaitService(r)
		w.complainOf(r, 5*time.Second)
		if a := w.lastAnswer(); time.Since(a.Heard) > time.Second || a.Since.Sub(began) < 20*time.Second {
			w.Errorf("after the cut it is %+v", a)
		}
		w.nobodyGone()
	})
}

// An operator with one portal has nobody to take a second look, and the relays would serve again after ten seconds.
func TestALonePortalKeepsRelaysAfterAPartialCut(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		relays := w.enrolMany(8)
		w.council.seat(relays[0].key, 7)
		time.Sleep(3 * time.Second)
		began := time.Now()
		w.sever(relays[:4]...)
		w.complainOf(relays[0], 10*time.Second)
		w.noneReplaced(began, relays)
	})
}

// A portal's only relay dies while the sibling is down. Its users pay to leave after 40 s, unless it has a successor by then.
func TestADeathThatNoSiblingConfirmsIsReportedInTime(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(100), 7)
		w.portals[1].crash()
		r.crash()
		if w.complainOf(r, 40*time.Second); !w.council.state(r.key).gone {
			w.Error("it has not been reported")
		}
	})
}

// Its users must have their successor before they pay, at 40 s.
func TestALonePortalReportsADeathInTime(t *testing.T) {
	for name, others := range map[string]int{"silent, among others": 5, "its only relay stops": 0} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, 1, func(w *world) {
				r := w.serve(w.newRelay(100), 7)
				if w.enrolMany(others); others > 0 {
					w.isolate(r.ip)
				} else {
					r.crash()
				}
				if w.complainOf(r, 25*time.Second); !w.askedGone() {
					w.Error("it has not been reported")
				}
			})
		})
	}
}

// A firewall refuses the portal's connections, as the machines of dead relays would.
func TestAFirewallsRefusalsReplaceNoRelay(t *testing.T) {
	for name, c := range map[string]struct {
		portals, lost int
		lasts         time.Duration
	}{
		"they can fail over":    {2, 6, time.Minute},
		"nearly all, and alone": {1, 11, 100 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, c.portals, func(w *world) {
				relays, began := w.enrolMany(12), time.Now()
				w.rejects.Store(true)
				w.sever(relays[:c.lost]...)
				w.complainOf(relays[0], c.lasts)
				w.noneReplaced(began, relays)
			})
		})
	}
}

// The uplinks only fall silent, where the machines of dead relays would have ended them. They serve again afterwards.
func TestALonePortalKeepsRelaysThatAFirewallRejectsBriefly(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		relays := w.enrolMany(8)
		w.council.seat(relays[0].key, 7)
		time.Sleep(3 * time.Second)
		began := time.Now()
		w.rejects.Store(true)
		w.sever(relays[:4]...)
		w.complainOf(relays[0], 15*time.Second)
		w.setCut(nil)
		w.complainOf(relays[0], 30*time.Second)
		w.noneReplaced(began, relays)
	})
}

// What is left of bug 47. For 40 s this looks to the portal and the council just like deaths, which need successors by then.
func TestALonePortalKeepsRelaysAfterALongCut(t *testing.T) {
	knownbug.Open(t, 47, "sound relays were reported gone")
	inWorldOf(t, 1, func(w *world) {
		relays, began := w.enrolMany(8), time.Now()
		w.sever(relays[:4]...)
		w.complainOf(relays[0], 45*time.Second)
		w.noneReplaced(began, relays)
	})
}

// The same with a sibling, which has lost those paths too. A portal with four relays or more would report none.
func TestPortalsThatBothLoseTheirPathsReplaceNoRelay(t *testing.T) {
	knownbug.Open(t, 47, "sound relays were reported gone")
	inWorld(t, func(w *world) {
		relays, others := w.enrolMany(3), w.enrolAtSibling(11)
		began := time.Now()
		w.isolate(ipsOf(slices.Concat(relays, others))...)
		w.complainOf(relays[0], 45*time.Second)
		w.noneReplaced(began, relays)
	})
}

// What is left of bug 122. The relay's machine is switched off, which looks just like the portal's being cut off.
func TestTheLastRelaysDeathIsReportedWithoutAWitnessOrARefusal(t *testing.T) {
	knownbug.Open(t, 122, "it has not been reported")
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(100), 7)
		w.portals[1].crash()
		w.isolate(r.ip)
		if w.complainOf(r, 40*time.Second); !w.council.state(r.key).gone {
			w.Error("it has not been reported")
		}
	})
}

// lastUndecided returns when the council was last told that the decision on r is late.
func (w *world) lastUndecided(r *testRelay) (at time.Time) {
	w.council.locked(func() { at = w.council.undecided[r.key] })
	return at
}

// With the sibling down, a death on a slow link is reported at about the time that its users would pay.
func TestTheCouncilIsToldThatADecisionIsLate(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrolMany(5)[0]
		w.portals[1].crash()
		w.isolate(r.ip)
		w.complainOf(r, 28*time.Second)
		if w.council.state(r.key).gone || time.Since(w.lastUndecided(r)) > 2*time.Second {
			w.Error("it is not undecided")
		}
	})
}

// The same, for a relay that dies while it is still watched for an earlier complaint.
func TestAnEarlierComplaintHidesNoLateDecision(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrolMany(5)[0]
		w.portals[1].crash()
		w.complainOf(r, 30*time.Second)
		w.isolate(r.ip)
		w.complainOf(r, 28*time.Second)
		if w.council.state(r.key).gone || time.Since(w.lastUndecided(r)) > 2*time.Second {
			w.Error("it is not undecided")
		}
	})
}

func TestNoRelayStaysUndecided(t *testing.T) {
	t.Parallel()
	t.Run("one that is heard, or that only the sibling hears", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.portals[0].crash()
			w.portals[0].Siblings = nil // So its relays stay.
			w.portals[0].start()
			time.Sleep(20 * time.Second)
			relays := w.enrolMany(5)
			w.sever(relays[0])
			for range 14 {
				w.complainOf(relays[0], time.Second)
				w.complainOf(relays[1], time.Second)
			}
			if !w.lastUndecided(relays[0]).IsZero() || !w.lastUndecided(relays[1]).IsZero() {
				w.Error("its users are told to stay")
			}
		})
	})
	t.Run("one on which no decision comes", func(t *testing.T) {
		inWorld(t, func(w *world) {
			r := w.enrolMany(1)[0]
			w.portals[1].crash()
			w.isolate(r.ip)
			began := time.Now()
			w.complainOf(r, time.Minute)
			if last := w.lastUndecided(r).Sub(began); last < 40*time.Second || last > 46*time.Second {
				w.Errorf("it was last undecided after %v", last)
			}
		})
	})
}
