package council

import (
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// Each portal gets this many private grants: enough for all its relays at the turn of an epoch.
const privatePerSecond, privateBurst = 20, 1024

// private endorses a private relay's grant. The council keeps nothing of such a relay but its revocations, and never seats it.
func (m *member) private(req *message.RawRequest) message.Reply {
	var q message.PrivateRequest
	portal, err := m.fromPortal(req, &q)
	if err != nil {
		return m.failed(err)
	}
	if !m.portal(portal.Key).privateBudget.Allow() {
		return m.busy()
	}
	if q.Operator != portal.Operator || !q.Owner.Verify(q.Statement(m.Network.ID()), q.Signature) {
		return m.failed(record.ErrForged)
	}
	var beacon record.Hash
	var grantable bool
	m.machine.view(func(s *state.State) {
		beacon, _ = s.Beacon(q.Epoch)
		grantable = s.Grantable(q.Epoch)
	})
	id, ready := m.id()
	if !grantable || !ready {
		return message.Later(time.Second, "this member gives no grants for that epoch now")
	}
	grant := q.Grant(beacon)
	return message.Answer(new(grant.Endorse(m.Network.ID(), id, m.signer)))
}

// revocations keeps those of a private relay, and tells it whether its present link is among any.
func (m *member) revocations(req *message.RawRequest) message.Reply {
	var q message.Revocations
	portal, err := m.fromPortal(req, &q)
	if err != nil {
		return m.failed(err)
	}
	if !m.portal(portal.Key).privateBudget.Allow() {
		return m.busy()
	}
	found, err := m.revoked.Take(portal.Operator, &q)
	if err != nil {
		m.Log.Warn("cannot keep private relays' revocations", "err", err)
		return message.Later(time.Second, "the council cannot keep them now")
	}
	if compared, _ := m.compared.Load(portal.Operator); found == (record.Hash{}) && compared != m.Network.EraID() {
		return message.Later(time.Second, "this member has yet to hear the others' revocations")
	}
	return message.Answer(&found)
}
