package clients

import (
	"context"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
)

func (d *Desk) givesReceipts() bool { return len(d.Roster().Members) == 1 }

// withReceipt returns a decision that has an identity's receipt, if it may have one. That is
// only once the relay has registered: one that was replaced before then is still a secret.
func (d *Desk) withReceipt(decision message.Decision, identity record.Key) message.Reply {
	var r *message.HomeReceipt
	var registered bool
	if d.givesReceipts() {
		d.View(func(s *state.State) {
			r = s.ReceiptFor(identity)
			registered = r != nil && !s.Unused(state.Seat{Home: seating.HomeID(r.Home), Relay: r.Relay})
		})
	}
	if registered || r != nil && d.relays.Registration(r.Home, r.Relay) != nil { // The state hears of it a moment later.
		r.Signature = d.Signer.Sign(r.Statement(d.Network.ID()))
		decision.Receipt = r
	}
	return decision.Reply()
}

// Readmit takes in an identity that the council has lost. It tells nothing: the home comes with a check-in, which only the identity can sign.
func (d *Desk) Readmit(ctx context.Context, req *message.RawRequest) message.Reply {
	q := new(message.Readmission)
	if err := req.Decode(q); err != nil {
		return d.Failed(err)
	}
	if q.Verify(d.Agreed()) != nil {
		return unknownIdentity()
	}
	var may, early bool
	d.View(func(s *state.State) { may, early = s.MayReadmit(&q.Receipt), s.AwaitsRelay(&q.Receipt) })
	if early && time.Since(*d.loadedAt.Load()) < timing.SilenceBound {
		return message.Later(timing.Settle, "the council has just been restored, and has not heard of that relay yet")
	}
	if may {
		if _, err := d.Decide(ctx, &state.Entry{Readmission: q}); err != nil {
			return d.Failed(err)
		}
	}
	home, known := d.homeOf(q.Receipt.Identity)
	if !known {
		return unknownIdentity()
	}
	d.relays.AwaitRegistration(ctx, home.ID)
	return message.Answer(nil)
}
