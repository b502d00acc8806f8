package council

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
)

// One portal was cut off just before the backup. The other, which saw the lost
// history, is slow to come back after every member has gone back. Until then the council waits.
func TestALateCheckpointStillShowsARestore(t *testing.T) {
	for name, keepsWatching := range map[string]bool{"the first portal speaks once": false, "the first portal keeps watching": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4, testParams())
			w.found(7, 40, clients(100))
			members, first, backups := w.members[:4], w.members[0], map[uint16]string{}
			held := [2]map[uint16][]byte{{}, {}}
			show := func(portal int) {
				for _, m := range members {
					w.await("the member listens", func() bool {
						_, err := w.askOnce(m, w.signed(seedOf("portal", portal), &control.Poll{Checkpoint: held[portal][m.ID]}))
						return err == nil
					})
				}
			}
			watch := func(portal int) {
				show(portal)
				for _, m := range members {
					var notices control.Changes
					w.get(m, w.signed(seedOf("portal", portal), &control.Poll{Checkpoint: held[portal][m.ID]}), &notices)
					held[portal][m.ID] = notices.Checkpoint
				}
			}
			w.home(first, w.homeRequest(seedOf("newcomer", 9), w.voucher(keyOf("newcomer", 9)), nil))
			watch(0)
			watch(1)
			w.stopAll()
			for _, m := range members {
				backups[m.ID] = w.backUp(m)
			}

			w.start(members...)
			watch(1)
			spender := seedOf("newcomer", 0)
			spent := w.voucher(spender.Signer().Key())
			lost := w.home(first, w.homeRequest(spender, spent, nil))
			time.Sleep(3 * time.Second) // for reports
			watch(1)

			for _, m := range members {
				m.putBack(backups[m.ID])
			}
			w.unwatched = true
			w.start(members...)
			show(0)
			w.judgesNothing(first, w.homeRequest(seedOf("newcomer", 8), w.voucher(keyOf("newcomer", 8)), nil))
			if keepsWatching {
				show(0)
				show(0)
			}
			show(1)
			w.judgesNothing(first, w.homeRequest(spender, spent, nil))
			w.declare(backups[first.ID], members...)
			w.awaitEra(first, 1)
			defer w.playPortal(held[1], members...)() // for which the new era waits
			if reply := w.ask(first, w.homeRequest(spender, spent, nil)); reply.Status != message.Refused {
				t.Errorf("a voucher that had bought home %d got status %d", lost.ID, reply.Status)
			}
		})
	}
}
