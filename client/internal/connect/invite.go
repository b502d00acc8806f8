package connect

import (
	"cmp"
	"context"
	"errors"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/record"
)

// An InvitationFault is why an invitation bought nothing. The client then solves a puzzle, as if it had none.
type InvitationFault string

const (
	InvitationUsed    InvitationFault = "used"    // somebody else was first
	InvitationInvalid InvitationFault = "invalid" // it has expired, or the council never signed it
)

// Invite takes a voucher of at least some effort out of the wallet, and returns it as an
// invitation. If there is none, the client connects and solves a puzzle first.
func (c *Client) Invite(ctx context.Context, effort int) (record.Invitation, error) {
	if effort = max(effort, 1); effort != ladder.Effort(ladder.Rung(effort)) {
		return record.Invitation{}, errors.New("the effort must be 1, 16, 64 or 256: any other buys no more than the one below it")
	}
	c.inviting.Lock()
	defer c.inviting.Unlock()
	defer c.update(func() { c.invitationEffort = 0 })
	c.update(func() { c.invitationEffort = effort })
	var spare *wallet.Spare
	var hopeless error
	err := c.await(ctx, func() bool {
		switch spare = c.spareToGive(effort); {
		case spare != nil:
			c.dropSpare(*spare)
		case c.status.TooOld:
			hopeless = errTooOld
		case c.wallet.Work.Left(c.clock.Now(), c.cfg.PuzzleCap, true) == 0:
			hopeless = errCapReached
		default:
			c.begin()
			return false
		}
		c.invitationEffort = 0
		return true
	})
	if spare == nil {
		return record.Invitation{}, cmp.Or(err, hopeless)
	}
	// If the voucher stayed on the disk, this client could spend it after a restart, before the friend does.
	if c.save(); c.Status().SaveError != "" {
		c.update(func() { c.wallet.AddSpare(*spare) })
		return record.Invitation{}, errors.New("cannot save the wallet, so no voucher was taken from it: " + c.Status().SaveError)
	}
	return record.Invitation{Link: c.servers.Network().NewestLink(), Seed: spare.Seed, Voucher: spare.Voucher}, nil
}

// spareToGive returns the cheapest voucher that has the effort, or nil. It prefers the
// newest, since an earlier run may have offered the oldest to the council. The lock must be held.
func (c *Client) spareToGive(effort int) (best *wallet.Spare) {
	if c.servers == nil {
		return nil
	}
	spares, efforts := c.validSpares()
	for i, s := range spares {
		if s.Given == nil && s.Seed != c.offered && efforts[i] >= effort && (best == nil || efforts[i] <= c.effortOf(*best)) {
			best = &spares[i]
		}
	}
	return best
}

// acceptInvitation adds an invitation's voucher to the wallet, unless an earlier run has. The key
// that it will be redeemed for is saved first, or a crash could leave it spent for a key that is lost.
func (c *Client) acceptInvitation(i *record.Invitation) {
	c.update(func() {
		spare := wallet.Spare{Seed: record.NewSeed(), Voucher: i.Voucher, Given: &i.Seed}
		switch w := c.wallet; {
		case w.Invited == i.Voucher.Key && (w.Identity != nil || len(w.Spares) > 0):
		case !c.validIn(c.earliestEpoch(), i.Voucher), i.Voucher.Era > c.servers.Network().Roster().Era:
			// Members never refuse a later era, so a client that took a forged one would wait for ever.
			c.status.Invitation = InvitationInvalid
		default:
			w.Invited = i.Voucher.Key
			w.AddSpare(spare)
		}
	})
	c.save()
}

// noteRefusal says why the council has refused a voucher, if that came in an invitation. The lock must be held.
func (c *Client) noteRefusal(s wallet.Spare) {
	if s.Given == nil {
		return
	}
	v, network := s.Voucher, c.servers.Network()
	c.status.Invitation = InvitationInvalid
	if c.validIn(c.servers.Epoch(), v) && network.Certified(v.Epoch, v.Statement(network.ID()), v.Signatures) {
		c.status.Invitation = InvitationUsed
	}
}
