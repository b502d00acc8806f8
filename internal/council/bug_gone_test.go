package council

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// A portal that is back from an old disk says that it has yet to decide on a relay which it has already reported gone.
func TestBugARelayThatIsAlreadyGonePutsOffAMove(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, testParams())
	g := w.found(7, 40, clients(100))
	m, portal, spare, relay := w.members[0], seedOf("portal", 0), seedOf("spare", 0), g.Relays[g.Homes[0]]
	w.keepReporting(portal)
	w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so the council is able to give homes
	move := w.homeRequest(spare, w.voucher(spare.Signer().Key()), new(seedOf("client", 0).Signer()))
	w.report(m, portal, control.Event{Change: control.Gone, Relay: relay, Asked: true})
	for began := time.Now(); time.Since(began) < undecidedLife/3; time.Sleep(100 * time.Millisecond) {
		w.get(m, w.signed(portal, &control.Report{Undecided: []record.Key{relay}}), nil)
		if reply, err := w.askOnce(m, move); err == nil && reply.Status == message.OK {
			return
		}
	}
	t.Error("the move was put off for a decision that had been made")
}
