package portal_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/relay"
)

func TestAReadOnlyPortalReportsDeadRelays(t *testing.T) {
	reportsADeadRelay(t, breakDir)
}

func breakDir(dir string) {
	synctest.Wait() // or the portal could make it again meanwhile
	os.RemoveAll(dir)
	os.WriteFile(dir, nil, 0o600) // Even root can now write or remove nothing under it.
}

func TestAPortalWithASoundDiskReportsADeadRelay(t *testing.T) { reportsADeadRelay(t, func(string) {}) }

func reportsADeadRelay(t *testing.T, harm func(grants string)) {
	inWorldOf(t, 1, func(w *world) {
		w.enrol(w.newRelay(2), w.newRelay(3)) // so that the portal knows that it is not cut off itself
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(5 * time.Second)
		harm(filepath.Join(w.portals[0].Dir, "data", "grants"))
		w.isolate(r.ip)
		time.Sleep(time.Second)
		w.council.askProbe(w.portals[0].key, r.key)
		w.await("the report", 30*time.Second, func() bool { return w.council.state(r.key).gone })
	})
}

// Such a portal uses no new grant, so a successor there would never register.
func TestRelaysLeaveAPortalWhoseDiskFails(t *testing.T) {
	inWorld(t, func(w *world) {
		spare, r := w.enrol(w.newRelay(2))[0], w.serve(w.newRelay(1), 7)
		breakDir(filepath.Join(w.portals[0].Dir, "data"))
		w.council.seat(spare.key, 8)
		for _, r := range []*testRelay{r, spare} {
			w.await("the move", 25*time.Second, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
		}
		w.await("the successor", 5*time.Second, func() bool { return w.listed(8) })
		w.staysListed(7, epoch)
		w.nobodyGone()
	})
}

// A relay is replaced, but a portal's disk still has its grants: the disk was read-only or is an old one,
// or it was the sibling that found the relay gone. That portal starts while the council is down.
func returnsToAStaleCache(t *testing.T, shardCutOff bool, then func(*world, *testRelay)) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.portals[0].crash()
		w.await("the failover", 10*time.Second, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
		if shardCutOff {
			w.forgets.Store(true) // or some notices would arrive when the cut heals
			w.isolate(w.nodeIPs()...)
		}
		r.crash()
		w.await("the report", time.Minute, func() bool { return w.council.state(r.key).gone })
		w.council.locked(func() { w.council.relays[r.key].homes = nil })
		w.stopCouncil()
		w.portals[1].crash()
		w.setCut(nil)
		time.Sleep(lease)
		w.portals[0].start()
		r.start()
		then(w, r)
	})
}

func TestAStaleCacheSeatsNoReplacedRelay(t *testing.T) {
	returnsToAStaleCache(t, false, staysUnlisted)
}

func TestAReplacedRelayThatAStaleCacheSeatsGivesWay(t *testing.T) {
	returnsToAStaleCache(t, true, givesWay)
}

// The same, but its successor is registered. Each epoch's region begins empty, so the replicas there know of no successor yet.
func TestAStaleCacheGivesNoLeaseInLaterEpochs(t *testing.T) {
	inWorld(t, func(w *world) {
		r, p := w.serve(w.newRelay(1), 7), w.roster.Params
		time.Sleep(3 * time.Second)
		w.portals[0].crash()
		w.await("the failover", 10*time.Second, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
		r.crash()
		w.await("the report", time.Minute, func() bool { return w.council.state(r.key).gone })
		time.Sleep(time.Until(p.Start(2)))
		w.stopCouncil()
		w.portals[1].crash()
		successor := func(number uint32) (register func(expires time.Time)) {
			seat := w.council.Seat(7, number, regionSecret(7, number).Region(), 1, 2)
			return func(expires time.Time) {
				q := &message.Store{Registration: seat.Register(expires)}
				for _, node := range w.council.table(number).Directory().Nodes {
					if reply := (&shardWorld{world: w}).store(node, q); reply.Status != message.OK {
						w.Fatalf("the successor was not saved: %+v", reply)
					}
				}
			}
		}
		renew := successor(2)
		renew(time.Now().Add(lease))
		_, before := r.now()
		w.portals[0].start()
		r.start()
		for time.Until(p.Start(3)) > lease {
			renew(time.Now().Add(lease))
			time.Sleep(lease / 6)
		}
		renew(p.End(2))
		time.Sleep(time.Until(p.Start(3).Add(-lease / 4))) // by when any relay that does not hold back has been saved
		successor(3)(p.Start(3).Add(lease))
		time.Sleep(time.Until(p.Start(3).Add(lease / 2)))
		if _, writes := r.now(); slices.ContainsFunc(writes[len(before):], func(o relay.Write) bool { return o.Saved }) {
			w.Error("it has a new lease, so whoever joins the home learns two working relays")
		}
		// It did hold the seats, and takes them once the successor has lapsed.
		w.await("its return", 2*lease, func() bool { e := w.lookUp(7); return e != nil && e.Grant().Relay == r.key })
	})
}

// The replicas see what they do when a successor wakes to find its predecessor registered again. But here that one is dead.
func TestASuccessorRegistersWithoutTheCouncilBesideALiveLease(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		// The scripted council gives every relay term 1.
		dead := w.council.Seat(savedHome, 0, regionSecret(savedHome, 0).Region(), 1, 1).Register(time.Now().Add(w.roster.Params.Lease))
		for _, node := range w.council.table(0).Directory().Nodes {
			w.store(node, &message.Store{Registration: dead})
		}
		w.split() // so that its first registration reaches nobody
		w.council.seat(w.relay.key, savedHome)
		time.Sleep(5 * time.Second)
		w.stopCouncil()
		w.relay.crash()
		time.Sleep(time.Minute) // until the portal has given up what it had sent
		w.setCut(nil)
		w.relay.start()
		w.await("its registration", 30*time.Second, func() bool { return len(w.tally().Entries) == 2 })
	})
}

// failCheckpoints gives a portal a disk that takes nothing, and a new checkpoint to save in each answer.
func (w *world) failCheckpoints(p *testPortal) {
	breakDir(filepath.Join(p.Dir, "data"))
	w.council.locked(func() {
		w.council.lie = func(_ uint16, c *control.Changes) { c.Checkpoint = fmt.Append(nil, c.Height) }
	})
}

func TestAFullDiskKeepsNoReplacedRelaysGrants(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		w.failCheckpoints(w.portals[0])
		w.await("the move", 25*time.Second, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
		r.crash()
		w.await("the report", time.Minute, func() bool { return w.council.state(r.key).gone })
		w.council.locked(func() { w.council.relays[r.key].homes = nil; w.council.notify(r.key) })
		w.portals[1].crash()
		time.Sleep(2 * lease)
		r.start()
		for range 30 {
			if time.Sleep(time.Second); w.listed(7) {
				w.Fatal("it registered again")
			}
		}
		if w.council.state(r.key).portal != w.portals[0].key {
			w.Fatal("it never came back")
		}
	})
}

func TestASeatSurvivesAFailoverToAFullDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		w.failCheckpoints(w.portals[1])
		seated := w.roster.Params.EpochAt(time.Now())
		w.portals[0].crash()
		w.await("the failover", 10*time.Second, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
		w.staysListed(7, 2*lease)
		if w.roster.Params.EpochAt(time.Now()) != seated {
			w.Fatal("the test has outlasted the seat")
		}
	})
}

// A successor has no grant that it can use, so it must not wait its turn among the relays in reserve.
func TestASuccessorIsShedBeforeTheReserve(t *testing.T) {
	inWorld(t, func(w *world) {
		w.serve(w.newRelay(1), 7)
		var reserve []*testRelay
		for i := range 40 {
			reserve = append(reserve, w.newRelay(2+i))
			w.enrol(reserve[i])
		}
		w.failCheckpoints(w.portals[0])
		for i, r := range reserve[:3] {
			w.council.seat(r.key, uint32(8+i))
		}
		w.await("the successors' registrations", 21*time.Second, func() bool { return w.listed(8) && w.listed(9) && w.listed(10) })
	})
}
