package portal_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
)

// failCheckpoints gives a portal a disk that takes nothing, and a new checkpoint to save in each answer.
func (w *world) failCheckpoints(p *testPortal) {
	breakDir(filepath.Join(p.Dir, "data"))
	w.council.locked(func() {
		w.council.lie = func(_ uint16, c *control.Changes) { c.Checkpoint = fmt.Append(nil, c.Height) }
	})
}

func TestBugAFullDiskKeepsAReplacedRelaysGrants(t *testing.T) {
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

func TestBugAFailoverToAFullDiskEndsASeat(t *testing.T) {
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
func TestBugASuccessorIsShedNoSoonerThanTheReserve(t *testing.T) {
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
