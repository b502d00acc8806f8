package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// The council replaces the relay of a portal that is down, so only the successor's portal can give notice. The successor
// is cut off before it has registered. Every node then restarts, and the first portal returns while the council is down.
func TestARelayThatWasReplacedBehindItsPortalsBackIsNotListed(t *testing.T) {
	inWorld(t, func(w *world) {
		successor, r := w.enrol(w.newRelay(2))[0], w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.portals[0].crash()
		r.crash()
		w.await("the failover", 10*time.Second, func() bool { return w.council.state(successor.key).portal == w.portals[1].key })
		w.isolate(successor.ip)
		w.council.locked(func() { w.council.relays[r.key].homes, w.council.relays[successor.key].seat = nil, 1 })
		w.council.seat(successor.key, 7)
		time.Sleep(time.Second)
		w.stopCouncil()
		w.portals[1].crash()
		for _, n := range w.nodes {
			n.crash()
		}
		for _, n := range w.nodes {
			n.start()
		}
		time.Sleep(lease)
		w.portals[0].start()
		r.start()
		staysUnlisted(w, r)
		staysUnlisted(w, r)
	})
}

// A portal that the relay has just left reports it lost, too late. The council confirms it at the sibling, and then stops.
func TestFalseNoticesDoNotUnlistARelayThatRestarts(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r := w.newRelay(1)
		r.Dir = w.TempDir()
		w.serve(r, 7)
		present := w.roster.Params.EpochAt(time.Now())
		for number := present; number < present+5; number++ {
			n := record.Notice{Since: time.Now()}
			w.council.locked(func() {
				for _, m := range w.roster.Members {
					e := w.council.endorse(line{m.ID, w.portals[0].key}, r.key, number)[0]
					n.Grant, n.Endorsements = e.Grant, append(n.Endorsements, e.Endorsement)
				}
			})
			q := &message.Store{Registration: n.Sign(w.council.ID(), operator.Signer())}
			for a := range w.client.AskAll(w.Context(), w.council.table(number).Directory().Nodes, q) {
				if a.Err != nil || a.Reply.Status != message.OK {
					w.Fatalf("a notice was not saved: %+v", a)
				}
			}
		}
		time.Sleep(2 * lease)
		w.stopCouncil()
		r.crash()
		r.start()
		w.await("its registration", 30*time.Second, func() bool { return w.listed(7) })
		w.staysListed(7, 2*epoch)
	})
}
