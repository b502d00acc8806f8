package portal_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
)

// A relay is cut off, found gone and replaced. It comes back through a sibling that has lost the council. All are honest.
func TestBugAReplacedRelayRegistersBesideItsSuccessor(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), savedHome)
		// The second portal loses the council, and the relay loses some portals.
		cut := func(portals ...*testPortal) {
			oneWay := func(a, b netip.Addr) bool {
				member := slices.ContainsFunc(w.roster.Members, func(m record.Member) bool { return ipOf(m.Addr) == b })
				return a == w.portals[1].ip && member || a == r.ip && slices.ContainsFunc(portals, func(p *testPortal) bool { return p.ip == b })
			}
			w.setCut(func(from, to netip.Addr) bool { return oneWay(from, to) || oneWay(to, from) })
		}
		time.Sleep(time.Until(w.roster.Params.Start(1).Add(-3 * time.Second)))
		cut(w.portals[:]...)
		w.await("its death", time.Minute, func() bool { return w.council.state(r.key).gone })
		number := w.roster.Params.EpochAt(time.Now())
		end := w.roster.Params.End(number)
		successor := w.council.Seat(savedHome, number, regionSecret(savedHome, number).Region(), 1, 2)
		var expires time.Time
		renew := func() {
			expires = time.Now().Add(min(lease, time.Until(end)))
			q := &message.Store{Registration: successor.Register(expires)}
			for _, node := range w.council.table(number).Directory().Nodes {
				if reply := (&shardWorld{world: w}).store(node, q); reply.Status != message.OK {
					t.Fatalf("the successor was not saved: %+v", reply)
				}
			}
		}
		renew()

		_, before := r.now()
		cut(w.portals[0])
		for expires.Before(end) {
			time.Sleep(lease / 3)
			renew()
		}
		time.Sleep(time.Until(end))
		if _, writes := r.now(); slices.ContainsFunc(writes[len(before):], func(o relay.Write) bool {
			reg, _ := record.ParseRegistration(o.Registration)
			return o.Saved && !o.Withdrawal && reg.Grant.Epoch == number
		}) {
			t.Error("it has a new lease, so whoever joins the home learns two working relays")
		}
	})
}
