package council

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/clients"
	"example.com/hopscotch/internal/council/recovery"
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
func TestAHomeIsGivenOnlyOnceWitnessesHaveSavedIt(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		w.unwatched = true
		w.found(7, 40, residents(100))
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
			return reply.Reason == clients.ErrUnsaved.Error()
		})
		if reply, _ := w.askOnce(m, checkIn); reply.Status != message.Retry {
			t.Errorf("a check-in of that identity got status %d", reply.Status)
		}
		w.home(m, known) // which needs no portal
		defer w.playPortal(checkpoints, m)()
		w.home(m, checkIn)
	})
}

// Bug 4394. A portal says in every poll that it has nothing.
func TestAWitnessCannotHaveOldBlocksSealedAgainAndAgain(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		w.unwatched = true
		w.found(7, 40, residents(100))
		m := w.members[0]
		defer w.playPortal(map[uint16][]byte{}, m)()
		time.Sleep(10 * time.Minute)
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
		getsAll := func() bool {
			var changes control.Changes
			reply, err := w.askOnce(m, w.signed(seedOf("portal", 1), new(control.Poll)))
			return err == nil && reply.Decode(&changes) == nil && changes.Parcel.First == 1
		}
		began, times := time.Now(), 0
		for range 200 {
			if getsAll() {
				times++
			}
		}
		if times == 0 || times > 60 {
			t.Errorf("in %v it was sent the whole log %d times", time.Since(began), times)
		}
		if time.Sleep(5 * time.Second); !getsAll() {
			t.Error("one that has really lost it is never sent it")
		}
	})
}

func TestARestartedCouncilWaitsForEnoughWitnesses(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		t.Run(map[bool]string{false: "the last comes", true: "the operators go ahead"}[lost], func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t, 4, testParams())
				w.found(7, 40, residents(100))
				members, first, checkpoints := w.members[:4], w.members[0], map[uint16][]byte{}
				for _, m := range members { // One that stopped before it had ever signed would wait for the others too.
					w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
				}
				vouch := w.solved(seedOf("newcomer", 1), w.epoch())
				w.stopAll()

				w.unwatched = true
				w.takeNoDeposits()
				w.start(members...)
				w.pollAs(0, checkpoints, members...)
				time.Sleep(2 * recovery.Patience)
				w.judgesNothing(first, vouch)
				for _, m := range members[2:] { // who then are witnesses for the rest
					if lost {
						must(0, os.WriteFile(filepath.Join(m.dir, recovery.GoAheadFile), nil, 0o600))
					} else {
						w.await("it has heard both portals", func() bool {
							w.pollAs(0, checkpoints, m)
							w.pollAs(1, checkpoints, m)
							return checkpoints[m.ID] != nil
						})
					}
				}
				w.expect(first, vouch, message.OK)
				if _, err := os.Stat(filepath.Join(members[3].dir, recovery.GoAheadFile)); err == nil {
					t.Error("the operator's word would count for the next start too")
				}
			})
		})
	}
}

// The gateway and the last portal have confirmed a save, and that portal then dies.
func TestARestartDoesWithoutADeadPortalOnlyIfAnotherHasItsSaves(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a plain restart", "the member went back", "the gateway lost its disk too"} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t, 1, testParams())
				w.keepDeposits(t.TempDir())
				w.found(7, 40, residents(100))
				m, newcomer := w.members[0], seedOf("newcomer", 1)
				w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
				m.stop()
				putBack, old := m.snapshot(), map[uint16][]byte{m.ID: m.checkpoint}
				w.start(m)
				time.Sleep(5 * time.Second)
				w.home(m, w.homeRequest(newcomer, w.voucher(newcomer.Signer().Key()), nil))
				if m.stop(); name != "a plain restart" {
					putBack()
				}
				if name == "the gateway lost its disk too" {
					w.keepDeposits(t.TempDir())
				}
				w.unwatched = true
				w.start(m)
				time.Sleep(time.Second)
				w.pollAs(0, old, m)
				reply, ok := w.answersWithin(30*time.Second, m, w.homeRequest(seedOf("stranger", 0), nil, nil))
				if ok != (name == "a plain restart") {
					t.Errorf("it answers: %v, %q", ok, reply.Reason)
				}
			})
		})
	}
}

// A restart may do without the portal that is given a grant, so another witness must have its block.
func TestAGrantIsGivenOnlyOnceAnotherWitnessHasItsBlock(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		w.unwatched = true
		g := w.found(7, 40, residents(100))
		m, portal := w.members[0], seedOf("portal", 0)
		stop := w.playPortal(map[uint16][]byte{}, m)
		w.grants(m, portal)
		stop()
		w.takeNoDeposits()
		q := &control.Poll{Epochs: []control.Cursor{{Epoch: 0}}}
		given := func() bool {
			var changes control.Changes
			must(0, must(w.askOnce(m, w.signed(portal, q))).Decode(&changes))
			q.Checkpoint = changes.Checkpoint
			return len(changes.Grants) > 0
		}
		relays := slices.Collect(maps.Values(g.Relays))
		w.report(m, portal, control.Event{Change: control.Gone, Relay: relays[0]})
		for range 3 {
			if given() {
				t.Fatal("it gave grants that only their own portal had saved")
			}
		}
		// The other portal is always a block behind, as it is under load.
		other := map[uint16][]byte{}
		w.pollAs(1, other, m)
		w.report(m, portal, control.Event{Change: control.Gone, Relay: relays[1]})
		if w.pollAs(1, other, m); !given() {
			t.Error("a later block holds up grants that are saved")
		}
	})
}
