package portal_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record/recordtest"
)

// amend passes a roster in which the first few members have left, and others have joined. It starts none of those.
func (w *world) amend(leavers, joiners int) {
	next := w.roster
	next.Version, next.Members = 1, slices.Clone(next.Members[leavers:])
	for id := range uint16(joiners) {
		next.Members = append(next.Members, recordtest.Member(5+id))
	}
	next.Threshold = uint8(2*len(next.Members)/3 + 1)
	next.Signatures = w.council.Votes(next.Statement(w.council.ID()))
	if err := w.council.Extend(next); err != nil {
		w.Fatal(err)
	}
}

func TestBugGrantsEndWhenANewCouncilIsDown(t *testing.T) {
	for name, change := range map[string][2]int{"grown": {0, 3}, "half replaced": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.serve(w.newRelay(1), 7)
				time.Sleep(3 * time.Second)
				w.amend(change[0], change[1])
				w.staysListed(7, 2*epoch)
			})
		})
	}
}

func TestLeaversKeepNoGrantAlive(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		w.amend(3, 3)
		var joiners []*process
		for id := range uint16(3) {
			joiners = append(joiners, w.startMember(recordtest.Member(5+id)))
		}
		time.Sleep(10 * time.Second)
		w.council.locked(func() { w.council.relays[r.key].homes = nil; w.council.notify(r.key) })
		time.Sleep(5 * time.Second)
		w.stopCouncil()
		for _, m := range joiners {
			m.crash()
		}
		if time.Sleep(2 * epoch); w.listed(7) {
			w.Error("it registers under a grant that was taken back")
		}
	})
}
