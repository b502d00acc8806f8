package council

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// complaintWithVoucher returns a founding client's check of a relay, with a voucher.
func (w *world) complaintWithVoucher(client int, relay record.Key, certain bool) *message.Check {
	spare := seedOf("spare", client)
	q := &message.Check{Claim: w.claim(spare, w.voucher(spare.Signer().Key()), nil).Claim}
	q.Claim.Complaint = &message.Complaint{Time: time.Now(), Tried: []record.Key{relay}, Certain: certain}
	q.Claim.Sign(w.network.ID(), spare.Signer(), new(seedOf("client", client).Signer()))
	return q
}

// The relay was away while the client dialled it. Once it is back, a second copy
// of the complaint arrives: the client's own, or a gateway's.
func TestACopyOfAComplaintIsNoFresherThanTheFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, testParams())
	g := w.found(7, 40, clients(100))
	m, portal, relay := w.members[0], seedOf("portal", 0), g.Relays[g.Homes[0]]
	w.get(m, w.signed(portal, &message.Poll{}), new(message.Changes)) // until it is ready
	w.get(m, w.signed(portal, &message.Report{}), nil)
	q := w.complaintWithVoucher(0, relay, true)

	var notices message.Changes
	w.await("a probe is wanted", func() bool {
		go w.client.Ask(t.Context(), m.Peer, q)
		w.get(m, w.signed(portal, &message.Poll{Since: notices.Height}), &notices)
		return len(notices.Asked) > 0
	})
	time.Sleep(promptly)

	var verdict message.Verdict
	w.await("a verdict", func() bool {
		w.get(m, w.signed(portal, &message.Report{Alive: []record.Key{relay}}), nil)
		return w.ask(m, q).Decode(&verdict) == nil
	})
	if verdict.Finding == message.Moved {
		t.Error("the voucher was spent to leave a relay that had only been away")
	}
}
