package state

import (
	"crypto/rand"
	"errors"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An Entry is one item in a block. It has exactly one of the pointers.
type Entry struct {
	MemberReport *MemberReport
	HomeRequest  *message.HomeRequest
	PortalEvents *control.Signed // holds control.Events
	Pledge       *Pledge
}

func (e *Entry) Code(c *wire.Codec) {
	c.Version()
	wire.Option(c, &e.MemberReport)
	wire.Option(c, &e.HomeRequest)
	wire.Option(c, &e.PortalEvents)
	wire.Option(c, &e.Pledge)
	fields := 0
	for _, set := range []bool{e.MemberReport != nil, e.HomeRequest != nil, e.PortalEvents != nil, e.Pledge != nil} {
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

// verifyHomeRequest checks a home request's seven or so signatures as one batch, in half the time. If
// that fails it checks them one by one, since a voucher may have invalid signatures besides enough valid ones.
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
