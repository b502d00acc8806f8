package connect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/record"
)

// An InvitationFault is why an invitation bought nothing. The client then solves a puzzle, as if it had none.
type InvitationFault string

const (
	InvitationUsed    InvitationFault = "used"    // somebody else was first
	InvitationInvalid InvitationFault = "invalid" // it has expired, or the council never signed it
)

var errEraUnconfirmed = errors.New("the council does not answer, so the invitation might be void: try again later")

// keepGiven is how long the last invitation can be shown again. Whoever takes the device meanwhile has it too.
const keepGiven = 24 * time.Hour

// Invite takes a voucher of some effort out of the wallet, and returns it as an
// invitation. If this run has earned none, the client connects and solves a puzzle first.
// If it returns an error, the voucher is still the client's.
func (c *Client) Invite(ctx context.Context, effort int) (record.Invitation, error) {
	if effort = max(effort, 1); effort != ladder.Effort(ladder.Rung(effort)) {
		return record.Invitation{}, errors.New("the effort must be 1, 16, 64 or 256: any other buys no more than the one below it")
	}
	ctx, leave, err := c.enter(ctx)
	if err != nil {
		return record.Invitation{}, err
	}
	defer leave()
	spare, err := c.give(ctx, effort)
	if err != nil && c.ctx.Err() != nil {
		return record.Invitation{}, ErrClosed
	} else if err != nil {
		return record.Invitation{}, err
	}
	return c.invitation(spare), nil
}

// LastInvitation returns what Invite last returned, for a day, or nil. A crash may have kept it from the user.
func (c *Client) LastInvitation() *record.Invitation {
	w := c.snapshot()
	if w.Gave == nil || c.clock.Span().Past(w.GaveUntil) {
		return nil
	}
	return new(c.invitation(*w.Gave))
}

func (c *Client) invitation(s wallet.Spare) record.Invitation {
	network := c.servers.Network()
	return record.Invitation{Link: network.NewestLink().Dated(network.Params().Start(s.Voucher.Epoch)), Seed: s.Seed, Voucher: s.Voucher}
}

// give serves one call of Invite at a time. When it returns a voucher, that is no longer a spare on the disk.
func (c *Client) give(ctx context.Context, effort int) (wallet.Spare, error) {
	select {
	case c.inviting <- struct{}{}:
		defer func() { <-c.inviting }()
	case <-ctx.Done():
		return wallet.Spare{}, ctx.Err()
	}
	if !c.confirmEra(ctx, effort) {
		return wallet.Spare{}, cmp.Or(ctx.Err(), errEraUnconfirmed)
	}
	before := c.snapshot()
	spare, err := c.takeSpare(ctx, effort)
	if err != nil {
		return spare, err
	}
	// If the voucher stayed on the disk, this client could spend it after a restart, before the friend does.
	if err = c.saveOrFail(); err != nil {
		err = fmt.Errorf("cannot save the wallet, so no voucher was taken from it: %w", err)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		c.update(func() {
			c.wallet.AddSpare(spare)
			c.wallet.Gave, c.wallet.GaveUntil, c.unspent[spare.Seed] = before.Gave, before.GaveUntil, true
		})
		c.save()
	}
	return spare, err
}

// confirmEra asks the council whether a restore has voided the spare that would be given. It reports false if nobody answers.
func (c *Client) confirmEra(ctx context.Context, effort int) bool {
	var hasSpare bool
	if c.update(func() { hasSpare = c.spareToGive(effort) != nil }); !hasSpare {
		return true // A new puzzle begins with the newest roster.
	}
	if c.Status().Dormant { // The gateways are reached through the tunnel where possible.
		waking, cancel := context.WithTimeout(ctx, line.Patience(c.servers.Line().RTT()))
		defer cancel()
		c.Connect(waking)
	}
	return c.servers.ConfirmRoster(ctx)
}

// takeSpare waits for a voucher that is certainly unspent, and moves it to the wallet's Gave.
func (c *Client) takeSpare(ctx context.Context, effort int) (taken wallet.Spare, _ error) {
	defer c.update(func() { c.invitationEffort = 0 })
	c.update(func() { c.invitationEffort = effort })
	var hopeless error
	err := c.await(ctx, func() bool {
		switch spare := c.spareToGive(effort); {
		case ctx.Err() != nil:
			hopeless = ctx.Err()
		case spare != nil:
			c.dropSpare(*spare)
			c.wallet.Gave, c.wallet.GaveUntil = spare, c.clock.Now().Add(keepGiven)
			c.invitationEffort, taken = 0, *spare
		case c.status.TooOld:
			hopeless = errTooOld
		case c.wallet.Work.Left(c.clock.Now(), c.cfg.PuzzleCap, true) == 0:
			hopeless = errCapReached
		default:
			c.begin()
			return false
		}
		return true
	})
	return taken, cmp.Or(err, hopeless)
}

// resumes reports whether to go on solving a saved puzzle. A friend cannot be given one that an earlier run began.
func (c *Client) resumes(p *wallet.Puzzle) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return p.Seed == c.drawn || c.invitationEffort == 0 || c.userIsWaiting()
}

// spareToGive returns a voucher of that effort's rung which is certainly unspent, and has a quarter of its life left for the friend, or nil.
// It prefers the newest, which will last the longest, and passes over the one that a move may be about to need. The lock must be held.
//
// Only this run's are certain. The wallet may be a copy, or older than an offer that could not be saved,
// and the council does not know of an invitation or an offer that has yet to reach it.
func (c *Client) spareToGive(effort int) (best *wallet.Spare) {
	if c.servers == nil {
		return nil
	}
	var needed record.Seed
	if own := c.spare(); own != nil && !c.view.Sound && !c.view.Dormant && !c.wallet.Private {
		needed = own.Seed
	}
	spares, efforts := c.validSpares()
	used := c.earliestEpoch() + c.servers.Network().Params().VoucherLife/4
	for i, s := range spares {
		free := c.unspent[s.Seed] && s.Seed != needed
		if free && c.validIn(used, s.Voucher) && ladder.Effort(ladder.Rung(efforts[i])) == effort && efforts[i] >= effort {
			best = &spares[i]
		}
	}
	return best
}

// acceptInvitation adds an invitation's voucher to the wallet, unless an earlier run has. It is not used until
// the key that it will be redeemed for is saved, or a crash could leave it spent for a key that is lost.
// It reports false if it must be called again, for want of a disk or of the council.
func (c *Client) acceptInvitation(i *record.Invitation) (settled bool) {
	// Members never refuse a later era, so a client that took a forged one would wait for ever.
	// But the era may also come from a restore that this client has not heard of.
	laterEra := func() bool { return i.Voucher.Era > c.servers.Network().Roster().Era }
	if laterEra() && !c.servers.ConfirmRoster(c.ctx) && laterEra() {
		return false
	}
	c.update(func() {
		switch w := c.wallet; {
		case w.Took(i.Voucher.Key) && (w.Identity != nil || len(w.Spares) > 0):
		case !i.Voucher.In(c.servers.Network().Roster()):
			c.status.Invitation = InvitationInvalid
		default:
			c.unsaved = &wallet.Spare{Seed: record.NewSeed(), Voucher: i.Voucher, Given: &i.Seed}
			w.NoteInvitation(i.Voucher.Key)
			c.addSpare(*c.unsaved)
		}
	})
	err := c.saveOrFail()
	c.update(func() {
		if err == nil {
			c.unsaved = nil
		}
		settled = c.unsaved == nil
	})
	return settled
}

// keepAccepting calls acceptInvitation until that is settled. Meanwhile the client goes on as if it had no invitation.
func (c *Client) keepAccepting() {
	var backoff machine.Backoff
	for host.Sleep(c.presentNetwork(), backoff.After(time.Second, rand.Int64N)) || c.ctx.Err() == nil {
		if c.acceptInvitation(c.cfg.Invitation) {
			c.update(func() {
				if c.spare() != nil {
					c.step(machine.GotVoucher{})
				}
			})
			return
		}
	}
}

// keepClaiming makes each invitation that is kept as a spare the client's own, so that nobody else who has seen it can use it.
func (c *Client) keepClaiming() {
	var backoff machine.Backoff
	var spare wallet.Spare
	found := func() bool {
		unclaimed := func(s wallet.Spare) bool { return s.Given != nil && !s.Claimed }
		if !c.view.Sound || !slices.ContainsFunc(c.wallet.Spares, unclaimed) {
			return false
		}
		spares, _ := c.sparesValidIn(0) // The council judges their age.
		i := slices.IndexFunc(spares, unclaimed)
		if i >= 0 {
			spare = spares[i]
		}
		return i >= 0
	}
	for c.await(c.ctx, found) == nil {
		f := failure(c.servers.Claim(c.ctx, spare))
		if f != nil && !f.Refused {
			host.Sleep(c.ctx, 10*backoff.After(f.RetryAfter, rand.Int64N))
			continue
		}
		c.update(func() {
			spares := slices.Clone(c.wallet.Spares)
			if i := slices.IndexFunc(spares, func(s wallet.Spare) bool { return s.Seed == spare.Seed }); i >= 0 {
				spares[i].Claimed, c.wallet.Spares = true, spares
			}
			if f != nil {
				c.refused(spare)
			}
		})
		c.save()
	}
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
