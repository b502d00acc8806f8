package clients

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating/table"
	"example.com/hopscotch/internal/server/rpc"
)

// Ticket has a spare armed, and gives a ticket for it and its identity.
func (d *Desk) Ticket(ctx context.Context, req *message.RawRequest) message.Reply {
	var q ticket.Request
	if err := req.Decode(&q); err != nil {
		return d.Failed(err)
	}
	if err := d.Timely(q.Arming.Time); err != nil {
		return message.Decline(message.WrongEpoch, err.Error())
	}
	if err := d.Verify(&q); err != nil {
		return d.Failed(err)
	}
	spare := q.Arming.Voucher.Key
	defer d.inProgress.Add(spare, -1)
	if d.inProgress.Add(spare, 1) > checkInsEach {
		return d.Busy()
	}
	err := d.Arm(ctx, &q.Arming)
	if errors.Is(err, member.ErrNotArmed) {
		return unarmed()
	} else if err != nil {
		return d.Failed(err)
	}
	if !d.Witnesses.AwaitState(ctx) { // The ticket says that the arming lasts.
		return d.Failed(ErrUnsaved)
	}
	sealed, err := new(d.issuer.Issue(q.Arming.From, spare)).Seal(d.Network.ID(), q.ReplyKey)
	if err != nil {
		return d.Failed(errReplyKey)
	}
	d.counts.tickets.Inc()
	return message.Reply{Body: sealed}
}

// unarmed is no verdict on the voucher, which a whole home request may still spend.
func unarmed() message.Reply { return message.Decline(message.Refused, member.ErrNotArmed.Error()) }

// Lane is part of [rpc.Quick], by which the desk takes the requests that come under tickets.
func (d *Desk) Lane(request []byte) rpc.Lane {
	switch kind := ticket.KindOf(request); {
	case kind == 0:
		return rpc.Slow
	case kind == message.KindShortMove:
		return rpc.Finishing
	case ticket.IsFirstQuestion(request):
		return rpc.Beginning
	}
	return rpc.Continuing
}

// Answer is part of [rpc.Quick].
func (d *Desk) Answer(ctx context.Context, calls []rpc.Call, requests [][]byte) {
	d.Ledger.AwaitReady(ctx)
	type request struct {
		ticket.Opened
		call rpc.Call
	}
	valid, identities, spares := make([]request, 0, len(calls)), make([]table.Key, 0, len(calls)), make([]table.Key, 0, len(calls))
	for i, call := range calls {
		opened, err := d.issuer.Open(requests[i])
		if err != nil {
			call.Refuse()
			continue
		}
		valid, identities = append(valid, request{opened, call}), append(identities, table.Key(opened.Identity[:]))
		if opened.Kind == message.KindShortMove {
			spares = append(spares, table.Key(opened.Spare[:]))
		}
	}
	d.View(func(s *state.State) { s.Seating().Expect(identities, spares) })
	s := d.newSitting()
	for i := range valid {
		r := &valid[i]
		to, err := recipient{call: r.call, replier: r.Replier}, ledger.ErrNotReady
		switch {
		case !s.ready:
		case r.Kind == message.KindQuestion:
			err = s.ticketedQuestion(&r.Opened, to)
		default:
			err = s.shortMove(&r.Opened, to)
		}
		if err != nil {
			s.send(&to, ticket.Prepare(d.Failed(err)))
		}
	}
}

func (s *sitting) ticketedQuestion(opened *ticket.Opened, to recipient) error {
	w := &asker{Gateway: to.call.Owner(), Rank: to.call.Rank(), Request: question{to: to}}
	q := &w.Request.Question
	if err := wire.UnmarshalPrefix(opened.Body, q.Unsigned()); err != nil {
		return err
	}
	q.Identity = opened.Identity
	if s.now.Sub(q.Time).Abs() > state.Window {
		s.send(&to, ticket.Prepare(message.Decline(message.WrongEpoch, member.ErrClock.Error())))
	} else {
		s.hear(w)
	}
	return nil
}

// A recipient is where an answer goes: to a call under a ticket, or to the goroutine of a signed request.
type recipient struct {
	call    rpc.Call
	replier ticket.Replier
	signed  chan<- message.Reply // has room for it
}

// dropIfWithdrawn reports whether quicker members have answered, and if so ends the call.
func (to *recipient) dropIfWithdrawn() bool {
	withdrawn := to.signed == nil && to.call.Withdrawn()
	if withdrawn {
		to.call.Refuse()
	}
	return withdrawn
}

// A sitting gives many answers in a moment, and looks up what they share only once. It must begin after their requests have come.
type sitting struct {
	*Desk
	ready          bool // the member may speak for the council
	now, confirmed time.Time
	roster         uint32
	moveDelay      time.Duration // if all whose questions are held were to move
	homes          map[uint64]*sight
}

func (d *Desk) newSitting() *sitting {
	s := &sitting{Desk: d, homes: map[uint64]*sight{}}
	_, s.ready = d.ID()
	s.now, s.confirmed, s.roster = d.Clock.Now(), d.Clock.Confirmed(), d.Network.Roster().Version
	s.moveDelay = d.Moves.Delay(int(d.held.waiters.Load()))
	return s
}

var replyBuffers = sync.Pool{New: func() any { return new([4 << 10]byte) }}

func (s *sitting) send(to *recipient, a *ticket.Answer) {
	if to.signed != nil {
		to.signed <- a.Reply
		return
	}
	buffer := replyBuffers.Get().(*[4 << 10]byte)
	defer replyBuffers.Put(buffer)
	to.call.Reply(to.replier.Append(buffer[:0], a, s.confirmed, s.roster))
}

// shed turns a request away with a hint, as cheaply as it can.
func (d *Desk) shed(to *recipient) {
	if to.signed != nil {
		to.signed <- d.Busy()
	} else {
		to.call.Shed()
	}
}
