package peers

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/siblings"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// Siblings returns the operator's other portals. One that has not shown the operator's key counts as down.
func (m *Mesh) Siblings() (all []siblings.Sibling) {
	for _, listed := range m.Network.Roster().Portals {
		if listed.Operator != m.operatorKey {
			continue
		}
		if peer := m.listedPeer(listed.Key); peer != nil && peer.sibling.Load() {
			all = append(all, siblings.Sibling{Key: peer.key, Link: peer.to.Load(), Passes: peer.from.Load().Open()})
		} else if peer != nil {
			all = append(all, siblings.Sibling{Key: peer.key})
		}
	}
	return all
}

// IsSibling reports whether a portal is listed under the operator's key, and has shown that it has it.
func (m *Mesh) IsSibling(key record.Key) bool {
	listed, _ := m.Network.Roster().Portal(key)
	peer := m.peer(key)
	return peer != nil && listed.Operator == m.operatorKey && peer.sibling.Load()
}

// provenSiblings returns the enrollers at which a sibling has answered as itself, under the operator's key. Only
// those may be told to relays: any portal can be listed under that key, and it learns the address of each relay that calls.
func (m *Mesh) provenSiblings() (proven control.Enrollers) {
	for _, s := range m.Siblings() {
		if peer := m.listedPeer(s.Key); peer != nil && peer.proven.Load() != nil {
			proven = append(proven, *peer.proven.Load())
		}
	}
	return proven
}

// Offer brings Offered up to date at once.
func (m *Mesh) Offer() {
	if m.renewOffer() {
		m.Changed()
	}
}

func (m *Mesh) renewOffer() (changed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var offered []uplink.Portal
	for _, e := range append(control.Enrollers{{Portal: m.signer.Key(), Addr: m.Enroller}}, m.provenSiblings()...) {
		if len(offered) < uplink.MaxEnrollers && !e.Addr.Addr().IsUnspecified() {
			offered = append(offered, uplink.Portal{Key: e.Portal, Enroller: e.Addr.String()})
		}
	}
	changed, m.offered = !slices.Equal(offered, m.offered), offered
	return changed
}

// Offered returns the operator's portals that relays may be told of. The caller must not alter it.
func (m *Mesh) Offered() []uplink.Portal {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.offered
}

// SiblingEnrollers returns where relays find the operator's other portals.
func (m *Mesh) SiblingEnrollers() []string {
	all := slices.Clone(m.Given)
	for _, o := range m.Offered() {
		if o.Key != m.signer.Key() && len(all) < uplink.MaxEnrollers && !slices.Contains(all, o.Enroller) {
			all = append(all, o.Enroller)
		}
	}
	return all
}

// CallsOut is the control for a call that has failed. It reports whether a sibling's enroller takes a connection from this one.
func (m *Mesh) CallsOut(ctx context.Context, enroller *host.Host) bool {
	return slices.ContainsFunc(siblings.Onlookers(m.Siblings(), m.signer.Key()), func(s siblings.Sibling) bool {
		peer := m.peer(s.Key)
		if peer == nil || peer.proven.Load() == nil {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, controlTimeout)
		defer cancel()
		conn, err := enroller.Dial(ctx, peer.proven.Load().Addr.String())
		if err == nil {
			conn.Close()
		}
		return err == nil
	})
}

// controlTimeout lets a failed call and two controls end before the applicant gives up.
const controlTimeout = time.Second
