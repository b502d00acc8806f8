package clients

import (
	"context"
	"net/netip"
	"slices"
	"time"

	ask "example.com/hopscotch/internal/ask/member"
	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/seating/table"
)

// A client whose relay fails asks how its home stands. The member answers from memory, by the rule in
// package ask/member. What it sets in motion is done once for the relay or the home, however many people ask.

const (
	// maxHeld bounds the questions that wait for news. Each takes about 600 bytes.
	maxHeld = 1 << 20
	// reviewEvery is how often held questions are looked at for changes that no relay's news announces, as when a portal falls silent.
	reviewEvery = time.Second
	// perSitting is how many homes are visited before the time is read again.
	perSitting = 64
)

// A question is one whose sender is known to hold its identity.
type question struct {
	message.Question
	to recipient
}

type asker = ask.Waiter[question]

// Question answers a signed question, which waits in a goroutine of its own if it is held.
func (d *Desk) Question(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	answered := make(chan message.Reply, 1)
	w := &asker{Gateway: quota.ByAddress(from.Addr()), Request: question{to: recipient{signed: answered}}}
	q := &w.Request.Question
	if err := req.Decode(q); err != nil {
		return d.Failed(err)
	}
	if err := d.Timely(q.Time); err != nil {
		return message.Decline(message.WrongEpoch, err.Error())
	}
	if _, known := d.homeOf(q.Identity); !known {
		return unknownIdentity()
	}
	if err := d.Verify(q); err != nil {
		return d.Failed(err)
	}
	d.newSitting().hear(w)
	select {
	case reply := <-answered:
		return reply
	case <-ctx.Done():
	}
	d.newSitting().answer(d.held.take([]*asker{w}))
	return <-answered
}

func unknownIdentity() message.Reply {
	return message.Decline(message.Unknown, "no such identity: redeem a voucher")
}

// hear answers a question that has just come, or holds it.
func (s *sitting) hear(w *asker) {
	q := &w.Request.Question
	home, left := s.find(q.Identity)
	if home == nil {
		s.send(&w.Request.to, ticket.Prepare(unknownIdentity()))
		return
	}
	if ask.InDoubt(q, &home.whole) {
		s.portals.Watch(home.portal, home.whole.Relay, q.Need)
	}
	whole := s.wholeFor(q, home, left)
	if !endsWait(q, &whole) {
		s.waits.note(q.Identity, 0)
	}
	if ask.HoldFor(q) == 0 || ask.IsNews(q, &whole) {
		s.tell(w, home, left)
		return
	}
	w.Identity, w.Signed, w.Until = q.Identity, q.Time, time.Now().Add(ask.HoldFor(q))
	refused, _ := s.held.add(home.id, w)
	if refused != nil {
		s.shed(&refused.Request.to)
	}
	select {
	case <-home.news: // It came before the question had its place.
		s.held.tell(home.id)
	default:
	}
}

// A sight is what the member sees of one home.
type sight struct {
	id      uint64
	whole   message.Standing // but for Left, and for Record until it is needed
	portal  record.Key
	carrier seating.Carrier
	toDoubt int // see [seating.State.ToDoubt]
	news    <-chan struct{}

	recorded bool
	answers  [8]*ticket.Answer // by answerKey
}

// answerKey numbers the ways in which the answers to a home's people differ.
func answerKey(ways ...bool) (key int) {
	for i, is := range ways {
		if is {
			key |= 1 << i
		}
	}
	return key
}

// find returns an identity's home, or nil, and whether it has left that.
func (s *sitting) find(identity record.Key) (_ *sight, left bool) {
	var id seating.HomeID
	var known bool
	s.View(func(st *state.State) {
		id, known = st.Seating().HomeOf(identity)
		left = st.Seating().Left(identity)
	})
	if !known {
		return nil, false
	}
	return s.look(uint64(id)), left
}

// look returns a home as it was when the sitting first looked. If it needs a relay, the council is told.
func (s *sitting) look(home uint64) *sight {
	if v := s.homes[home]; v != nil {
		return v
	}
	v, id := &sight{id: home, news: s.relays.News(home)}, seating.HomeID(home)
	var needsRefill bool
	s.View(func(st *state.State) {
		h := moves.OfHome(st.Seating(), id)
		v.whole = message.Standing{Prospect: h.Prospect, Relay: h.Relay}
		v.portal, v.carrier, needsRefill = h.Portal, h.Carrier&^seating.IPv6, st.Seating().NeedsRefill(id)
		v.toDoubt = st.Seating().ToDoubt(id)
	})
	if v.whole.Prospect == message.Seated && v.carrier == reach.Punched && s.portals.STUNIsDown() {
		v.whole.Prospect = message.NoSTUN
	}
	if needsRefill && s.wantedLately.First(id, timing.PassOnEvery) {
		s.wanted.Add(id)
		host.Wake(s.urgent)
	}
	v.whole.Fact = s.relays.Fact(v.portal, v.whole.Relay)
	s.homes[home] = v
	return v
}

// wholeFor returns a home's standing, with the registration if the question may need that.
func (s *sitting) wholeFor(q *message.Question, v *sight, left bool) message.Standing {
	if !v.recorded && v.whole.Relay != (record.Key{}) && (v.whole.Relay != q.Have || q.Renew) {
		v.recorded, v.whole.Record = true, s.relays.Registration(v.id, v.whole.Relay)
	}
	whole := v.whole
	whole.Left = left
	return whole
}

func (s *sitting) tell(w *asker, v *sight, left bool) {
	q := &w.Request.Question
	whole := s.wholeFor(q, v, left)
	standing := ask.Answer(q, &whole)
	key := answerKey(left, standing.Record != nil, standing.Fact != nil)
	if v.answers[key] == nil {
		reply := standing.Reply()
		reply.RetryAfter = s.moveDelay
		v.answers[key] = ticket.Prepare(reply)
	}
	s.counts.prospects[whole.Prospect].Inc()
	if endsWait(q, &whole) {
		s.waits.end(q.Identity)
	}
	if ask.IsCutOff(q, &whole, s.now) && s.cutOffLately.First(q.Identity, 10*time.Minute) {
		s.counts.cutOff[reach.Named(uint8(v.carrier))].Inc()
		if id := seating.HomeID(v.id); v.toDoubt > 0 && s.doubts.add(id, v.toDoubt) {
			s.wanted.Add(id)
			host.Wake(s.urgent)
		}
	}
	s.send(&w.Request.to, v.answers[key])
}

// answer answers questions that have been held.
func (s *sitting) answer(askers []*asker) {
	askers = slices.DeleteFunc(askers, func(w *asker) bool { return w.Request.to.dropIfWithdrawn() })
	identities := make([]table.Key, len(askers))
	for i, w := range askers {
		identities[i] = table.Key(w.Identity[:])
	}
	s.View(func(st *state.State) { st.Seating().Expect(identities, nil) })
	for _, w := range askers {
		switch home, left := s.find(w.Identity); {
		case !s.ready:
			s.send(&w.Request.to, ticket.Prepare(s.Failed(ledger.ErrNotReady)))
		case home == nil:
			s.send(&w.Request.to, ticket.Prepare(unknownIdentity()))
		default:
			s.tell(w, home, left)
		}
	}
}

// keepQuestions answers the held ones as their news comes, or their time ends.
func (d *Desk) keepQuestions(ctx context.Context) {
	d.held.run(ctx, func(homes []uint64, overdue []*asker) {
		d.Ledger.AwaitReady(ctx)
		for some := range slices.Chunk(overdue, perSitting) {
			d.newSitting().answer(some)
		}
		for homes := range slices.Chunk(homes, perSitting) {
			askers := make([][]*asker, len(homes))
			for i, home := range homes {
				askers[i] = d.held.on(home)
			}
			s := d.newSitting()
			for i, home := range homes {
				s.answer(d.held.take(s.haveNews(home, askers[i])))
			}
		}
	})
}

// haveNews returns those of a home's askers for whom there is news.
func (s *sitting) haveNews(home uint64, askers []*asker) []*asker {
	v := s.look(home)
	return slices.DeleteFunc(askers, func(w *asker) bool {
		q := &w.Request.Question
		whole := s.wholeFor(q, v, q.Hold.Known.Left)
		return !ask.IsNews(q, &whole)
	})
}

// reviewQuestions has every home with a held question visited, after blocks that may have changed it.
func (d *Desk) reviewQuestions(ctx context.Context) {
	for block := d.Machine.Blocks().Next(); host.Await(ctx, time.Hour, block, nil); {
		block = d.Machine.Blocks().Next()
		homes := d.held.homes()
		for _, home := range homes {
			d.held.tell(home)
		}
		if len(homes) > 0 {
			host.Sleep(ctx, reviewEvery)
		}
	}
}
