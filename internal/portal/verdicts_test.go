package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// wouldPay reports whether a member would take a dial that failed at some time for a block.
func (w *world) wouldPay(failed time.Time) bool {
	a := w.lastAnswer()
	return !a.Since.After(failed) && a.Heard.After(failed)
}

// The web server in front of a relay restarts, or its firewall is reloaded. The uplink is not touched.
func TestAShutPortIsNotTakenForABlock(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name             string
		refuses, watched bool
	}{{"refused", true, false}, {"dropped", false, false}, {"refused while watched", true, true}, {"dropped while watched", false, true}} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.serve(w.newRelay(1), 7)
				time.Sleep(5 * time.Second)
				if c.watched {
					w.complainOf(r, time.Second)
					time.Sleep(10 * time.Second)
				}
				w.rejects.Store(c.refuses)
				w.flooded.Store(r.ip, true)
				var failed time.Time
				for range 15 {
					failed = time.Now().Add(500 * time.Millisecond)
					if w.complainOf(r, time.Second); w.wouldPay(failed) {
						w.Fatal("its users pay while the port is shut")
					}
				}
				failed = time.Now()
				w.flooded.Delete(r.ip)
				if time.Sleep(8 * time.Second); w.wouldPay(failed) {
					w.Error("a late complaint costs a voucher")
				}
				failed = time.Now()
				if w.complainOf(r, time.Second); !w.wouldPay(failed) {
					w.Error("the port is open again, and those who are blocked cannot leave")
				}
				w.nobodyGone()
			})
		})
	}
}

// shutAfterAComplaint drops packets to a relay's port for 5 s, some time after the only earlier complaint.
func (w *world) shutAfterAComplaint(quiet time.Duration) {
	r := w.serve(w.newRelay(1), 7)
	time.Sleep(5 * time.Second)
	w.complainOf(r, time.Second)
	time.Sleep(quiet)
	w.flooded.Store(r.ip, true)
	failed := time.Now().Add(2 * time.Second)
	time.Sleep(3 * time.Second)
	paid := w.wouldPay(failed) // A member answers from the last report, if that is later than the failure.
	if w.complainOf(r, 2*time.Second); paid || w.wouldPay(failed) {
		w.Error("its users pay while the port is shut")
	}
}

func TestAWatchVouchesOnlyForAPortThatItDials(t *testing.T) {
	inWorld(t, func(w *world) { w.shutAfterAComplaint(30 * time.Second) })
}

func TestAShutPortCostsNothingOnceTheLastWatchHasEnded(t *testing.T) {
	inWorld(t, func(w *world) { w.shutAfterAComplaint(70 * time.Second) })
}

// lastOpen returns when, for all that a member knows, the relay's port was last open.
func (w *world) lastOpen() time.Time {
	a := w.lastAnswer()
	return a.Heard.Add(-a.PortAge)
}

// The port is shut at some point between two dials, and a client fails at once.
func TestAHandshakeVouchesForNothingAfterIt(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		for i := range 6 {
			w.complainOf(r, 10*time.Second)
			time.Sleep(time.Duration(i) * 200 * time.Millisecond)
			w.flooded.Store(r.ip, true)
			failed := time.Now().Add(10 * time.Millisecond)
			for range 150 {
				if time.Sleep(20 * time.Millisecond); w.wouldPay(failed) && w.lastOpen().After(failed) {
					w.Fatalf("%v after the port was shut, its users pay", time.Since(failed))
				}
			}
			w.flooded.Delete(r.ip)
		}
	})
}

// The port is open again within the users' minute.
func TestAPortThatIsShutForLongCostsNoVoucher(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(5 * time.Second)
		w.flooded.Store(r.ip, true)
		for i := range 58 {
			failed := time.Now()
			if w.complainOf(r, time.Second); w.wouldPay(failed) && w.lastOpen().After(failed) {
				w.Fatalf("after %d s its users pay", i+1)
			}
		}
	})
}

// The port refuses connections just after a handshake, and a client's dials fail then. A member
// takes that for a block if the same has just befallen the dials before the client's first complaint.
func TestAPortThatIsShutBetweenHandshakesCostsNoVoucher(t *testing.T) {
	knownbug.Open(t, 324, "its users pay")
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		w.rejects.Store(true)
		for range 5 {
			w.complainOf(r, 10*time.Second)
			time.Sleep(3 * time.Second) // Only the routine handshakes go on.
			last := w.lastOpen()
			w.await("a handshake", 2*time.Second, func() bool { return w.lastOpen().Sub(last) > 500*time.Millisecond })
			w.flooded.Store(r.ip, true)
			time.Sleep(400 * time.Millisecond)
			failed := time.Now()
			w.flooded.Delete(r.ip)
			if w.complainOf(r, 2*time.Second); w.wouldPay(failed) && w.lastOpen().After(failed) {
				w.Fatal("its users pay")
			}
		}
	})
}

// outlastsTheDeadline fails unless moves are put off when a fault has lasted for 45 s.
func (w *world) outlastsTheDeadline(r *testRelay) {
	w.Helper()
	if w.complainOf(r, 45*time.Second); time.Since(w.lastUndecided(r)) > 5*time.Second {
		w.Error("no move is put off, so its users have paid")
	}
}

// The port would open again soon after. Until then the relay may as well be hostile.
func TestAPortThatIsShutPastTheDeadlineCostsNoVoucher(t *testing.T) {
	knownbug.Open(t, 324, "no move is put off")
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		w.flooded.Store(r.ip, true)
		w.outlastsTheDeadline(r)
	})
}

// The same for a relay that is kept from attaching.
func TestAnIngressThatIsShutPastTheDeadlineCostsNoVoucher(t *testing.T) {
	knownbug.Open(t, 325, "no move is put off")
	inWorldOf(t, 1, func(w *world) {
		r, portal := w.serve(w.newRelay(1), 7), w.portals[0]
		w.flooded.Store(portal.ip, true)
		portal.crash()
		portal.start()
		w.outlastsTheDeadline(r)
	})
}

// A member holds a complaint for 5 s at most.
func TestABlockedUserWaitsForOneHandshake(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(5 * time.Second)
		w.complainOf(r, 2*time.Second)
		for range 10 {
			failed := time.Now()
			w.await("a handshake", 2*time.Second, func() bool { return w.wouldPay(failed) && w.lastOpen().After(failed) })
		}
	})
}

// letsGo fails unless, all through a period, members are told that r is alive and not that a decision is late.
// They then put off no move, so its users leave at their own deadline.
func (w *world) letsGo(r *testRelay, period time.Duration) {
	w.Helper()
	for began := time.Now(); time.Since(began) < period; {
		asked := time.Now()
		if w.complainOf(r, time.Second); !w.lastAnswer().Heard.After(asked) || w.lastUndecided(r).After(asked) {
			w.Fatalf("after %v its users cannot leave", time.Since(began))
		}
	}
}

// A port that stays shut earns no successor, puts off no move, and counts as a block after a minute.
func TestAShutPortKeepsItsUsersOnlyForAWhile(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(5 * time.Second)
		w.flooded.Store(r.ip, true)
		w.letsGo(r, 61*time.Second)
		for range 60 {
			failed := time.Now()
			if w.complainOf(r, time.Second); !w.wouldPay(failed) {
				w.Fatal("its users cannot leave")
			}
		}
		if w.nobodyGone(); !w.lastUndecided(r).IsZero() {
			w.Error("their moves were put off")
		}
	})
}

// Those who are blocked need not wait for the portal's dials.
func TestAnOpenPortDelaysNobody(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(5 * time.Second)
		w.council.askProbe(w.portals[0].key, r.key)
		w.await("an answer", time.Second, func() bool { return !w.lastAnswer().Heard.IsZero() })
		failed := time.Now()
		for range 10 {
			if w.complainOf(r, time.Second); !w.wouldPay(failed) {
				w.Fatalf("a dial failed at %v, and the relay is %+v", failed, w.lastAnswer())
			}
		}
	})
}

// keepsVouchers fails unless r is reported gone, or else moves are put off, from its users' deadline on.
func (w *world) keepsVouchers(r *testRelay, deadline time.Time) {
	w.Helper()
	w.complainOf(r, time.Until(deadline))
	for !w.council.state(r.key).gone {
		if time.Since(w.lastUndecided(r)) > 10*time.Second {
			w.Fatalf("%v after their deadline, its users pay", time.Since(deadline))
		}
		w.complainOf(r, time.Second)
	}
}

func TestARestartHidesNoLateDecision(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		portals int
		after   time.Duration
	}{{"no sibling", 1, 19 * time.Second}, {"the sibling is down", 2, 25 * time.Second}} {
		t.Run(c.name, func(t *testing.T) {
			inWorldOf(t, c.portals, func(w *world) {
				r := w.serve(w.newRelay(100), 7)
				w.enrolMany(5)
				w.portals[1].crash()
				w.isolate(r.ip)
				deadline := time.Now().Add(40 * time.Second)
				w.complainOf(r, c.after)
				w.portals[0].crash()
				w.portals[0].start()
				w.keepsVouchers(r, deadline)
			})
		})
	}
}

// The successor of a dead relay is dead too. Its users never hear of it, so their deadline stands.
func TestALonePortalHidesNoLateDecision(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		successor := w.enrolMany(5)[0]
		w.isolate(successor.ip)
		w.keepsVouchers(successor, time.Now().Add(15*time.Second))
	})
}

// A hostile relay that carries nothing falls silent just before its users' deadline.
func TestARelayCannotMakeALonePortalKeepItsUsers(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r := w.enrolMany(5)[0]
		w.complainOf(r, 25*time.Second)
		w.isolate(r.ip)
		if w.complainOf(r, 19*time.Second); !w.lastUndecided(r).IsZero() {
			w.Error("its users are told to stay")
		}
	})
}
