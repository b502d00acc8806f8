package portals

import (
	"context"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// Each portal gets this many private grants: enough for all its relays at the turn of an epoch.
const privatePerSecond, privateBurst = 20, 1024

// Private endorses a private relay's grant. The council keeps nothing of such a relay but its revocations, and never seats it.
func (f *Feed) Private(req *message.RawRequest) message.Reply {
	var q message.PrivateRequest
	portal, err := f.fromPortal(req, &q)
	if err != nil {
		return f.Failed(err)
	}
	if !f.portal(portal.Key).privateBudget.Allow() {
		return f.Busy()
	}
	if q.Operator != portal.Operator || !q.Owner.Verify(q.Statement(f.Network.ID()), q.Signature) {
		return f.Failed(record.ErrForged)
	}
	var beacon record.Hash
	var grantable bool
	f.View(func(s *state.State) {
		beacon, _ = s.Beacon(q.Epoch)
		grantable = s.Grantable(q.Epoch)
	})
	id, ready := f.ID()
	if !grantable || !ready {
		return message.Later(time.Second, "this member gives no grants for that epoch now")
	}
	grant := q.Grant(beacon)
	return message.Answer(new(grant.Endorse(f.Network.ID(), id, f.Signer)))
}

// Revocations keeps those of a private relay, and tells it whether its present link is among any.
func (f *Feed) Revocations(ctx context.Context, req *message.RawRequest) message.Reply {
	var q message.Revocations
	portal, err := f.fromPortal(req, &q)
	if err != nil {
		return f.Failed(err)
	}
	if !f.portal(portal.Key).privateBudget.Allow() {
		return f.Busy()
	}
	found, err := f.revoked.Take(portal.Operator, &q)
	if err != nil {
		f.Log.Warn("cannot keep private relays' revocations", "err", err)
		return message.Later(time.Second, "the council cannot keep them now")
	}
	if found != (record.Hash{}) {
		return message.Answer(&found)
	}
	if compared, _ := f.compared.Load(portal.Operator); compared != f.Network.EraID() {
		return message.Later(time.Second, "this member has yet to hear the others' revocations")
	}
	if !f.logRevoked(ctx, portal.Operator, q.Revoked) {
		return message.Later(time.Second, "the council has yet to save them")
	}
	return message.Answer(&found)
}
