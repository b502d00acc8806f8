package discover

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
)

// A Question asks the council how an identity's home stands. It can spend nothing.
type Question struct {
	Identity *wallet.Identity
	Known    []wallet.Relay // whose facts can be verified without their registrations
	Have     record.Key     // see message.Question
	Renew    bool           // likewise
	Need     time.Time      // likewise
	Hold     *message.Hold  // likewise
	Tickets  ticket.Set     // for the Identity, if it has any
}

// A Standing is the council's answer to a Question: see message.Standing.
type Standing struct {
	// Agreed says that enough members to include an honest one gave this Prospect and Relay.
	// That is so unless there was an error. The rest of the Summary takes as many.
	Agreed bool
	message.Summary
	Fact fact.Fact // the newest that any member had of Relay
	Shown
}

// followUpWithin is how long after an answer a question is a follow-up.
const followUpWithin = 15 * time.Second

// AskStanding sends a question. Any relays that came back are returned even with an error.
func (c *Client) AskStanding(ctx context.Context, q Question) (Standing, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verify, roster, began := c.verifier(ctx, true), c.network.Roster(), time.Now()
	t := &standingTally{honest: roster.HonestAmong()}
	var heldUntil time.Time
	if q.Hold != nil {
		heldUntil = began.Add(min(q.Hold.For, message.MaxHold))
	}
	question := func() *message.Question {
		m := &message.Question{Time: c.clock.Now(), Have: q.Have, Renew: q.Renew, Need: q.Need}
		if q.Hold != nil { // A later round is held only for what is left.
			m.Hold = new(*q.Hold)
			m.Hold.For = time.Until(heldUntil)
		}
		return m
	}
	query := councilQuery{
		timing:    timing{most: message.MaxDeadline, urgent: true, usual: usualCouncilDelay / 2},
		heldUntil: heldUntil,
		request: func() message.Request {
			m := question()
			m.Sign(c.network.ID(), q.Identity.Seed.Signer())
			return m
		},
		tickets: q.Tickets,
		short:   func() message.Request { return question().Unsigned() },
		take:    t.take,
		missing: func(int, bool) int {
			_, agree := t.largest()
			return max(0, t.honest-agree)
		},
	}
	if at := c.unwatched.Load(); at != nil && time.Since(*at) < followUpWithin {
		// Busy members drop what the gateway no longer awaits, and those that answered first may have told the portal nothing.
		query.atFirst = 2*t.honest - 1
	}
	err := c.askCouncil(ctx, roster, query)
	c.moveDelay.Store(int64(t.moveDelay()))
	s := t.standing()
	s.Shown = verify(q.Identity, s.Records)
	s.Fact = t.newestFact(c.network, s.Relay, append(saved.Remember(s.Relays), q.Known...))
	if c.clock.Now().Sub(s.Fact.Said()) < followUpWithin {
		c.unwatched.Store(nil)
	} else if s.Agreed && s.Relay != (record.Key{}) && (q.Have == s.Relay || q.Have == record.Key{}) {
		c.unwatched.Store(new(time.Now()))
	}
	return s, err
}

// A standingTally collects members' answers to one question.
type standingTally struct {
	honest  int // how many include an honest one
	answers []memberStanding
}

type memberStanding struct {
	member    record.Member
	moveDelay time.Duration
	message.Standing
}

func (t *standingTally) take(m record.Member, reply message.Reply) bool {
	a := memberStanding{member: m, moveDelay: reply.RetryAfter}
	if reply.Decode(&a.Standing) != nil {
		return false
	}
	t.answers = append(slices.DeleteFunc(t.answers, func(o memberStanding) bool { return o.member.ID == m.ID }), a)
	return true
}

// largest returns the Prospect and Relay on which the most answers agree, and how many do.
func (t *standingTally) largest() (said message.Summary, most int) {
	for _, a := range t.answers {
		if n := t.count(func(o memberStanding) bool { return o.Prospect == a.Prospect && o.Relay == a.Relay }); n > most {
			said, most = message.Summary{Prospect: a.Prospect, Relay: a.Relay}, n
		}
	}
	return said, most
}

// standing returns all that needs no verifying.
func (t *standingTally) standing() (s Standing) {
	if said, agree := t.largest(); agree > 0 {
		s.Agreed, s.Summary = agree >= t.honest, said
	}
	for _, a := range t.answers {
		if len(a.Record) > 0 {
			s.Records = append(s.Records, a.Record)
		}
	}
	s.Left = t.enoughSay(func(a memberStanding) bool { return a.Left })
	return s
}

// moveDelay returns how long a move would wait in the council's queue, as far as an honest member must agree.
func (t *standingTally) moveDelay() (delay time.Duration) {
	for _, a := range t.answers {
		if t.enoughSay(func(o memberStanding) bool { return o.moveDelay >= a.moveDelay }) {
			delay = max(delay, a.moveDelay)
		}
	}
	return min(delay, message.MaxHold)
}

// enoughSay reports whether the members that say something include an honest one.
func (t *standingTally) enoughSay(says func(memberStanding) bool) bool {
	return t.count(says) >= t.honest
}

func (t *standingTally) count(says func(memberStanding) bool) (n int) {
	for _, a := range t.answers {
		if says(a) {
			n++
		}
	}
	return n
}

// newestFact returns the newest genuine fact about a relay, if that is among some whose operators are known.
func (t *standingTally) newestFact(n *record.Network, relay record.Key, known []wallet.Relay) (newest fact.Fact) {
	i := slices.IndexFunc(known, func(r wallet.Relay) bool { return r.Key == relay })
	for _, a := range t.answers {
		if i < 0 || a.Fact == nil || !a.Fact.Claim.Said.After(newest.Said()) {
			continue
		}
		if f, err := a.Fact.Verify(n, relay, known[i].Operator); err == nil {
			newest = f
		}
	}
	return newest
}
