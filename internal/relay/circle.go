package relay

// A portal learns the address of each relay that dials it, even in vain. So a relay keeps to a circle of a few.
// When all of those fail, the fault is usually its own, or one that every portal shares. So it dials one stranger at most while
// portals tell it that they are sound, and otherwise only as many as the length of the outage allows: see [choice.Beyond].
// Time in which its line is found not to work does not count: see witness.go.
// Whichever it is dialling as a dead line returns will see it, so it dials each once, and just after the circle has failed again.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay/choice"
	"example.com/hopscotch/internal/uplink"
)

const (
	// lastCall is how long the circle has to answer before a stranger is dialled.
	lastCall = 750 * time.Millisecond
	// oneSYN ends a dial before TCP would repeat it.
	oneSYN = 900 * time.Millisecond
	// A line that returns during a last call shows the relay to the stranger. So the wait
	// for each stranger is so many times what that call takes, and grows with the outage.
	leastOdds, mostOdds = 20, 400
	// If so many portals have lately said that they are sound, the fault is the relay's. With one it may be the path's.
	witnesses, testimonyLife = 2, time.Minute
	// A machine that is silent while the line works has not seen the relay. So after
	// sweepAfter such a one uses up none of the allowance, and each is dialled sweeps times.
	sweepAfter, sweeps = time.Minute, 2
)

// A search is for a portal that will do. It lasts until one does, whichever doors and addresses the relay tries meanwhile.
type search struct {
	*relay
	met        []string             // strangers that have answered
	dialled    map[string]time.Time // when each stranger last was
	began      time.Time            // the first of the rounds that have failed with no sign that the fault is the relay's
	widened    time.Time            // when a stranger was last dialled, or else began
	dark       map[string]int       // how often on end each stranger has been silent
	checked    time.Time            // when the line last was, or else began
	lineFailed bool                 // at that check
	excused    time.Duration        // of the time since began, that which had a failed check at either end
	heard      bool                 // the circle answered its last call
	attaching  bool                 // it has a token, so what fails may be the paths to a few ingresses
	sound      *sync.Map            // by enroller, the time.Time of its last answer, if that was [uplink.Decision.Sound]
}

func (r *relay) endSearch() {
	r.search = &search{relay: r, dialled: map[string]time.Time{}, dark: map[string]int{}, sound: new(sync.Map)}
}

// note takes a portal's word for whether it is sound. It alone may be called from many goroutines.
func (s *search) note(enroller string, sound bool) {
	if sound {
		s.sound.Store(enroller, time.Now())
	} else {
		s.sound.Delete(enroller)
	}
}

// soundOf counts those of some enrollers that have lately said that they are sound.
func (s *search) soundOf(enrollers []string) (n int) {
	for _, enroller := range enrollers {
		if when, ok := s.sound.Load(enroller); ok && time.Since(when.(time.Time)) < testimonyLife {
			n++
		}
	}
	return n
}

// circle returns the enrollers that the relay may dial at will: its present one first, and then its first few by rank.
func (r *relay) circle() []string {
	ranked := r.ranking().All()
	circle := ranked[:min(len(ranked), choice.Few)]
	for _, first := range []string{r.Enroller, r.greeter, r.saved.read().Enroller} {
		if first != "" {
			circle = slices.Insert(without(circle, first), 0, first)
		}
	}
	return circle
}

// strangers returns all the others, by rank.
func (r *relay) strangers() []string { return without(r.ranking().All(), r.circle()...) }

func without(enrollers []string, some ...string) []string {
	return slices.DeleteFunc(slices.Clone(enrollers), func(e string) bool { return slices.Contains(some, e) })
}

// round begins one, and returns the enrollers to try in it.
func (s *search) round() []string {
	if s.began.IsZero() {
		s.began, s.widened, s.checked, s.excused = time.Now(), time.Now(), time.Now(), 0
	}
	return append(without(s.circle(), s.met...), s.met...)
}

// widen follows a round in which all of them failed. It may add a stranger, and reports whether it has.
func (s *search) widen(ctx context.Context) bool {
	rest := s.strangers()
	vouched := s.soundOf(s.round()) >= witnesses
	faultIsOwn := vouched && (!s.attaching || s.soundOf(s.met) > 0)
	if len(without(rest, s.met...)) == 0 || faultIsOwn {
		s.began, s.heard = time.Time{}, false
		return false
	}
	called, heardBefore := time.Now(), s.heard
	heard, lineWorks := s.call(ctx, lastCall, s.round()...)
	took := time.Since(called)
	wait := min(max(s.widened.Sub(s.began)/2, leastOdds*took), mostOdds*took)
	witnessed, failing := s.checkLine(ctx, lineWorks)
	// A round that failed between two answers was no fault of the line's.
	if s.heard = heard; heard && !heardBefore {
		return false
	}
	// One more each hour in any case, since the name server may have failed with the circle.
	outage, beyond := time.Since(s.began)-s.excused, int(s.excused/time.Hour)
	if !failing {
		beyond += choice.Beyond(outage, lineWorks)
	}
	if vouched && !lineWorks { // The line may be losing most packets.
		beyond = min(beyond, 1)
	}
	allowed := without(rest[:min(beyond, len(rest))], s.met...)
	if left := s.unswept(rest, beyond); witnessed && !vouched && outage >= sweepAfter && len(left) > 0 {
		allowed, wait = left, 0
	}
	if len(allowed) == 0 {
		return false
	}
	stranger := slices.MinFunc(allowed, func(a, b string) int { return s.dialled[a].Compare(s.dialled[b]) })
	if isNew := lineWorks && s.dialled[stranger].IsZero(); !heard && !isNew && time.Since(s.widened) < wait {
		return false
	}
	s.dialled[stranger], s.widened = time.Now(), time.Now()
	err := s.knock(ctx, stranger)
	if s.dark[stranger]++; err == nil || host.IsRefused(err) {
		delete(s.dark, stranger)
	}
	if err != nil {
		return false
	}
	if heard, _ = s.call(ctx, attachTimeout, stranger); heard {
		s.met = append(s.met, stranger)
	}
	return heard
}

// checkLine asks the name server, unless the circle's machines have just been reached. It reports
// whether that has shown the line to work since the last check, or to have failed. With no name server it is neither.
func (s *search) checkLine(ctx context.Context, reached bool) (witnessed, failing bool) {
	answers := !reached && s.askLine(ctx)
	fails := !reached && !answers && s.saved.read().Witnessed
	if failing = fails || s.lineFailed; failing {
		s.excused += time.Since(s.checked)
	}
	s.checked, s.lineFailed = time.Now(), fails
	return answers && !failing, failing
}

// unswept returns the strangers that a sweep has yet to dial, or none once limit of them have seen the relay.
func (s *search) unswept(strangers []string, limit int) []string {
	if len(s.dialled)-len(s.dark) >= limit {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(strangers), func(e string) bool {
		return s.dark[e] >= sweeps || s.dark[e] == 0 && !s.dialled[e].IsZero()
	})
}

func (r *relay) knock(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, oneSYN)
	defer cancel()
	conn, err := r.Host.Dial(ctx, addr)
	if err == nil {
		conn.Close()
	}
	return err
}

// call reports whether one of some enrollers proves the operator's key in time, which a hotel's
// login page cannot, and whether each of their machines takes the connection or refuses it.
func (r *relay) call(ctx context.Context, within time.Duration, enrollers ...string) (proved, reached bool) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	var answered, silent atomic.Bool
	var dials sync.WaitGroup
	for _, enroller := range enrollers {
		dials.Go(func() {
			conn, err := r.dial(ctx, uplink.Enroller(r.Link.Network, r.Link.Operator, enroller), record.NewSeed().Signer(), r.clock.Now())
			if err == nil {
				conn.Close()
				answered.Store(true)
			} else if errors.Is(err, uplink.ErrNoConnection) && !host.IsRefused(err) {
				silent.Store(true)
			}
		})
	}
	dials.Wait()
	return answered.Load(), !silent.Load()
}
