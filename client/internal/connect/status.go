package connect

import (
	"errors"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/lookup"
)

// A Phase is what the client is busy with.
type Phase string

const (
	Idle       Phase = "idle"       // it has not been asked to connect
	Starting   Phase = "starting"   // fetching the network's description
	Solving    Phase = "solving"    // a puzzle stands between it and a relay
	Joining    Phase = "joining"    // redeeming its first voucher
	Connecting Phase = "connecting" // trying its relays
	Checking   Phase = "checking"   // its relays are silent, and it is asking why
	Moving     Phase = "moving"     // its relays are blocked, or gone for good, so it re-hops
	Waiting    Phase = "waiting"    // see Reason and RetryAt
	Connected  Phase = "connected"
)

// Status is what a person should be told. It holds no address and no secret.
type Status struct {
	Phase   Phase     `json:"phase"`
	Reason  string    `json:"reason,omitempty"`  // why it is waiting or moving, in plain words
	RetryAt time.Time `json:"retry_at,omitzero"` // by this machine's clock

	PuzzleDone float64       `json:"puzzle_done,omitempty"`    // from 0 to 1, while Solving
	PuzzleLeft time.Duration `json:"puzzle_left_ns,omitempty"` // an estimate

	Spares     int           `json:"spare_vouchers"`
	ClockError time.Duration `json:"clock_error_ns,omitempty"` // how far ahead this machine is, if over a minute
	SaveError  string        `json:"save_error,omitempty"`     // why the state could not be saved
	Link       LinkFault     `json:"link_fault,omitempty"`     // what is wrong with the link, if anything
	Line       LineFault     `json:"line_fault,omitempty"`     // what this network does to relays, if anything
}

// Status returns the present status.
func (s *Seeker) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.status
}

func (s *Seeker) clockError() time.Duration {
	if skew := s.clock.Skew(); s.clock.IsSet() && skew.Abs() > time.Minute {
		return skew.Round(time.Minute)
	}
	return 0
}

// enter sets the phase. While a puzzle holds everything up, that is the news
// and not the retries that go on beside it. Nor is each resumption on a frozen line.
func (s *Seeker) enter(phase Phase, reason string) {
	s.update(func() {
		resuming := phase == Connecting && s.status.Phase == Connected && s.lineFault == LineFrozen
		if !resuming && (s.status.Phase != Solving || !s.urgent) {
			s.status = Status{Phase: phase, Reason: reason, SaveError: s.status.SaveError}
		}
	})
}

// The wait between tries when nobody has asked for a longer one.
const (
	firstBackoff = 250 * time.Millisecond
	maxBackoff   = 8 * time.Second
)

// A backoff spaces out the tries of one task. Its zero value is ready.
type backoff struct{ floor time.Duration }

// after returns how long to wait after err: no less than its hint, longer each
// time, and with jitter so that a crowd turned away together does not return together.
func (b *backoff) after(err error) time.Duration {
	b.floor = min(max(2*b.floor, firstBackoff), maxBackoff)
	wait := max(hint(err), b.floor)
	return wait + rand.N(wait/2)
}

func hint(err error) time.Duration {
	if retry, ok := errors.AsType[*discover.RetryError](err); ok {
		return retry.After
	}
	return lookup.DefaultHint
}

// waiting tells the person why there is a wait, and how long it is.
func (s *Seeker) waiting(err error, wait time.Duration) {
	reason := err.Error()
	if retry, ok := errors.AsType[*discover.RetryError](err); ok {
		reason = string(retry.Cause)
	}
	s.update(func() {
		s.status = Status{Phase: Waiting, Reason: reason, RetryAt: s.cfg.Host.Now().Add(wait), SaveError: s.status.SaveError}
	})
}

// pause waits after err, and says so.
func (s *Seeker) pause(b *backoff, err error) {
	if s.ctx.Err() == nil {
		wait := b.after(err)
		s.waiting(err, wait)
		host.Sleep(s.ctx, wait)
	}
}
