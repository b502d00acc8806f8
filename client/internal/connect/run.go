package connect

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/puzzle"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// A relay that loses maxStrikes carriers, each within shortLife of the last, is
	// as good as blocked: it or the censor lets handshakes pass and nothing more.
	// A death is not held against it if another portal answers next, but only for
	// the first shortLife of such a run, since a relay can change portals at will.
	shortLife  = 15 * time.Second
	maxStrikes = 3
	shunFor    = time.Minute

	// secondLook is how long a client acts on the council's verdict before it asks again.
	secondLook = 10 * time.Second

	// A hint of outbidAfter or more means that identities are being bought up.
	// The client then doubles its effort, up to mostEffort times the least.
	outbidAfter = 30 * time.Second
	mostEffort  = 256

	// CheckInEvery is how often, in epochs, an identity in use tells the council so.
	CheckInEvery = 28
)

// run keeps the tunnel up until the Seeker is closed.
func (s *Seeker) run() {
	if !s.bootstrap() {
		return
	}
	s.wg.Go(s.earn)
	s.wg.Go(s.tend)
	if s.cfg.Link != nil {
		s.wg.Go(s.checkLink)
	}

	var b backoff
	var last strikeCount
	var next winner // found while the last carrier was in doubt
	defer func() { next.discard() }()
	for s.ctx.Err() == nil {
		won := next
		next = winner{}
		if won.carrier == nil {
			var err error
			if won, err = s.seek(s.ctx, last.shunned()); err != nil {
				s.pause(&b, err)
				continue
			}
		}
		b = backoff{}
		since, portal := time.Now(), won.carrier.Portal()
		// A carrier that expects a freeze is given up quickly. If the last one died without
		// delivering anything, that haste may have been the cause.
		if session := s.adopt(won.carrier, s.frozenLine().Frozen() && last.strikes == 0); session != nil {
			s.remember(won.identity, []wallet.Relay{won.relay}, false)
			var froze bool
			next, froze = s.watch(session, won.relay, last.shunned())
			if froze {
				last = strikeCount{}
				s.tryAnotherCarrier()
				nextIsOfOldHome := next.carrier != nil && next.identity.Seed != s.view().Identity.Seed
				if nextIsOfOldHome {
					next.discard()
				}
				continue
			}
			if _, portalNeededRoom := errors.AsType[*tunnel.FullError](session.Status().Err); portalNeededRoom {
				continue
			}
		}
		last.lost(won.relay.Key, portal, time.Since(since))
		if last.shunned().relay == next.relay.Key {
			next.discard()
		}
	}
}

// seekInDoubt looks for another carrier while the session's own is late. It returns
// none if that answers after all, so a stall costs a spare dial and nothing more.
func (s *Seeker) seekInDoubt(session *tunnel.Client, avoid shun) winner {
	ctx, cancel := context.WithCancel(s.ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		for ctx.Err() == nil && session.Status().State != tunnel.Up {
			select {
			case <-session.Changed():
			case <-ctx.Done():
			}
		}
		cancel()
	})
	s.doubting.Store(true)
	defer s.doubting.Store(false)

	won, err := s.seek(ctx, avoid)
	if err != nil && attached(session) {
		s.update(func() { s.status = Status{Phase: Connected, SaveError: s.status.SaveError} })
	}
	return won
}

// A strikeCount counts how often in a row one relay's carriers have died young.
type strikeCount struct {
	relay   record.Key
	portal  [32]byte
	strikes int
	first   time.Time // when the run of deaths began
	last    time.Time
}

func (p *strikeCount) lost(relay record.Key, portal [32]byte, life time.Duration) {
	if relay != p.relay || life > shortLife {
		*p = strikeCount{relay: relay, first: time.Now()}
	}
	if portal != p.portal && time.Since(p.first) < shortLife {
		p.strikes = 0
	}
	p.portal, p.strikes, p.last = portal, p.strikes+1, time.Now()
}

func (p *strikeCount) shunned() shun {
	if p.strikes < maxStrikes {
		return shun{}
	}
	return shun{p.relay, p.last.Add(shunFor)}
}

// A shun is a relay that is not to be dialled for a while.
type shun struct {
	relay record.Key
	until time.Time
}

// bootstrap fetches the network if only its link is known.
func (s *Seeker) bootstrap() bool {
	var b backoff
	for s.runner == nil && s.ctx.Err() == nil {
		s.enter(Starting, "")
		network, err := discover.Bootstrap(s.ctx, s.cfg.Host, *s.cfg.Link)
		if err != nil {
			s.pause(&b, err)
			continue
		}
		runner := s.newRunner(network, nil)
		s.update(func() { s.runner = runner })
	}
	return s.ctx.Err() == nil
}

// seek returns a carrier, through a new home if need be.
func (s *Seeker) seek(ctx context.Context, avoid shun) (winner, error) {
	for {
		w := s.view()
		from, phase, reason := w.Identity, Joining, cutOff("")
		if from != nil {
			s.enter(Connecting, "")
			won, err := s.race(ctx, from, w.Relays, avoid)
			if errors.Is(err, errMoved) {
				continue
			}
			cut, ok := errors.AsType[cutOff](err)
			if !ok {
				return won, err
			}
			phase, reason = Moving, cut
			if cut == forgotten {
				from = nil
			}
		}
		if err := s.move(from, phase, reason); err != nil {
			return winner{}, err
		}
	}
}

// move gets a new identity, unless that takes so long that the old one deserves another try.
func (s *Seeker) move(from *wallet.Identity, phase Phase, reason cutOff) error {
	retryFor := secondLook
	if reason == timedOut {
		retryFor = 0 // a council that comes back may have a successor to give for nothing
	}
	for range wallet.Spares + 1 {
		s.enter(phase, string(reason))
		spare, ok := s.spare()
		if s.ctx.Err() != nil {
			return ErrClosed
		}
		if !ok {
			return nil
		}
		s.enter(phase, string(reason))
		// A refusal is about the voucher, so it is no reason for another race.
		if err := s.hop(spare, from, retryFor); !errors.Is(err, discover.ErrRefused) {
			return err
		}
	}
	return discover.ErrRefused
}

// needSpare reports whether a good voucher is at hand. If not, it has one earned at once.
func (s *Seeker) needSpare() (atHand bool) {
	s.update(func() {
		atHand = len(s.goodSpares()) > 0
		s.urgent = s.urgent || !atHand
	})
	return atHand
}

// spare returns the oldest good voucher, or the dearest if effort is called
// for. It waits a while for one to be earned.
func (s *Seeker) spare() (spare wallet.Spare, ok bool) {
	s.needSpare()
	ok = s.awaitFor(secondLook, func() bool {
		spares := s.goodSpares()
		if len(spares) == 0 {
			return false
		}
		if spare = spares[0]; s.effort > 0 {
			spare = slices.MaxFunc(spares, byEffort)
		}
		return true
	})
	return spare, ok
}

// goodSpares returns the vouchers that may still be good. The others are passed
// over, but only the council's word removes one from the wallet. The lock must be held.
func (s *Seeker) goodSpares() []wallet.Spare {
	return s.sparesGoodIn(s.runner.Network().Params().EpochAt(s.clock.Span().Earliest))
}

func (s *Seeker) sparesGoodIn(epoch uint32) []wallet.Spare {
	return slices.DeleteFunc(slices.Clone(s.wallet.Spares), func(spare wallet.Spare) bool { return !s.goodIn(epoch, spare.Voucher) })
}

func (s *Seeker) goodIn(epoch uint32, v record.Voucher) bool {
	roster := s.runner.Network().Roster()
	return !v.Expired(roster.Params, epoch) && v.Era >= roster.Era
}

// hop redeems a voucher, and makes the new identity the client's own. It makes
// no further try once retryFor has passed.
func (s *Seeker) hop(spare wallet.Spare, from *wallet.Identity, retryFor time.Duration) error {
	var id *wallet.Identity
	var answer discover.Answer
	// A crowd is turned away with hints. Keeping to them here spares it a new race each time.
	for b, until := (backoff{}), time.Now().Add(retryFor); id == nil; {
		start := time.Now()
		var err error
		answer, err = s.runner.Claim(s.ctx, discover.Claim{Identity: from, Offer: &spare, Avoid: s.avoid(from)})
		id = answer.Identity
		s.claimed(Claim{Key: spare.Voucher.Key, Voucher: &spare.Voucher, From: from, Identity: id, Err: err}, start)
		switch {
		case errors.Is(err, discover.ErrUnknown) && from != nil:
			from = nil
		case errors.Is(err, discover.ErrRefused), errors.Is(err, discover.ErrUnknown):
			s.save(func(w *wallet.Wallet) { w.Spares = without(w.Spares, spare) })
			return discover.ErrRefused
		case hint(err) >= outbidAfter:
			s.outbid(spare, err)
			return nil
		case err != nil && (s.ctx.Err() != nil || time.Now().After(until)):
			return err
		case err != nil:
			s.pause(&b, err)
		}
	}
	s.settle(id, spare, answer)
	return nil
}

// offer returns the voucher to send with a complaint, if there is one.
func (s *Seeker) offer() *wallet.Spare {
	s.mu.Lock()
	defer s.mu.Unlock()
	if spares := s.goodSpares(); len(spares) > 0 {
		return &spares[0]
	}
	return nil
}

// complain sends a complaint. If that moves the client, the new identity becomes its own.
func (s *Seeker) complain(ctx context.Context, id *wallet.Identity, c discover.Claim) (discover.Answer, error) {
	start := time.Now()
	verdict, err := s.runner.Claim(ctx, c)
	if c.Offer != nil && (verdict.Identity != nil || err != nil) {
		s.claimed(Claim{Key: c.Offer.Voucher.Key, Voucher: &c.Offer.Voucher, From: id, Identity: verdict.Identity, Err: err}, start)
	}
	if verdict.Identity != nil {
		s.settle(verdict.Identity, *c.Offer, verdict)
	}
	if errors.Is(err, discover.ErrRefused) && c.Offer != nil { // only the voucher can be at fault
		c.Offer = nil
		return s.complain(ctx, id, c)
	}
	return verdict, err
}

// settle makes a new identity the client's own, and only then opens its records:
// that may take a check-in, whose keys are added to the identity in the wallet.
func (s *Seeker) settle(id *wallet.Identity, spent wallet.Spare, answer discover.Answer) {
	s.update(func() {
		w := s.wallet
		w.Failures, s.freeze = s.leaving(w), reach.Freeze{}
		w.Identity, w.Relays, w.Spares, w.SpareDue = id, nil, without(w.Spares, spent), s.later()
		s.effort, s.urgent = 0, false
	})
	s.remember(id, remembered(s.given(id, answer)), false)
}

// outbid spends a long wait on a harder puzzle, since under pressure greater
// effort goes first. It returns when that is solved or the wait is over.
func (s *Seeker) outbid(spare wallet.Spare, err error) {
	wait := new(backoff).after(err)
	s.waiting(err, wait)
	s.update(func() {
		s.effort = min(2*spare.Voucher.Effort, mostEffort*s.runner.Network().Params().ClientEffort, puzzle.MaxEffort)
		s.urgent = s.effort > spare.Voucher.Effort
	})
	s.awaitFor(wait, func() bool {
		return slices.ContainsFunc(s.wallet.Spares, func(o wallet.Spare) bool { return byEffort(o, spare) > 0 })
	})
}

func byEffort(a, b wallet.Spare) int { return cmp.Compare(a.Voucher.Effort, b.Voucher.Effort) }

func without(spares []wallet.Spare, spent wallet.Spare) []wallet.Spare {
	return slices.DeleteFunc(slices.Clone(spares), func(s wallet.Spare) bool { return s.Seed == spent.Seed })
}

// adopt moves the tunnel to a carrier.
func (s *Seeker) adopt(carrier *tunnel.Conn, expectFreeze bool) *tunnel.Client {
	session := cmp.Or(s.session, tunnel.NewClient()) // only this goroutine writes it
	session.Use(carrier, expectFreeze)
	s.update(func() {
		s.session, s.urgent, s.effort = session, false, 0
		s.status = Status{Phase: Connected, SaveError: s.status.SaveError}
	})
	return session
}

// tend does a connected client's chores, once an epoch, so that it is never
// more than one round trip from a lookup and hears of new gateways.
func (s *Seeker) tend() {
	var b backoff
	connected := func() bool { return s.await(s.ctx, func() bool { return attached(s.session) }) == nil }
	if !connected() {
		return
	}
	// The first wait keeps chores away from the first bytes that someone is waiting
	// for. They share one stream, so a lost segment of either holds up both.
	wait := max(2*time.Second, 8*s.runner.Line().RTT()) + rand.N(3*time.Second)
	for connected() && host.Sleep(s.ctx, wait) {
		if err := s.chores(); err != nil {
			wait = 10 * b.after(err)
			continue
		}
		params := s.runner.Network().Params()
		b, wait = backoff{}, params.End(s.runner.Epoch()).Sub(s.clock.Now())+rand.N(params.Epoch/2)
		wait = min(wait, time.Hour+rand.N(time.Hour))
	}
}

func (s *Seeker) chores() error {
	id := s.view().Identity
	s.askPortalTheTime(s.ctx, nil)
	l := s.lookup(s.ctx, id, nil, false)
	epoch := s.runner.Epoch()
	if epoch >= id.CheckedIn+CheckInEvery {
		s.checkIn(s.ctx, id)
	}
	err := s.runner.Prefetch(s.ctx, id)
	s.remember(id, remembered(l.Relays), l.Majority)
	return errors.Join(l.Err, err)
}
