package state

import (
	"errors"

	"example.com/hopscotch/internal/council/batch"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An Entry is one item in a block. It has exactly one of the fields.
type Entry struct {
	MemberReport *MemberReport
	HomeRequest  *message.HomeRequest
	PortalEvents *control.Signed // holds control.Events
	Pledge       *Pledge
	PassRequest  *pass.Request // only of an identity that needs its sign: see seating.State.NeedsSign
	Arming       *message.Arming
	Bundle       []message.ShortMove
	Revoked      *RevokedReport
	Readmission  *message.Readmission
	Fronts       *record.Fronts
}

// MaxBundle is the most moves in one entry.
const MaxBundle = 256

// The byte after the version says what an entry holds. Released programs read only the first two.
const (
	holdsOther uint8 = iota
	holdsReport
	holdsArming
	holdsBundle
	holdsLaterReport
	holdsRevoked
	holdsReadmission
	holdsFronts
)

func (e *Entry) holds() uint8 {
	switch {
	case e.MemberReport != nil && e.MemberReport.hasLater():
		return holdsLaterReport
	case e.MemberReport != nil:
		return holdsReport
	case e.Arming != nil:
		return holdsArming
	case e.Bundle != nil:
		return holdsBundle
	case e.Revoked != nil:
		return holdsRevoked
	case e.Readmission != nil:
		return holdsReadmission
	case e.Fronts != nil:
		return holdsFronts
	}
	return holdsOther
}

// isNew reports whether released programs cannot read the entry.
func (e *Entry) isNew() bool { return e.holds() > holdsReport }

func (e *Entry) Code(c *wire.Codec) {
	c.Version()
	holds := e.holds()
	wire.Enum(c, &holds, holdsFronts)
	switch holds {
	case holdsReport:
		codeField(c, &e.MemberReport)
	case holdsLaterReport:
		codeField(c, &e.MemberReport)
		e.MemberReport.later(c)
		if !e.MemberReport.hasLater() {
			c.Fail("a report has none of the later fields")
		}
		return
	case holdsArming:
		codeField(c, &e.Arming)
		return
	case holdsRevoked:
		codeField(c, &e.Revoked)
		return
	case holdsReadmission:
		codeField(c, &e.Readmission)
		return
	case holdsFronts:
		codeField(c, &e.Fronts)
		return
	case holdsBundle:
		wire.List(c, &e.Bundle, MaxBundle)
		if len(e.Bundle) == 0 {
			c.Fail("a bundle is empty")
		}
		return
	}
	wire.Option(c, &e.HomeRequest)
	wire.Option(c, &e.PortalEvents)
	wire.Option(c, &e.Pledge)
	if e.PassRequest != nil || c.Reading() && c.More() { // The others keep the bytes that earlier programs know.
		codeField(c, &e.PassRequest)
	}
	fields := 0
	for _, set := range []bool{e.MemberReport != nil, e.HomeRequest != nil, e.PortalEvents != nil, e.Pledge != nil, e.PassRequest != nil} {
		if set {
			fields++
		}
	}
	if fields != 1 {
		c.Fail("an entry holds exactly one thing")
	}
}

// codeField codes a field that is known to be there.
func codeField[T any, P interface {
	*T
	wire.Coder
}](c *wire.Codec, field **T) {
	if c.Reading() {
		*field = new(T)
	}
	P(*field).Code(c)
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
	case e.FromClients():
		for _, check := range e.Checks(n) {
			if err := batch.One(n.Roster(), check); err != nil {
				return err
			}
		}
		return nil
	case e.Revoked != nil:
		return e.Revoked.verify(n)
	case e.Readmission != nil:
		return e.Readmission.Verify(n)
	case e.Fronts != nil:
		return verifyFronts(n, e.Fronts)
	case e.PassRequest != nil:
		return e.PassRequest.Verify(n.ID())
	case e.Pledge != nil: // whether its signer is in the amendment depends on the state, so Apply checks that
		if !e.Pledge.From.Verify(e.Pledge.statement(n.EraID()), e.Pledge.Signature) {
			return record.ErrForged
		}
		return nil
	}
	if _, ok := n.Roster().Portal(e.PortalEvents.From); !ok {
		return ErrUnlisted
	}
	return e.PortalEvents.Verify(n.EraID(), new(control.Events))
}

// VerifyAll reports whether some entries all pass Verify, and is quicker. If it is false, they may still do so.
// Unchecked is given each bundle, and may leave out the moves that the caller knows to be their owners'.
func VerifyAll(n *record.Network, entries [][]byte, unchecked func([]message.ShortMove) []message.ShortMove) bool {
	var checks []batch.Check
	for _, raw := range entries {
		var e Entry
		if wire.Unmarshal(raw, &e) == nil && e.FromClients() {
			e.Bundle = unchecked(e.Bundle)
			checks = append(checks, e.Checks(n)...)
		} else if Verify(n, raw) != nil {
			return false
		}
	}
	return len(checks) == 0 || batch.All(n.Roster(), checks...)
}

// FromClients reports whether the entry is one that comes in crowds, and so is verified in batches.
func (e *Entry) FromClients() bool { return e.HomeRequest != nil || e.Arming != nil || e.Bundle != nil }

// Checks returns all that Verify asks of an entry that is FromClients. Whether a voucher has expired depends on the time, so Apply checks that.
func (e *Entry) Checks(n *record.Network) (checks []batch.Check) {
	switch {
	case e.HomeRequest != nil:
		return []batch.Check{checkWithVoucher(n, e.HomeRequest.Voucher, e.HomeRequest.VerifyWith)}
	case e.Arming != nil:
		return []batch.Check{checkWithVoucher(n, &e.Arming.Voucher, e.Arming.VerifyWith)}
	}
	for i := range e.Bundle {
		checks = append(checks, CheckOfMove(n, &e.Bundle[i]))
	}
	return checks
}

// CheckOfMove returns all that Verify asks of one move in a bundle.
func CheckOfMove(n *record.Network, m *message.ShortMove) batch.Check {
	return func(verify record.Verifier) error { return m.VerifyWith(verify, n.ID()) }
}

// checkWithVoucher checks a request's own signatures, and the votes for its voucher unless that is nil.
func checkWithVoucher(n *record.Network, v *record.Voucher, own func(record.Verifier, record.Hash) error) batch.Check {
	return func(verify record.Verifier) error {
		if v != nil && !n.CertifiedWith(verify, v.Epoch, v.Statement(n.ID()), v.Signatures) {
			return record.ErrForged
		}
		return own(verify, n.ID())
	}
}
