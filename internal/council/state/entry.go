package state

import (
	"crypto/rand"
	"errors"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An Entry is one thing for the council to put in order. It has exactly one of the first three fields.
type Entry struct {
	MemberReport *MemberReport
	HomeRequest  *message.HomeRequest
	Report       *message.Signed // a portal's control.Events
	// KeepOffer lets a complaint bring a successor, but not spend its voucher.
	KeepOffer bool
}

func (e *Entry) Code(c *wire.Codec) {
	c.Version()
	wire.Option(c, &e.MemberReport)
	wire.Option(c, &e.HomeRequest)
	wire.Option(c, &e.Report)
	c.Bool(&e.KeepOffer)
	fields := 0
	for _, set := range []bool{e.MemberReport != nil, e.HomeRequest != nil, e.Report != nil} {
		if set {
			fields++
		}
	}
	if fields != 1 {
		c.Fail("an entry holds exactly one thing")
	}
}

// ErrUnlisted means that the signer of an entry is not in the roster.
var ErrUnlisted = errors.New("the sender is not in the roster")

// Verify checks an entry's signatures against a State's Network.
func Verify(n *record.Network, raw []byte) error {
	var e Entry
	if err := wire.Unmarshal(raw, &e); err != nil {
		return err
	}
	switch {
	case e.MemberReport != nil:
		m, ok := n.Roster().Member(e.MemberReport.Member)
		if !ok {
			return ErrUnlisted
		}
		if !m.Key.Verify(e.MemberReport.statement(n.EraID()), e.MemberReport.Signature) {
			return record.ErrForged
		}
		return nil
	case e.HomeRequest != nil:
		return verifyHomeRequest(n, e.HomeRequest)
	}
	if _, ok := n.Roster().Portal(e.Report.From); !ok {
		return ErrUnlisted
	}
	return e.Report.Verify(n.EraID(), new(control.Events))
}

// verifyHomeRequest checks a home request's seven or so signatures as one batch, in half the time. If
// that fails it checks them one by one, since a voucher may have false votes to spare.
// Whether the voucher has expired depends on the time, so Apply checks that.
func verifyHomeRequest(n *record.Network, c *message.HomeRequest) error {
	check := func(verify record.Verifier) error {
		if v := c.Voucher; v != nil && !n.CertifiedWith(verify, v.Epoch, v.Statement(n.ID()), v.Signatures) {
			return record.ErrForged
		}
		return c.VerifyWith(verify, n.ID())
	}
	batch := ed25519.NewBatchVerifier().ForceNoPublicKeyExpansion()
	err := check(func(k record.Key, statement []byte, sig record.Signature) bool {
		batch.Add(k[:], statement, sig[:])
		return true
	})
	if err != nil || batch.VerifyBatchOnly(rand.Reader) {
		return err
	}
	return check(record.Key.Verify)
}

// Bounds on one report. What does not fit waits for the next.
const (
	MaxAdmit     = 128
	MaxSightings = 512
	maxDrafts    = 66
)

// A MemberReport is one member's reading of its clock, and whatever else it has to say.
type MemberReport struct {
	Member   uint16
	Sequence uint64 // a report that is not the member's newest is ignored
	Time     time.Time
	Salt     record.Seed // its part of the secret

	Admit    []record.Peer // nodes whose puzzles it has checked, and that it has reached
	Up, Down []record.Key  // nodes about which it has changed its mind
	Used     []Seat        // that were Unused, for which it has seen a registration
	Silent   *Portals      // all that it does not hear, if that has changed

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
	wire.List(c, &t.Headers, maxDrafts)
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

// Sequence returns that of a member's last report.
func (s *State) Sequence(id uint16) uint64 {
	if m := s.members[id]; m != nil {
		return m.Sequence
	}
	return 0
}

// Duties returns a report with the signatures that the state lacks from a member.
// The caller adds what only it can know, and signs.
func (s *State) Duties(id uint16, seed record.Seed) *MemberReport {
	t := &MemberReport{Member: id, Sequence: s.Sequence(id) + 1}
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

// applyMemberReport reports whether the report was news.
func (s *State) applyMemberReport(t *MemberReport) bool {
	from, ok := s.network.Roster().Member(t.Member)
	if !ok || t.Sequence <= s.Sequence(t.Member) {
		return false
	}
	m := s.members[t.Member]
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
		s.sight(t.Member, key, true)
	}
	for _, key := range t.Down {
		s.sight(t.Member, key, false)
	}
	for i, packet := range t.Keys {
		if packet != nil {
			s.keys[i].Add(s.network.Roster(), t.Member, *packet)
		}
	}
	for _, share := range t.BeaconParts {
		s.addBeaconPart(t.Member, share)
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
