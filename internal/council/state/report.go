package state

import (
	"time"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Bounds on one report. What does not fit waits for the next.
const (
	MaxAdmit     = 128
	MaxSightings = 512
	maxHeaders   = 66
)

// A MemberReport is the only way in which a member adds to the state. Each member sends one
// every few seconds with its clock's reading, and at once when it has anything else to add.
type MemberReport struct {
	Member   uint16
	Sequence uint64 // a report that is not the member's newest is ignored
	Time     time.Time
	Salt     record.Seed // its contribution to the state's secret, at the founding

	Admit    []record.Peer // nodes whose puzzles it has checked, and that it has reached
	Up, Down []record.Key  // nodes that it can now reach, or no longer can
	Used     []Seat        // Unused seats for which it has seen a registration
	Silent   *Portals      // all the portals that it does not hear, if that has changed

	Keys        [keyCount]*sharedkey.Packet
	BeaconParts []BeaconPart
	Headers     []HeaderVote

	Approve *record.Roster    // what its operator wants as the next roster
	Ratify  *record.Signature // on the next roster, once that is approved

	Signature record.Signature
}

func (t *MemberReport) body(c *wire.Codec) {
	c.U16(&t.Member)
	c.U64(&t.Sequence)
	c.Time(&t.Time)
	t.Salt.Code(c)
	wire.List(c, &t.Admit, MaxAdmit)
	wire.List(c, &t.Up, MaxSightings)
	wire.List(c, &t.Down, MaxSightings)
	wire.List(c, &t.Used, MaxSightings)
	wire.Option(c, &t.Silent)
	for i := range t.Keys {
		wire.Option(c, &t.Keys[i])
	}
	wire.List(c, &t.BeaconParts, maxBeaconParts)
	wire.List(c, &t.Headers, maxHeaders)
	wire.Option(c, &t.Approve)
	wire.Option(c, &t.Ratify)
}

func (t *MemberReport) Code(c *wire.Codec) {
	t.body(c)
	t.Signature.Code(c)
}

func (t *MemberReport) statement(era record.Hash) []byte {
	return record.Statement(era, "member report", wire.Func(t.body))
}

// Sign signs t as its member, for one era: see Network.EraID.
func (t *MemberReport) Sign(era record.Hash, signer record.Signer) {
	t.Signature = signer.Sign(t.statement(era))
}

// Idle reports whether t tells nothing but the time.
func (t *MemberReport) Idle() bool {
	listed := len(t.Admit) + len(t.Up) + len(t.Down) + len(t.Used) + len(t.BeaconParts) + len(t.Headers)
	return listed == 0 && t.Silent == nil && t.Keys == [keyCount]*sharedkey.Packet{} && t.Approve == nil && t.Ratify == nil
}

// Duties returns a report with the signatures that the state lacks from a member.
// The caller adds what only it can know, and signs.
func (s *State) Duties(id uint16, seed record.Seed) *MemberReport {
	t := &MemberReport{Member: id, Sequence: 1}
	if m := s.members[id]; m != nil {
		t.Sequence = m.Sequence + 1
	}
	network := s.network.ID()
	if !s.Founded() {
		t.Salt = seed.Derive("salt", network[:])
	}
	for i := range s.keys {
		t.Keys[i] = s.keys[i].Duty(id, seed)
	}
	s.directoryDuties(t, seed)
	if s.awaitsRatifying(id) {
		t.Ratify = new(seed.Signer().Sign(s.amendment.Statement(network)))
	}
	return t
}

// applyMemberReport returns false if it ignores the report, as a replay or a stranger's.
func (s *State) applyMemberReport(t *MemberReport) bool {
	from, ok := s.network.Roster().Member(t.Member)
	m := s.members[t.Member]
	if !ok || m != nil && t.Sequence <= m.Sequence {
		return false
	}
	if m == nil {
		m = &member{Salt: t.Salt}
		s.members[t.Member] = m
	}
	m.Sequence, m.Clock = t.Sequence, t.Time
	if !s.Founded() {
		return true
	}
	for _, peer := range t.Admit {
		s.attest(t.Member, peer)
	}
	for _, key := range t.Up {
		s.setReachable(t.Member, key, true)
	}
	for _, key := range t.Down {
		s.setReachable(t.Member, key, false)
	}
	for i, packet := range t.Keys {
		if packet != nil {
			s.keys[i].Add(s.network.Roster(), t.Member, *packet)
		}
	}
	for _, part := range t.BeaconParts {
		s.addBeaconPart(t.Member, part)
	}
	for _, vote := range t.Headers {
		s.addHeaderVote(from, vote)
	}
	for _, seat := range t.Used {
		s.seating.Used(seat.Home, seat.Relay)
	}
	if t.Silent != nil {
		m.Silent = *t.Silent
	}
	if t.Approve != nil {
		s.approve(m, *t.Approve)
	}
	if t.Ratify != nil {
		s.ratify(from, *t.Ratify)
	}
	return true
}
