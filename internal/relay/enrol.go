package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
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

func (r *relay) dial(ctx context.Context, to uplink.Endpoint, self record.Signer, timestamp time.Time) (net.Conn, error) {
	conn, err := uplink.Dial(ctx, r.Host, to, self, timestamp)
	if err == nil && r.Hooks.Portal != nil {
		conn = r.Hooks.Portal(conn)
	}
	return conn, err
}

// callEnroller makes one exchange with an enroller, and takes the time from its answer.
func (r *relay) callEnroller(ctx context.Context, enroller string, self record.Signer, a *uplink.Application) (*uplink.Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, enrollerTimeout)
	defer cancel()
	conn, err := r.dial(ctx, uplink.Enroller(r.Link.Network, r.Link.Operator, enroller), self, r.clock.Now())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	d, sent := new(uplink.Decision), time.Now()
	if err := uplink.Exchange(ctx, conn, a, d); err != nil {
		return nil, err
	}
	r.takeTime(d, sent)
	r.takeDate(d)
	r.search.note(enroller, d.Sound)
	return d, nil
}

// reportNoPortal tells the volunteer why the last attempt to find one failed.
func (r *relay) reportNoPortal(ctx context.Context, err error) {
	said, refused := errors.AsType[*refusal](err)
	switch {
	case ctx.Err() != nil:
	case refused:
		r.reporter.setNoPortal(said)
	default:
		r.reporter.setNoPortal(&refusal{Connecting, noEnroller})
		r.Log.Debug("no portal", "err", metrics.Scrub(fmt.Sprint(err)))
	}
}

// A refusal is a portal's reason for not admitting the relay, in words for the volunteer.
type refusal struct {
	state  State
	reason string
}

func (r *refusal) Error() string { return r.reason }

// refusalIn returns nil if a decision admits the relay.
func (in *instance) refusalIn(d *uplink.Decision) error {
	switch d.Outcome {
	case uplink.Admitted:
		in.foundClosed.Store(false)
		return nil
	case uplink.Solve:
		return errNoToken
	case uplink.Unreachable:
		if in.Carrier == kinds.Punched { // An enroller has no other reason to say so.
			in.noHoles.Store(new(noSTUN))
		}
		if !in.answers() {
			return errors.Join(&refusal{Connecting, noTime}, errUnreachable)
		}
		in.foundClosed.Store(true)
		return errors.Join(in.closed(), errUnreachable)
	case uplink.Busy:
		return &refusal{Connecting, "the portal is busy; trying again"}
	}
	return &refusal{Connecting, "the portal refused this relay: " + printable(d.Reason)}
}

var (
	errNoToken     = errors.New("the portal does not take the relay's token")
	errUnreachable = errors.New("the portal's call did not get through")
)

// enrol gets a token, however long that takes. An enroller that cannot reach the relay has most likely told it something about
// itself, so no other is asked until every door has had its time. The fault may then be the enrollers'.
func (in *instance) enrol(ctx context.Context) error {
	application := in.application()
	in.search.attaching = false
	for retry, began, answered := new(backoff), time.Now(), in.answers(); ctx.Err() == nil; {
		var failures error
		overdue := time.Since(began) > closedAfter || in.Carrier == kinds.Punched
		askAll := overdue && (len(in.doors) == 1 || !in.answers()) || in.closedDoors >= len(in.doors)
		for _, enroller := range in.search.round() {
			err := in.enrolAt(ctx, enroller, application)
			if err == nil || errors.Is(err, errAddressChanged) {
				return err
			}
			if failures = errors.Join(failures, err); errors.Is(err, errUnreachable) && !askAll {
				in.greeter = enroller
				break
			}
		}
		if !answered && in.answers() { // It has only now been told the time, so its door has yet to be tried.
			*retry, began, answered = backoff{}, time.Now(), true
			continue
		}
		closed := errors.Is(failures, errUnreachable)
		leavesDoor := closed && len(in.doors) > 1 && overdue && in.answers()
		if !leavesDoor {
			in.reportNoPortal(ctx, failures)
		}
		if closed && !askAll {
			in.endSearch() // Its circle has not failed.
		} else if in.search.widen(ctx) {
			continue
		}
		if leavesDoor {
			return errPortClosed
		}
		if errors.As(failures, new(*refusal)) {
			host.Sleep(ctx, retry.next(maxEnrolRetry))
		} else {
			host.Sleep(ctx, retry.next(maxRetry))
		}
	}
	return ctx.Err()
}

// enrolAt applies at one enroller, solving its puzzle if asked. It leaves the solution
// in a, since that is valid at every enroller and for later tries.
func (in *instance) enrolAt(ctx context.Context, enroller string, a *uplink.Application) error {
	a.Skew = in.wantedSkew()
	d, err := in.apply(ctx, enroller, a)
	if errors.Is(err, errNoToken) {
		in.reporter.set(Connecting, "solving the portal's puzzle, which admits a new relay", 0)
		if a.Solution, err = puzzle.Solve(ctx, d.Puzzle[:], d.Price); err != nil {
			return err
		}
		a.Puzzle, a.Skew = d.Puzzle, in.wantedSkew()
		d, err = in.apply(ctx, enroller, a)
	}
	// An enroller that is too busy to check the solution names its price again.
	if d != nil && d.Outcome == uplink.Busy {
		a.Solution = puzzle.Solver{}.Strengthen(ctx, a.Puzzle[:], d.Price, a.Solution)
	}
	if err == nil {
		in.greeter = ""
		in.endSearch()
		in.saved.update(func(s *savedState) {
			s.Trips = nil // The machine may have moved.
			s.Token, s.Enroller, s.Ingress, s.Door = d.Token, enroller, d.Ingress, door{in.Carrier, in.local.Port()}
		})
	}
	return err
}

// apply sends an application to an enroller. The error is nil only if the relay is admitted.
func (in *instance) apply(ctx context.Context, enroller string, a *uplink.Application) (*uplink.Decision, error) {
	d, err := in.callEnroller(ctx, enroller, in.Signer, a)
	if err != nil {
		return nil, err
	}
	if in.addressHasChanged(d.Seen.Addr()) {
		return nil, errAddressChanged
	}
	return d, in.refusalIn(d)
}

// addressHasChanged reports whether a portal sees the relay at another address than its
// own, and remembers the one that it has now.
func (in *instance) addressHasChanged(seen netip.Addr) bool {
	own := in.Contact.Addr.Addr()
	// A machine with both kinds of address is seen by either, which is no change.
	if !in.addressFromPortal || seen.Is4() != own.Is4() {
		return false
	}
	if in.saved.read().Seen != seen {
		in.saved.update(func(s *savedState) { s.Seen = seen })
	}
	return seen != own
}
