package council

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
)

// Every portal's disk is full, so the relay that the client has not tried cannot register. Its move insists.
func TestBugAMoveIsSpentWhileNoPortalSaves(t *testing.T) {
	t.Parallel()
	p := testParams()
	p.Lease = 20 * time.Minute // so that none ends during the test
	w := newWorld(t, 1, p)
	w.unwatched = true
	w.found(7, 40, clients(100))
	m, checkpoints := w.members[0], map[uint16][]byte{}
	stop := w.playPortal(checkpoints, m)
	w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
	w.keepReporting(seedOf("portal", 0))
	move := func() *message.HomeRequest { return w.leaving(message.Leaving{Time: time.Now(), Insists: true}) }
	isKept := func(when string) {
		if q := move(); w.moves(q, m) || m.ordered(q) {
			t.Fatal("the voucher was spent", when)
		}
	}
	stop()
	time.Sleep(returnWait + time.Second)
	isKept("while no portal saved")

	defer w.playPortal(checkpoints, m)()
	w.home(m, w.homeRequest(seedOf("newcomer", 1), w.voucher(keyOf("newcomer", 1)), nil))
	mended := time.Now()
	isKept("before the client could hear of its successor")

	time.Sleep(time.Until(mended.Add(resumeWait))) // This one is hostile, and never registers.
	w.await("the move", func() bool { return w.moves(move(), m) })
}
