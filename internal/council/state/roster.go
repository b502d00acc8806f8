package state

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// A change of roster, or amendment, takes three steps. A threshold of members approve it, the
// keys are dealt to its members, and then a threshold ratify it by signing it.
// A change of members has a step before the last: see handover.go.

// checkMembers reports what a roster lacks for its members to work together.
func checkMembers(r record.Roster) error {
	for _, m := range r.Members {
		if _, _, err := net.SplitHostPort(m.ConsensusAddr); err != nil {
			return fmt.Errorf("council member %d needs a consensus address of the form host:port", m.ID)
		}
		if _, err := m.ShareKey.Point(); err != nil || m.ConsensusKey == (record.Key{}) {
			return fmt.Errorf("council member %d lacks a consensus key or a share key: copy its whole descriptor again", m.ID)
		}
	}
	return nil
}

// Proposal returns next in the form that members approve, or says why it cannot
// follow the newest roster. The council fills in when it was agreed.
func Proposal(n *record.Network, next record.Roster) (record.Roster, error) {
	next.Since, next.Signatures = n.Roster().Since, nil
	next.Continue(n.Roster())
	if err := n.Follows(next); err != nil {
		return next, err
	}
	// Those who join must be able to catch up from members whom they know, and
	// find enough of those among the voters for the last block.
	old := n.Roster()
	known := int(record.Threshold(len(old.Members)))
	for _, m := range old.Members {
		if stays, _ := next.Member(m.ID); stays.ConsensusKey != m.ConsensusKey {
			known--
		}
	}
	if known < next.HonestAmong() {
		return next, errors.New("it changes too much of the council at once: add or remove members in smaller steps")
	}
	return next, checkMembers(next)
}

// AwaitsApproval reports whether a member's approval of a proposal would count, and has not yet.
func (s *State) AwaitsApproval(id uint16, next record.Roster) bool {
	next, err := Proposal(s.network, next)
	return err == nil && !s.AmendmentIsFinal() && (s.members[id] == nil || s.members[id].Approves != next.Hash())
}

// HasApproved reports whether a member has approved any next roster.
func (s *State) HasApproved(id uint16) bool {
	return s.members[id] != nil && s.members[id].Approves != record.Hash{}
}

// AmendmentIsFinal reports whether there is an amendment that no other can replace.
func (s *State) AmendmentIsFinal() bool {
	return s.amendment != nil && s.progress.Final
}

// approve records an approval. The roster that a threshold approve becomes the amendment.
func (s *State) approve(m *member, next record.Roster) {
	next, err := Proposal(s.network, next)
	if err != nil || s.AmendmentIsFinal() {
		return
	}
	m.Approves = next.Hash()
	approvals := 0
	for _, other := range s.members {
		if other.Approves == m.Approves {
			approvals++
		}
	}
	if isNew := s.amendment == nil || s.amendment.Hash() != m.Approves; isNew && approvals >= int(s.network.Roster().Threshold) {
		s.amendment, s.progress = &next, progress{}
	}
}

func (s *State) ratify(from record.Member, sig record.Signature) {
	if a := s.amendment; s.awaitsRatifying(from.ID) && from.Key.Verify(a.Statement(s.network.ID()), sig) {
		a.Signatures = append(a.Signatures, record.Vote{Member: from.ID, Signature: sig})
	}
}

func voted(votes []record.Vote, id uint16) bool {
	return slices.ContainsFunc(votes, func(v record.Vote) bool { return v.Member == id })
}

// ratified reports whether there is an amendment with all the signatures that it needs.
func (s *State) ratified() bool {
	return s.amendment != nil && len(s.amendment.Signatures) >= int(s.network.Roster().Threshold)
}

// awaitsRatifying reports whether there is an amendment that a member should sign.
// None is signed before the keys have been dealt to its members.
func (s *State) awaitsRatifying(id uint16) bool {
	next := s.amendment
	if next == nil || s.ratified() || voted(next.Signatures, id) {
		return false
	}
	return s.progress.Final
}

// adopt moves on to the next roster. Whatever was still being agreed starts again,
// so that those who have left have no part in it.
func (s *State) adopt(next *record.Roster) error {
	s.amendment, s.progress = nil, progress{}
	if err := s.network.Extend(*next); err != nil {
		return err
	}
	left := func(id uint16) bool {
		_, ok := next.Member(id)
		return !ok
	}
	maps.DeleteFunc(s.members, func(id uint16, _ *member) bool { return left(id) })
	for _, m := range s.members {
		m.Approves = record.Hash{}
	}
	for _, n := range s.nodes {
		n.Doubters = slices.DeleteFunc(n.Doubters, left)
	}
	for _, d := range s.directories {
		// A restore may have voided the roster under which it was issued.
		if d.Issued && d.table != nil {
			_, err := d.Header.Verify(s.network)
			d.Issued = err == nil
		}
		if !d.Issued {
			d.Header.Signatures = nil
		}
	}
	s.countPrefixes()
	return nil
}

// OfferIsTooOld reports whether q, which may be nil, offers a voucher from a client of a
// revision that the network no longer supports. A new home might be of no use to it.
func OfferIsTooOld(n *record.Network, q *message.HomeRequest) bool {
	return q != nil && q.Voucher != nil && q.Revision < n.Params().MinRevision
}
