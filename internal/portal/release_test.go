package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/message"
)

func TestRevocableGrantsOutlastTheCouncilButNotARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		w.council.locked(func() {
			w.council.lie = func(_ uint16, s *message.Seated) {
				for i := range s.Grants {
					s.Grants[i].Revocable = true
				}
			}
		})
		w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		w.staysListed(7, epoch)

		w.portals[0].crash()
		w.portals[0].start()
		time.Sleep(2 * epoch)
		if w.listed(7) {
			t.Fatal("a revocable grant came back from the disk")
		}
	})
}

func TestReleaseTakesAThreshold(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		threshold := uint16(w.roster.Threshold)
		absentAt := func(members uint16) {
			w.council.locked(func() {
				w.council.lie = func(member uint16, s *message.Seated) {
					if member <= members {
						s.Absence = 42
					}
				}
				w.council.notify(notice{portal: w.council.relays[r.key].portal, relay: r.key})
			})
			time.Sleep(3 * time.Second)
		}
		if absentAt(threshold - 1); len(w.council.reported(message.Released)) > 0 {
			t.Fatal("grants were released while enough members could sign them again")
		}
		absentAt(threshold)
		if got := w.council.reported(message.Released); len(got) == 0 || got[0].Absence != 42 {
			t.Fatalf("released %+v, want absence 42", got)
		}
	})
}

func TestAnUnseatedRelayKeepsOnlyTheGrantsThatItsPortalHas(t *testing.T) {
	inWorld(t, func(w *world) {
		w.council.locked(func() {
			w.council.lie = func(_ uint16, s *message.Seated) {
				for i := range s.Grants {
					s.Grants[i].Revocable = true
				}
			}
		})
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		withoutGrants := func(unseated bool) {
			w.council.locked(func() {
				w.council.lie = func(_ uint16, s *message.Seated) { s.Grants, s.Unseated = nil, unseated }
				w.council.notify(notice{portal: w.council.relays[r.key].portal, relay: r.key})
			})
		}
		withoutGrants(true)
		w.staysListed(7, epoch)

		withoutGrants(false)
		time.Sleep(3 * time.Second)
		withoutGrants(true)
		time.Sleep(epoch)
		if w.listed(7) {
			t.Fatal("a grant that had been dropped came back")
		}
	})
}
