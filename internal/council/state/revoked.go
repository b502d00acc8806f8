package state

import (
	"slices"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// Members keep private links' revocations in files, which a backup has. The state has the latest too, so that a restore
// finds those that came after its backup in the blocks. The oldest make way, so nobody can use the room up for good.
const (
	maxRecentlyRevoked = 1 << 15 // for each operator
	maxUnconfirmed     = 1 << 10 // for each member
)

// A RevokedReport is a member's word that it has taken some revocations from an operator's portal.
type RevokedReport struct {
	Member    uint16
	Operator  record.Key
	Revoked   []record.Hash
	Signature record.Signature
}

func (r *RevokedReport) body(c *wire.Codec) {
	c.U16(&r.Member)
	r.Operator.Code(c)
	wire.List(c, &r.Revoked, message.MaxRevoked)
}

func (r *RevokedReport) Code(c *wire.Codec) {
	r.body(c)
	r.Signature.Code(c)
}

func (r *RevokedReport) statement(era record.Hash) []byte {
	return record.Statement(era, "revoked report", wire.Func(r.body))
}

// Sign completes it.
func (r *RevokedReport) Sign(era record.Hash, signer record.Signer) {
	r.Signature = signer.Sign(r.statement(era))
}

func (r *RevokedReport) verify(n *record.Network) error {
	m, ok := n.Roster().Member(r.Member)
	if !ok {
		return ErrUnlisted
	}
	if !m.Key.Verify(r.statement(n.EraID()), r.Signature) {
		return record.ErrForged
	}
	return nil
}

// latest has at most so many hashes, the oldest first.
type latest []record.Hash

func (l *latest) Code(c *wire.Codec) { wire.List(c, (*[]record.Hash)(l), maxRecentlyRevoked) }

func (l *latest) add(h record.Hash, most int) {
	*l = append((*l)[max(len(*l)+1-most, 0):], h)
}

// revokedAt is what members' unconfirmed lists have for a revocation.
func revokedAt(operator record.Key, revocation record.Hash) record.Hash {
	return record.Sum("revoked at", operator[:], revocation[:])
}

// RecentlyRevoked returns a copy of an operator's latest revocations. Enough members have reported each to include an honest one.
func (s *State) RecentlyRevoked(operator record.Key) []record.Hash {
	return slices.Clone(s.recentlyRevoked(operator))
}

func (s *State) recentlyRevoked(operator record.Key) []record.Hash {
	if recent := s.revoked[operator]; recent != nil {
		return *recent
	}
	return nil
}

// Unreported returns those of some revocations that a member has yet to report.
func (s *State) Unreported(id uint16, operator record.Key, some []record.Hash) []record.Hash {
	if !s.Follows(seating.Revision5Rules) {
		return nil
	}
	m := s.members[id]
	return slices.DeleteFunc(slices.Clone(some), func(h record.Hash) bool {
		return slices.Contains(s.recentlyRevoked(operator), h) || m != nil && slices.Contains(m.Unconfirmed, revokedAt(operator, h))
	})
}

// NeverReported is Unreported for all that a member has, and returns as many as it may have unconfirmed.
// Once the oldest have begun to make way it returns none, or those would push out the newest.
func (s *State) NeverReported(id uint16, operator record.Key, all []record.Hash) []record.Hash {
	recent := map[record.Hash]bool{}
	for _, h := range s.recentlyRevoked(operator) {
		recent[h] = true
	}
	all = slices.DeleteFunc(slices.Clone(all), func(h record.Hash) bool { return recent[h] })
	return s.Unreported(id, operator, all[:min(len(all), maxUnconfirmed, maxRecentlyRevoked-len(recent))])
}

func (s *State) applyRevoked(r *RevokedReport) Outcome {
	reporter := s.members[r.Member]
	if reporter == nil || !s.Follows(seating.Revision5Rules) {
		return Outcome{Refused: true}
	}
	for _, revocation := range r.Revoked {
		if len(s.Unreported(r.Member, r.Operator, []record.Hash{revocation})) == 0 {
			continue
		}
		said, reports := revokedAt(r.Operator, revocation), 0
		reporter.Unconfirmed.add(said, maxUnconfirmed)
		for _, m := range s.members {
			if slices.Contains(m.Unconfirmed, said) {
				reports++
			}
		}
		if reports < s.network.Roster().HonestAmong() {
			continue
		}
		for _, m := range s.members {
			m.Unconfirmed = slices.DeleteFunc(m.Unconfirmed, func(h record.Hash) bool { return h == said })
		}
		if s.revoked[r.Operator] == nil {
			s.revoked[r.Operator] = new(latest)
		}
		s.revoked[r.Operator].add(revocation, maxRecentlyRevoked)
	}
	return Outcome{}
}
