package state

import (
	"time"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// Bounds on one report. What does not fit waits for the next.
const (
	MaxAdmit     = 128
	MaxSightings = 512
	MaxWanted    = 2048
	MaxHeaders   = 66
)

// A MemberReport is the only way in which a member adds to the state. Each member sends one
// every few seconds with its clock's reading, and at once when it has anything else to add.
type MemberReport struct {
	Member   uint16
	Sequence uint64 // a report that is not the member's newest is ignored
	Time     time.Time
	Salt     record.Seed // its contribution to the state's secret, at the founding

	Admit    []record.Peer    // nodes whose puzzles it has checked, and that it has reached
	Up, Down []record.Key     // nodes that it can now reach, or no longer can
	Used     []Seat           // Unused seats for which it has seen a registration
	Wanted   []seating.HomeID // homes in which someone is waiting for a successor, or that are on trial and whose people are cut off
	Silent   *Portals         // all the portals that it does not hear, if that has changed

	Keys        [keyCount]*sharedkey.Packet
	BeaconParts []BeaconPart
	Headers     []HeaderVote

	Approve *record.Roster    // what its operator wants as the next roster
	Ratify  *record.Signature // on the next roster, once that is approved

	CutOff *People // only from a member of revision 4: see crowd.go

	Signature record.Signature
}

// hasLater reports whether the report has a field that released programs cannot read.
func (report *MemberReport) hasLater() bool { return report.CutOff != nil }

// later codes those fields.
func (report *MemberReport) later(c *wire.Codec) {
	wire.Option(c, &report.CutOff)
}

func (report *MemberReport) body(c *wire.Codec) {
	c.U16(&report.Member)
	c.U64(&report.Sequence)
	c.Time(&report.Time)
	report.Salt.Code(c)
	wire.List(c, &report.Admit, MaxAdmit)
	wire.List(c, &report.Up, MaxSightings)
	wire.List(c, &report.Down, MaxSightings)
	wire.List(c, &report.Used, MaxSightings)
	wire.ListOf(c, &report.Wanted, MaxWanted, func(id *seating.HomeID) { c.U64((*uint64)(id)) })
	wire.Option(c, &report.Silent)
	for i := range report.Keys {
		wire.Option(c, &report.Keys[i])
	}
	wire.List(c, &report.BeaconParts, maxBeaconParts)
	wire.List(c, &report.Headers, MaxHeaders)
	wire.Option(c, &report.Approve)
	wire.Option(c, &report.Ratify)
}

func (report *MemberReport) Code(c *wire.Codec) {
	report.body(c)
	report.Signature.Code(c)
}

func (report *MemberReport) statement(era record.Hash) []byte {
	return record.Statement(era, "member report", wire.Func(func(c *wire.Codec) {
		report.body(c)
		if report.hasLater() {
			report.later(c)
		}
	}))
}

// Sign signs the report as its member, for one era: see Network.EraID.
func (report *MemberReport) Sign(era record.Hash, signer record.Signer) {
	report.Signature = signer.Sign(report.statement(era))
}

// Idle reports whether the report tells nothing but the time.
func (report *MemberReport) Idle() bool {
	listed := len(report.Admit) + len(report.Up) + len(report.Down) + len(report.Used) + len(report.BeaconParts) + len(report.Headers) + len(report.Wanted)
	return listed == 0 && !report.hasLater() && report.Silent == nil && report.Keys == [keyCount]*sharedkey.Packet{} && report.Approve == nil && report.Ratify == nil
}

// Duties returns a report with the signatures that the state lacks from a member.
// The caller adds what only it can know, and signs.
func (s *State) Duties(id uint16, seed record.Seed) *MemberReport {
	report := &MemberReport{Member: id, Sequence: 1}
	if m := s.members[id]; m != nil {
		report.Sequence = m.Sequence + 1
	}
	network := s.network.ID()
	if !s.Founded() {
		report.Salt = seed.Derive("salt", network[:])
	}
	for i, k := range s.allKeys() {
		if place := &report.Keys[i%keyCount]; *place == nil {
			*place = k.Duty(id, seed)
		}
	}
	s.directoryDuties(report, seed)
	if s.awaitsRatifying(id) {
		report.Ratify = new(seed.Signer().Sign(s.amendment.Statement(network)))
	}
	return report
}

// applyMemberReport returns false if it ignores the report, because it is a replay or is not from a member.
func (s *State) applyMemberReport(report *MemberReport) bool {
	from, ok := s.network.Roster().Member(report.Member)
	m := s.members[report.Member]
	if replay := m != nil && report.Sequence <= m.Sequence; replay || !ok {
		return false
	}
	if m == nil {
		m = &member{Salt: report.Salt}
		s.members[report.Member] = m
	}
	m.Sequence, m.Clock = report.Sequence, report.Time
	if !s.Founded() {
		return true
	}
	for _, peer := range report.Admit {
		s.attest(report.Member, peer)
	}
	for _, key := range report.Up {
		s.setReachable(report.Member, key, true)
	}
	for _, key := range report.Down {
		s.setReachable(report.Member, key, false)
	}
	for i, k := range s.allKeys() {
		if packet := report.Keys[i%keyCount]; packet != nil {
			k.Add(s.network.Roster(), report.Member, *packet)
		}
	}
	for _, part := range report.BeaconParts {
		s.addBeaconPart(report.Member, part)
	}
	for _, vote := range report.Headers {
		s.addHeaderVote(from, vote)
	}
	for _, seat := range report.Used {
		s.seating.Used(seat.Home, seat.Relay)
	}
	for _, home := range report.Wanted {
		s.seating.Doubt(home, report.Member, s.network.Roster().HonestAmong())
	}
	if report.Silent != nil {
		m.Silent = *report.Silent
	}
	if report.CutOff != nil {
		m.CutOff = *report.CutOff
	}
	if report.Approve != nil {
		s.approve(m, *report.Approve)
	}
	if report.Ratify != nil {
		s.ratify(from, *report.Ratify)
	}
	return true
}
