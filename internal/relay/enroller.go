package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

const (
	// Attempts to find a portal are spaced from minRetry up to maxRetry. A
	// portal that restarts counts on its relays being back within seconds.
	minRetry = 100 * time.Millisecond
	maxRetry = 2 * time.Second
	// maxEnrolRetry is the spacing while the volunteer has something to fix.
	maxEnrolRetry = 30 * time.Second

	// enrollerTimeout leaves an enroller time to check a puzzle and to call back.
	enrollerTimeout = 8 * time.Second

	noEnroller = "cannot reach any portal; check this machine's connection, or ask the operator for a current link"
)

// A backoff is a delay that doubles up to a limit, with jitter.
type backoff struct{ last time.Duration }

func (b *backoff) next(limit time.Duration) time.Duration {
	b.last = min(max(2*b.last, minRetry), limit)
	return b.last/2 + rand.N(b.last/2+1)
}

// enrollers returns every enroller that the relay knows: its own first, and the rest
// shuffled, so that a dead portal's relays spread over all its siblings.
func (r *relay) enrollers() []string {
	saved := r.memory.read()
	enrollers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Link.Enrollers, saved.Siblings))))
	rand.Shuffle(len(enrollers), func(i, j int) { enrollers[i], enrollers[j] = enrollers[j], enrollers[i] })
	for _, first := range []string{r.Enroller, saved.Enroller} {
		if first != "" {
			enrollers = slices.Insert(slices.DeleteFunc(enrollers, func(d string) bool { return d == first }), 0, first)
		}
	}
	return enrollers
}

func (r *relay) dial(ctx context.Context, to uplink.Endpoint, self record.Signer, up time.Time) (net.Conn, error) {
	conn, err := uplink.Dial(ctx, r.Host, to, self, up)
	if err == nil && r.Hooks.Portal != nil {
		conn = r.Hooks.Portal(conn)
	}
	return conn, err
}

// apply makes one exchange with an enroller, and takes the time from its answer.
func (r *relay) apply(ctx context.Context, enroller string, self record.Signer, a *uplink.Application) (*uplink.Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, enrollerTimeout)
	defer cancel()
	conn, err := r.dial(ctx, uplink.Enroller(r.Link.Network, r.Link.Operator, enroller), self, r.clock.Now())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	d := new(uplink.Decision)
	if err := uplink.Exchange(ctx, conn, a, d); err != nil {
		return nil, err
	}
	r.hearPortal(d.Time)
	return d, nil
}

// noPortal tells the volunteer why the last attempt to find one failed.
func (r *relay) noPortal(ctx context.Context, err error) {
	said, refused := errors.AsType[*refusal](err)
	switch {
	case ctx.Err() != nil:
	case refused:
		r.board.set(said.state, said.reason, 0)
	default:
		r.board.set(Connecting, noEnroller, 0)
		r.Log.Debug("no portal", "err", metrics.Scrub(fmt.Sprint(err)))
	}
}

// A refusal is a portal's no, in words for the volunteer.
type refusal struct {
	state  State
	reason string
}

func (r *refusal) Error() string { return r.reason }

func (p *post) refusal(outcome uplink.Outcome, reason string) error {
	switch outcome {
	case uplink.Admitted:
		return nil
	case uplink.Solve:
		return errNoToken
	case uplink.Unreachable:
		return &refusal{Unreachable, closedPort(p.Contact)}
	case uplink.Busy:
		return &refusal{Connecting, "the portal is busy; trying again"}
	}
	return &refusal{Connecting, "the portal refused this relay: " + printable(reason)}
}

var errNoToken = errors.New("the portal does not take the relay's token")

// enrol gets a token, however long that takes.
func (p *post) enrol(ctx context.Context) error {
	application := p.Application(p.Link.Operator, nil)
	for retry := new(backoff); ctx.Err() == nil; {
		var failures error
		for _, enroller := range p.enrollers() {
			err := p.enrolAt(ctx, enroller, application)
			if err == nil || errors.Is(err, errMoved) {
				return err
			}
			failures = errors.Join(failures, err)
		}
		p.noPortal(ctx, failures)
		if errors.As(failures, new(*refusal)) {
			host.Sleep(ctx, retry.next(maxEnrolRetry))
		} else {
			host.Sleep(ctx, retry.next(maxRetry))
		}
	}
	return ctx.Err()
}

// enrolAt leaves its solution in a, since it is good at every enroller and for later tries.
func (p *post) enrolAt(ctx context.Context, enroller string, a *uplink.Application) error {
	d, err := p.ask(ctx, enroller, a)
	if errors.Is(err, errNoToken) {
		p.board.set(Connecting, "solving the portal's puzzle, which a relay does only once", 0)
		if a.Solution, err = puzzle.Solve(ctx, d.Puzzle[:], d.Price); err != nil {
			return err
		}
		a.Puzzle = d.Puzzle
		d, err = p.ask(ctx, enroller, a)
	}
	// An enroller that is too busy to check the solution names its price again.
	if d != nil && d.Outcome == uplink.Busy {
		a.Solution = puzzle.Solver{}.Strengthen(ctx, a.Puzzle[:], d.Price, a.Solution)
	}
	if err == nil {
		p.memory.update(func(n *notes) { n.Token, n.Enroller, n.Ingress = d.Token, enroller, d.Ingress })
	}
	return err
}

// ask applies at an enroller. The error is nil only if the relay is admitted.
func (p *post) ask(ctx context.Context, enroller string, a *uplink.Application) (*uplink.Decision, error) {
	d, err := p.apply(ctx, enroller, p.Signer, a)
	if err != nil {
		return nil, err
	}
	if p.hasMoved(d.Seen.Addr()) {
		return nil, errMoved
	}
	return d, p.refusal(d.Outcome, d.Reason)
}

// hasMoved reports whether a portal sees the relay at another address than its
// own, and remembers the one that it has now.
func (p *post) hasMoved(seen netip.Addr) bool {
	own := p.Contact.Addr.Addr()
	// A machine with both kinds of address is seen by either, and has not moved.
	if !p.found || seen.Is4() != own.Is4() {
		return false
	}
	if p.memory.read().Seen != seen {
		p.memory.update(func(n *notes) { n.Seen = seen })
	}
	return seen != own
}
