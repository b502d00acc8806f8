package ledger

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/hopscotch/internal/door"
	"example.com/hopscotch/internal/host"
)

// A session lasts from one opening of the disk to the next. Its links last no
// longer, so that peers start afresh with each engine.
type session struct {
	*Ledger
	engine *engine // nil while the disk is blank
	ready  atomic.Bool
	wg     sync.WaitGroup

	mu      sync.Mutex
	links   map[Key]*link
	dialing map[Key]bool
	serving map[Key]int // fetches in progress
}

func (l *Ledger) runSession(ctx context.Context, conns <-chan *door.Conn) error {
	if err := host.MakeDir(l.cfg.Dir); err != nil {
		return err
	}
	s := &session{Ledger: l, links: map[Key]*link{}, dialing: map[Key]bool{}, serving: map[Key]int{}}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var err error
	if s.engine, err = openEngine(ctx, end, &l.cfg, s.absent); err != nil {
		return err
	}
	l.session.Store(s)
	arrival, err := s.run(ctx, conns)
	l.session.Store(nil)
	if s.engine != nil {
		s.engine.close()
	}
	if err != nil {
		return err
	}
	return arrival.install(l.cfg.Dir)
}

// run keeps the links and the engine going until either fails, or until a
// snapshot arrives that is to replace what the disk holds.
func (s *session) run(ctx context.Context, conns <-chan *door.Conn) (*arrival, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer s.wg.Wait()
	defer cancel(nil)

	s.wg.Go(func() { s.dialAll(ctx) })
	s.wg.Go(func() {
		for {
			select {
			case conn := <-conns:
				s.wg.Go(func() { s.serve(ctx, conn) })
			case <-ctx.Done():
				return
			}
		}
	})
	if s.engine != nil {
		s.wg.Go(func() { cancel(s.join(ctx)) })
	}
	return s.catchUp(ctx)
}

// isMember reports whether key may link. A member that has been voted out
// remains one for the two blocks in which it still counts.
func (s *session) isMember(key Key) bool {
	if key == s.self {
		return false
	}
	return slices.ContainsFunc(s.cfg.Peers(), func(p Peer) bool { return p.Key == key }) ||
		s.engine != nil && s.engine.counts(key)
}

// heard returns the last heartbeat of each member heard lately.
func (s *session) heard() []*beat {
	s.mu.Lock()
	defer s.mu.Unlock()
	var beats []*beat
	for _, k := range s.links {
		if b := k.last.Load(); b.fresh() {
			beats = append(beats, b)
		}
	}
	return beats
}

// absent reports whether waiting for that member's proposal would be in vain.
func (s *session) absent(key Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	k := s.links[key]
	if k == nil {
		return true
	}
	b := k.last.Load()
	return !b.fresh() || !b.Voting
}

func (s *session) broadcast(frame []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.links {
		k.offer(frame)
	}
}
