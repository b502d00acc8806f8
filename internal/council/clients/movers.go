package clients

import (
	"context"
	"sync"
	"time"

	ask "example.com/hopscotch/internal/ask/member"
	"example.com/hopscotch/internal/council/bundler"
	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/limit/share"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// A short move waits twice: at the ledger's door until a block has it, and then with its new
// housemates, until the witnesses have saved that block and the home's relay has registered.

// maxMoved bounds those who wait the second time.
const maxMoved = 1 << 19

// A move is one whose sender is known to hold its identity and its spare.
type move struct {
	spare record.Key
	to    recipient
	came  time.Time
}

type mover = ask.Waiter[move]

// A door shares the bundler's room among gateways.
type door struct {
	mu     sync.Mutex
	places share.Table
}

func (d *door) enter(w *mover) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.places.Take(w.Gateway, w.Rank)
}

func (d *door) leave(w *mover) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.places.Give(w.Gateway, 1)
}

func (s *sitting) shortMove(opened *ticket.Opened, to recipient) error {
	m := new(message.ShortMove)
	if err := wire.UnmarshalPrefix(opened.Body, m); err != nil {
		return err
	}
	if m.From != opened.Identity || !m.Spends(opened.Spare) {
		return record.ErrForged
	}
	w := &mover{Identity: m.From, Signed: m.Time, Gateway: to.call.Owner(), Rank: to.call.Rank(), Request: move{opened.Spare, to, time.Now()}}
	d := s.Desk
	// Whoever has moved already needs no place at the door, and to shed them would waste the ledger's work.
	if made := d.Moves.Made(opened.Spare); made.Verdict == bundler.Moved || !d.door.enter(w) {
		if !s.welcomeAgain(w, made) {
			s.decided(w, made)
		}
		return nil
	}
	d.Moves.Submit(m, opened.Spare, func(r bundler.Result) {
		d.door.leave(w)
		d.decided(w, r)
	})
	return nil
}

func (d *Desk) decided(w *mover, r bundler.Result) {
	var reply message.Reply
	switch r.Verdict {
	case bundler.Moved:
		d.waits.end(w.Identity)
		w.Until = time.Now().Add(member.AnswerTimeout)
		refused, alone := d.moved.add(uint64(r.Home), w)
		if refused != nil {
			d.shed(&refused.Request.to)
		}
		if alone {
			d.moved.tell(uint64(r.Home))
		}
		return
	case bundler.Busy:
		d.shed(&w.Request.to)
		return
	case bundler.Stay:
		d.counts.stays.Inc()
		reply = (&message.Decision{Result: message.Stay}).Reply()
	case bundler.Expired:
		reply = staleMove()
	case bundler.Unarmed:
		reply = unarmed()
	case bundler.NoHome:
		d.waits.note(w.Identity, r.Retry)
		reply = message.NoHomeYet(r.Retry)
	case bundler.Forged:
		reply = d.Failed(record.ErrForged)
	default:
		reply = d.Failed(context.DeadlineExceeded)
		reply.RetryAfter = max(reply.RetryAfter, r.Retry)
		d.waits.note(w.Identity, r.Retry)
	}
	d.newSitting().send(&w.Request.to, ticket.Prepare(reply))
}

// Count counts the short moves of a block.
func (d *Desk) Count(outcomes []state.MoveOutcome) {
	for _, o := range outcomes {
		if o.Home != 0 {
			d.counts.redemptions.Inc()
			d.counts.shortMoves.Inc()
			d.counts.moves[o.Reason].Inc()
		}
	}
}

// keepMovers gives homes to those who have moved. It uses a goroutine for each home, since that signs, and waits.
func (d *Desk) keepMovers(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	d.moved.run(ctx, func(homes []uint64, overdue []*mover) {
		s, unsaved := d.newSitting(), ticket.Prepare(d.Failed(ErrUnsaved))
		for _, w := range overdue {
			s.send(&w.Request.to, unsaved)
		}
		for _, home := range homes {
			wg.Go(func() {
				for movers := d.moved.on(home); len(movers) > 0 && ctx.Err() == nil; movers = d.moved.on(home) {
					d.welcome(ctx, home, movers)
				}
			})
		}
	})
}

// welcome gives one answer to all who have moved into a home.
func (d *Desk) welcome(ctx context.Context, id uint64, movers []*mover) {
	ctx, cancel := context.WithTimeout(ctx, member.AnswerTimeout)
	defer cancel()
	began, news := time.Now(), d.relays.News(id)
	var home record.Home
	var spares []record.Key
	var housed, strays []*mover
	d.View(func(s *state.State) {
		home = s.Home(id)
		for _, w := range movers {
			if own, _ := s.Seating().HomeOf(w.Request.spare); own == seating.HomeID(id) {
				housed, spares = append(housed, w), append(spares, w.Request.spare)
			} else { // Another state has been loaded since, or its ticket is for the negative of the key that was armed.
				strays = append(strays, w)
			}
		}
	})
	if len(strays) > 0 {
		d.answerMovers(strays, ticket.Prepare(d.Failed(ledger.ErrNotReady)))
	}
	if len(housed) == 0 {
		return
	}
	decision, err := d.giveHome(ctx, (*state.State).Key, home, spares...)
	if err != nil {
		d.answerMovers(housed, ticket.Prepare(d.Failed(err)))
		return
	}
	decision.Records = d.relays.AwaitRegistration(ctx, id)
	if d.givesReceipts() {
		for _, w := range housed {
			d.answerMovers([]*mover{w}, ticket.Prepare(d.withReceipt(*decision, w.Request.spare)))
		}
		return
	}
	answer := ticket.Prepare(decision.Reply())
	if len(decision.Records) > 0 {
		d.welcomes[id%uint64(len(d.welcomes))].Store(&welcome{id, answer, began, news})
	}
	d.answerMovers(housed, answer)
}

// A welcome is the answer that a home's movers were last given. Those who were put off come back one by one, and can be given it too.
type welcome struct {
	home   uint64
	answer *ticket.Answer
	began  time.Time       // before anything in it was looked up
	news   <-chan struct{} // of the home, since then
}

// welcomeLife bounds how long a welcome can outlast a change that is no news of its home, such as a new epoch.
const welcomeLife = time.Second

// welcomeAgain reports whether it could give the last welcome to someone whose move has been made.
func (s *sitting) welcomeAgain(w *mover, made bundler.Result) bool {
	last := s.welcomes[uint64(made.Home)%uint64(len(s.welcomes))].Load()
	if made.Verdict != bundler.Moved || last == nil || last.home != uint64(made.Home) || time.Since(last.began) >= welcomeLife {
		return false
	}
	select {
	case <-last.news:
		return false
	default:
	}
	if !s.Witnesses.Saved(s.heightOf(w.Request.spare)) {
		return false
	}
	s.waits.end(w.Identity)
	s.counts.homeLatency.ObserveSince(w.Request.came)
	s.send(&w.Request.to, last.answer)
	return true
}

func (d *Desk) answerMovers(movers []*mover, answer *ticket.Answer) {
	s := d.newSitting()
	for _, w := range d.moved.take(movers) {
		d.counts.homeLatency.ObserveSince(w.Request.came)
		s.send(&w.Request.to, answer)
	}
}
