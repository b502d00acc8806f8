package discover

import (
	"context"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// A Complaint says that an identity's relays do not work.
type Complaint struct {
	Tried []record.Key
	Age   time.Duration // since the latest dials that failed should have reached them
	Offer *wallet.Spare // to be spent if the home has nothing more to give; may be nil
	Avoid []uint8       // see message.Claim
}

// A Verdict is the council's answer to a complaint.
type Verdict struct {
	Finding  message.Finding
	Identity *wallet.Identity // the new one, if the finding is Moved
	Records  [][]byte         // unverified; of the new home if the finding is Moved
}

// Check asks the council what has become of an identity's relays, and for a successor
// or a new home. Any registrations that came back are returned even with an error.
//
// Ending ctx withdraws the offer, if that is in time. If it is not, the voucher is
// spent, and gives its home whenever it is next offered or redeemed.
func (r *Runner) Check(ctx context.Context, id *wallet.Identity, c Complaint) (Verdict, error) {
	verdict, split, err := r.check(ctx, id, c)
	if split {
		// Some members answered before the voucher was spent, or one is lying.
		verdict, _, err = r.check(ctx, id, c)
	}
	return verdict, err
}

// check polls the council once. Split says that some members gave a new home, but too few.
func (r *Runner) check(ctx context.Context, id *wallet.Identity, c Complaint) (verdict Verdict, split bool, err error) {
	roster := r.network.Roster()
	// Without an offer, the claim is the identity's own check-in.
	tally, want := r.newHomeTally(id.Seed), roster.HonestAmong()
	var voucher *record.Voucher
	var from *record.Signer
	if c.Offer != nil {
		// With one it is the voucher's claim, which the old identity signs too.
		voucher, from = &c.Offer.Voucher, &tally.signer
		tally, want = r.newHomeTally(c.Offer.Seed), int(roster.Threshold)
	}

	var found findingCounts
	began := time.Now()
	err = r.poll(ctx, roster, poll{
		timing: timing{usual: councilUsual, most: councilMost, urgent: true},
		want:   want,
		home:   tally,
		request: func() message.Request {
			claim := &message.Claim{Epoch: r.Epoch(), ReplyKey: tally.box.Key(), Voucher: voucher, Avoid: c.Avoid}
			claim.Complaint = &message.Complaint{Time: r.clock.Now().Add(-c.Age - time.Since(began)), Tried: c.Tried}
			claim.Sign(r.network.ID(), tally.signer, from)
			return claim
		},
		take: func(m record.Member, reply message.Reply) error {
			var v message.Decision
			if err := reply.Decode(&v); err != nil {
				return err
			}
			if v.Finding == message.HasHome {
				if c.Offer == nil {
					return record.ErrForged
				}
				if err := tally.add(m, &v); err != nil {
					return err
				}
			}
			found[v.Finding]++
			if v.Finding == message.Refilled {
				verdict.Records = append(verdict.Records, v.Records...)
			}
			return nil
		},
		done: func(bool) bool {
			_, agreed := finding(found, roster.HonestAmong())
			return tally.certified != nil || agreed
		},
	})
	if tally.certified != nil {
		return Verdict{message.HasHome, tally.certified, tally.records}, false, nil
	}
	verdict.Finding, _ = finding(found, roster.HonestAmong())
	split = found[message.HasHome] > 0 && ctx.Err() == nil
	return verdict, split, err
}

// findingCounts holds, for each finding, how many members have given it.
type findingCounts [message.Findings]int

// finding returns the one to act on, and whether enough members agree on it to
// include an honest one. No one member can make a client give up its relay,
// or keep it from doing so.
func finding(found findingCounts, honest int) (_ message.Finding, agreed bool) {
	alive, vacant, unheard := found[message.Alive]+found[message.Blocked], found[message.Vacant], found[message.Unheard]+found[message.Stalled]
	switch {
	case found[message.Refilled] >= honest:
		return message.Refilled, true
	case found[message.Stalled] >= honest:
		return message.Stalled, true
	case alive+vacant < honest:
		return message.Unheard, alive+vacant+unheard >= honest
	case vacant > alive:
		return message.Vacant, true
	}
	return message.Alive, true
}
