package council

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// pollAs shows each member its checkpoint as one portal, and keeps a newer one if it gives one.
func (w *world) pollAs(portal int, checkpoints map[uint16][]byte, members ...*testMember) {
	for _, m := range members {
		w.await("the member listens", func() bool {
			var changes control.Changes
			reply, err := w.askOnce(m, w.signed(seedOf("portal", portal), &control.Poll{Checkpoint: checkpoints[m.ID]}))
			if err == nil && reply.Decode(&changes) == nil && len(changes.Checkpoint) > 0 {
				checkpoints[m.ID] = changes.Checkpoint
			}
			return err == nil
		})
	}
}

// Otherwise a rollback could undo what was confirmed since the portals' last polls.
func TestAHomeIsGivenOnlyOnceAPortalHasSavedIt(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		w.unwatched = true
		w.found(7, 40, clients(100))
		m, checkpoints := w.members[0], map[uint16][]byte{}
		stop := w.playPortal(checkpoints, m)
		known := w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)
		w.home(m, known)
		stop()

		w.keepReporting(seedOf("portal", 0))
		redeem, checkIn := w.homeRequest(seedOf("newcomer", 1), w.voucher(keyOf("newcomer", 1)), nil), w.homeRequest(seedOf("newcomer", 1), nil, nil)
		w.await("the voucher is spent, and the answer held back", func() bool {
			reply, _ := w.askOnce(m, redeem)
			if reply.Status == message.OK && reply.Body != nil {
				t.Fatal("it gave a home of which no portal has a checkpoint")
			}
			return reply.Reason == errUnsaved.Error()
		})
		if reply, _ := w.askOnce(m, checkIn); reply.Status != message.Retry {
			t.Errorf("a check-in of that identity got status %d", reply.Status)
		}
		w.home(m, known) // which needs no portal
		defer w.playPortal(checkpoints, m)()
		w.home(m, checkIn)
	})
}

func TestARestartedCouncilWaitsForEveryPortal(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		t.Run(map[bool]string{false: "the last comes", true: "the operators go ahead"}[lost], func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t, 4, testParams())
				w.found(7, 40, clients(100))
				members, first, checkpoints := w.members[:4], w.members[0], map[uint16][]byte{}
				w.home(first, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
				vouch := w.solved(seedOf("newcomer", 1), w.epoch())
				w.stopAll()

				w.unwatched = true
				w.start(members...)
				w.pollAs(0, checkpoints, members...)
				w.judgesNothing(first, vouch)
				for _, m := range members[2:] { // who then are witnesses for the rest
					if lost {
						must(0, os.WriteFile(filepath.Join(m.dir, goAheadFile), nil, 0o600))
					} else {
						w.await("it has heard both portals", func() bool {
							w.pollAs(0, checkpoints, m)
							w.pollAs(1, checkpoints, m)
							return checkpoints[m.ID] != nil
						})
					}
				}
				w.expect(first, vouch, message.OK)
				if _, err := os.Stat(filepath.Join(members[3].dir, goAheadFile)); err == nil {
					t.Error("the operator's word would count for the next start too")
				}
			})
		})
	}
}
