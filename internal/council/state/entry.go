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

// An Entry is one item in a block. It has exactly one of the pointers.
type Entry struct {
	MemberReport *MemberReport
	HomeRequest  *message.HomeRequest
	PortalEvents *control.Signed // holds control.Events
	Pledge       *Pledge
	PassRequest  *pass.Request // only of an identity that needs its sign: see seating.State.NeedsSign
}

func (e *Entry) Code(c *wire.Codec) {
	c.Version()
	wire.Option(c, &e.MemberReport)
	wire.Option(c, &e.HomeRequest)
	wire.Option(c, &e.PortalEvents)
	wire.Option(c, &e.Pledge)
	if e.PassRequest != nil || c.Reading() && c.More() { // The others keep the bytes that earlier programs know.
		if c.Reading() {
			e.PassRequest = new(pass.Request)
		}
		e.PassRequest.Code(c)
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
		return batch.One(n.Roster(), CheckOf(n, e.HomeRequest))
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
func VerifyAll(n *record.Network, entries [][]byte) bool {
	var checks []batch.Check
	for _, raw := range entries {
		var e Entry
		if wire.Unmarshal(raw, &e) == nil && e.HomeRequest != nil {
			checks = append(checks, CheckOf(n, e.HomeRequest))
		} else if Verify(n, raw) != nil {
			return false
		}
	}
	return len(checks) == 0 || batch.All(n.Roster(), checks...)
}

// CheckOf returns all that Verify asks of a home request. Whether the voucher has expired depends on the time, so Apply checks that.
func CheckOf(n *record.Network, c *message.HomeRequest) batch.Check {
	return func(verify record.Verifier) error {
		if v := c.Voucher; v != nil && !n.CertifiedWith(verify, v.Epoch, v.Statement(n.ID()), v.Signatures) {
			return record.ErrForged
		}
		return c.VerifyWith(verify, n.ID())
	}
}
