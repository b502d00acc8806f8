package portal_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// loseGrants restarts a portal with nothing but its directories, which a gateway would give it.
func (w *world) loseGrants(p *testPortal) {
	p.crash()
	empty, mirror := w.TempDir(), filepath.Join("data", "mirror")
	if err := os.CopyFS(filepath.Join(empty, mirror), os.DirFS(filepath.Join(p.Dir, mirror))); err != nil {
		w.Fatal(err)
	}
	p.Dir = empty
	time.Sleep(3 * time.Second) // for its relays to move to a sibling
	p.start()
}

func TestAnEmptyPortalGetsGrantsBackFromItsRelays(t *testing.T) {
	for name, portals := range map[string]int{"alone": 1, "with a sibling": 2} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, portals, func(w *world) {
				w.serve(w.newRelay(1), 7)
				time.Sleep(3 * time.Second)
				w.stopCouncil()
				w.loseGrants(w.portals[0])
				time.Sleep(epoch)
				w.loseGrants(w.portals[0])
				time.Sleep(lease)
				w.staysListed(7, epoch)
			})
		})
	}
}

func TestARelayThatLostItsDiskFindsItsGrants(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		r.crash()
		r.Enroller = enrollerOf(1)
		time.Sleep(lease)
		r.start()
		w.await("a registration", 30*time.Second, func() bool { return w.listed(7) })
		w.staysListed(7, 2*epoch)
	})
}

// A relay is cut off and replaced, and returns with its backups once the council is down.
func returnsWithBackups(t *testing.T, fault, then func(*world, *testRelay)) {
	inWorld(t, func(w *world) { w.returnsWithBackups(nil, fault, then) })
}

func (w *world) returnsWithBackups(alsoCutOff []netip.Addr, fault, then func(*world, *testRelay)) {
	r := w.newRelay(1)
	r.Dir = w.TempDir()
	w.serve(r, 7)
	time.Sleep(3 * time.Second)
	w.isolate(append(alsoCutOff, r.ip)...)
	w.council.askProbe(w.portals[0].key, r.key)
	w.await("the report", 5*time.Second+secondLook+mayWake, func() bool { return w.council.state(r.key).gone })
	w.stopCouncil()
	fault(w, r)
	time.Sleep(epoch)
	w.setCut(nil)
	then(w, r)
}

func (w *world) nodeIPs() (ips []netip.Addr) {
	for _, n := range w.nodes {
		ips = append(ips, n.ip)
	}
	return ips
}

func staysUnlisted(w *world, _ *testRelay) {
	for range epoch / time.Second {
		if time.Sleep(time.Second); w.listed(7) {
			w.Fatal("it registered again")
		}
	}
}

// givesWay lets a replaced relay get a lease, while its successor has yet to register. That one then does, at a bare majority,
// and goes on for three epochs. The first must be gone within a lease, as it would be after any replacement.
func givesWay(w *world, r *testRelay) {
	p := w.roster.Params
	w.await("its lease", 30*time.Second, func() bool { return w.listed(7) })
	first := p.EpochAt(time.Now()) + 1
	time.Sleep(time.Until(p.Start(first).Add(time.Second)))
	deadline := time.Now().Add(lease + time.Second)
	for number := first; number < first+3; number++ {
		successor := w.council.Seat(7, number, regionSecret(7, number).Region(), 1, 2)
		for expires := p.Start(number); expires.Before(p.End(number)); time.Sleep(lease / 3) {
			expires = p.Start(number).Add(min(max(time.Since(p.Start(number)), 0)+lease, epoch))
			q := &message.Store{Registration: successor.Register(expires)}
			for a := range w.client.AskAll(w.Context(), w.council.table(number).Directory().Nodes[:5], q) {
				if a.Err != nil || a.Reply.Status != message.OK {
					w.Fatalf("the successor was not saved: %+v", a)
				}
			}
		}
	}
	_, writes := r.now()
	for _, o := range writes {
		if reg, _ := record.ParseRegistration(o.Registration); len(o.Acknowledged) > 0 && reg.Expires.After(deadline) {
			w.Fatalf("it has a lease until %v after the first should have ended", reg.Expires.Sub(deadline))
		}
	}
}

func TestAReplacedRelaysBackupsAreNotTaken(t *testing.T) {
	for name, fault := range map[string]func(*world, *testRelay){
		"by its portal": func(w *world, _ *testRelay) { w.portals[1].crash() },
		"by its portal, restarted": func(w *world, _ *testRelay) {
			w.portals[1].crash()
			w.portals[0].crash()
			w.portals[0].start()
		},
		"by an empty sibling": func(w *world, _ *testRelay) {
			w.portals[0].crash()
			w.loseGrants(w.portals[1])
		},
		"by its empty portal, if the relay was down": func(w *world, r *testRelay) {
			r.crash()
			r.start()
			w.loseGrants(w.portals[0])
		},
	} {
		t.Run(name, func(t *testing.T) { returnsWithBackups(t, fault, staysUnlisted) })
	}
}

// No replica has a notice, so only the portal's disk keeps the relay out.
func TestARestartedPortalTakesNoBackupThatItHasOutlived(t *testing.T) {
	inWorld(t, func(w *world) {
		w.forgets.Store(true)
		w.returnsWithBackups(w.nodeIPs(), func(w *world, _ *testRelay) {
			w.portals[1].crash()
			w.portals[0].crash()
			if err := os.RemoveAll(filepath.Join(w.portals[0].Dir, "data", "notices")); err != nil {
				w.Fatal(err)
			}
			w.portals[0].start()
		}, staysUnlisted)
	})
}

// This is as far as limit 147 can go. No replica could be told of the replacement.
func TestAReplacedRelayThatAnEmptyPortalSeatsGivesWay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.forgets.Store(true) // or some notices would arrive when the cut heals
		w.returnsWithBackups(w.nodeIPs(), func(w *world, _ *testRelay) {
			w.portals[1].crash() // or the relay may return to that one, which knows better
			w.loseGrants(w.portals[0])
		}, givesWay)
	})
}

// This is as far as limit 213 can go.
func TestTheRelaysOfADeadPortalServeOnAndAreListedOnceAnyoneReturns(t *testing.T) {
	for name, mend := range map[string]func(*world){
		"the portal":              func(w *world) { w.portals[0].start() },
		"its key, with no grants": func(w *world) { w.loseGrants(w.portals[0]) },
		"the council": func(w *world) {
			for _, m := range w.members {
				m.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r, p := w.serve(w.newRelay(1), 7), w.roster.Params
				time.Sleep(3 * time.Second)
				w.stopCouncil()
				w.portals[0].crash()
				w.staysListed(7, time.Until(p.End(p.EpochAt(time.Now())))-time.Second)
				time.Sleep(2 * epoch)
				conn, err := w.dialTunnel(r.Contact)
				if err != nil {
					w.Fatal("those who know the relay cannot use it: ", err)
				}
				conn.Close()
				mend(w)
				w.await("its registration", 30*time.Second, func() bool { return w.listed(7) })
				w.staysListed(7, epoch)
			})
		})
	}
}

// The relay, the sibling and the replicas see what they do above. But the portal and the council are well, and give the relay up.
func TestASiblingBeyondAPartitionSeatsNoReplacedRelay(t *testing.T) {
	inWorld(t, func(w *world) {
		others := w.enrol(w.newRelay(2), w.newRelay(3)) // so that the portal knows that it is not cut off itself
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		beyond := map[netip.Addr]bool{w.portals[0].ip: true, others[0].ip: true, others[1].ip: true}
		for _, m := range w.members {
			beyond[m.ip] = true
		}
		w.setCut(func(from, to netip.Addr) bool { return beyond[from] != beyond[to] })
		w.council.askProbe(w.portals[0].key, r.key)
		w.await("the report", time.Minute, func() bool { return w.council.state(r.key).gone })
		time.Sleep(epoch)
		for range epoch / time.Second {
			if time.Sleep(time.Second); w.listed(7) {
				w.Fatal("it registered in a later epoch")
			}
		}
	})
}

// The shard is out of reach at the replacement, and until the portal has restarted.
func TestNoticesOutlastARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		w.returnsWithBackups(w.nodeIPs(), func(w *world, r *testRelay) {
			w.portals[1].crash()
			w.portals[0].crash()
			for _, n := range w.nodes { // or what was on its way would still arrive
				n.crash()
				n.start()
				time.Sleep(2 * time.Second)
			}
			w.isolate(r.ip)
			w.portals[0].start()
			time.Sleep(3 * time.Second)
			w.loseGrants(w.portals[0])
		}, staysUnlisted)
	})
}

func TestAnEmptyPortalSeatsNoReplacedRelay(t *testing.T) {
	returnsWithBackups(t, func(w *world, _ *testRelay) {
		w.portals[1].crash() // or the relay may return to that one, which knows better
		w.loseGrants(w.portals[0])
	}, staysUnlisted)
}

// The council replaces the relays of a portal that it cannot hear. This relay's uplink never breaks.
// Both sides reach the replicas, which have the successor's notices and its lease.
func TestAReplacedRelayWhosePortalIsCutOffGivesWay(t *testing.T) {
	tier.Slow(t)
	inWorld(t, func(w *world) {
		successor, r := w.enrol(w.newRelay(2))[0], w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		side := map[netip.Addr]int{r.ip: -1, w.portals[0].ip: -1, successor.ip: 1, w.portals[1].ip: 1}
		for _, m := range w.members {
			side[m.ip] = 1
		}
		w.setCut(func(from, to netip.Addr) bool { return side[from]*side[to] < 0 })
		w.await("the failover", time.Minute, func() bool { return w.council.state(successor.key).portal == w.portals[1].key })
		w.council.locked(func() { w.council.relays[r.key].homes, w.council.relays[successor.key].seat = nil, 1 })
		w.council.seat(successor.key, 7)
		latest := func(r *testRelay) (expires time.Time) {
			_, writes := r.now()
			for _, o := range writes {
				if reg, _ := record.ParseRegistration(o.Registration); len(o.Acknowledged) > record.Replicas/2 && reg.Expires.After(expires) {
					expires = reg.Expires
				}
			}
			return expires
		}
		w.await("the successor's lease", time.Minute, func() bool { return !latest(successor).IsZero() })
		deadline := time.Now().Add(2 * lease)
		if time.Sleep(2 * epoch); latest(r).After(deadline) {
			w.Fatalf("it has a lease until %v after the first should have ended", latest(r).Sub(deadline))
		}
	})
}
