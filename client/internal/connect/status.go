package connect

import (
	"errors"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/record"
)

// Status is what a person should be told. It holds no address and no secret.
type Status struct {
	Phase   machine.Phase `json:"phase"`
	Reason  string        `json:"reason,omitempty"`  // why it is waiting or moving, in plain words
	RetryAt time.Time     `json:"retry_at,omitzero"` // by this machine's clock
	// CutOffAt is when the phase last ceased to be Connected, by the same clock. It is zero while it is, and until it first has been.
	CutOffAt time.Time `json:"cut_off_at,omitzero"`
	// Dormant goes with the phase Connected. Nothing has used the tunnel for a while, so the
	// client has closed it and sends nothing. It reconnects when the tunnel is next wanted.
	Dormant bool `json:"dormant,omitempty"`
	// SitesSilent goes with the phase Connected. The portal answers, but hardly any site that was lately dialled has sent a byte.
	SitesSilent bool `json:"sites_silent,omitempty"`
	// Lifeline says that the tunnel runs through a lifeline, which is slow, until the client has
	// a relay again. The phase and its reason say why it has none, and are never Connected.
	Lifeline   bool   `json:"lifeline,omitempty"`
	NoLifeline string `json:"no_lifeline,omitempty"` // why one has turned the client away
	// LifelineSilent goes with Lifeline, and says that nothing loads, since its answer is overdue.
	LifelineSilent bool `json:"lifeline_silent,omitempty"`
	// LifelineMB is about how many megabytes the lifeline in use will still carry for this person, before its allowance
	// for the week or its budget for the day runs out. It is 0 while Lifeline is not set.
	LifelineMB int `json:"lifeline_mb,omitempty"`
	// Obstacle says at which step the ways to the gateways fail, while they do and there is no tunnel. It is safe to share.
	Obstacle string `json:"obstacle,omitempty"`
	// OfferDNS says that every front has failed, and that requests could go as DNS queries if the user agreed. With OverDNS they do.
	OfferDNS bool `json:"offer_dns,omitempty"`
	OverDNS  bool `json:"over_dns,omitempty"`
	// OfferWithoutTLS says that TLS to the relay has long got nowhere, and that it could be dialled without if the user agreed. With WithoutTLS it is.
	OfferWithoutTLS bool `json:"offer_without_tls,omitempty"`
	WithoutTLS      bool `json:"without_tls,omitempty"`

	PuzzleDone  float64       `json:"puzzle_done,omitempty"`    // from 0 to 1, while Solving
	PuzzleLeft  time.Duration `json:"puzzle_left_ns,omitempty"` // an estimate
	PuzzleNext  time.Duration `json:"puzzle_next_ns,omitempty"` // what a move without a spare would wait; 0 until this machine has been timed
	PuzzleToday time.Duration `json:"puzzle_today_ns"`          // spent on puzzles, to the minute
	PuzzleCap   time.Duration `json:"puzzle_cap_ns"`            // the most that may be in a day

	// Evidence is what the last decision to pay for a move rested on, in this run. It is for reports of bugs, and its form may change.
	Evidence string `json:"evidence,omitempty"`

	Spares     int                `json:"spare_vouchers"`
	ClockError time.Duration      `json:"clock_error_ns,omitempty"`   // how far ahead this machine is, if over a minute
	SaveError  string             `json:"save_error,omitempty"`       // why the state could not be saved
	Link       discover.LinkFault `json:"link_fault,omitempty"`       // what is wrong with the link, if anything
	Line       machine.LineFault  `json:"line_fault,omitempty"`       // how the user's line interferes with relays, if it does
	TooOld     bool               `json:"too_old,omitempty"`          // the council has signed that this program must be updated
	Invitation InvitationFault    `json:"invitation_fault,omitempty"` // why the invitation bought nothing, if it did not
	Private    bool               `json:"private,omitempty"`          // it uses a private relay, and so needs no vouchers
}

// Status returns the present status.
func (c *Client) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status
}

// currentStatus is called with the lock held. If the user is waiting for a puzzle, it
// reports that rather than the retries that go on meanwhile.
func (c *Client) currentStatus() Status {
	s := Status{Phase: c.view.Phase, Reason: c.view.Reason, RetryAt: c.view.RetryAt, Dormant: c.view.Dormant}
	if c.puzzleStatus.Phase != "" && c.userIsWaiting() {
		s = c.puzzleStatus
	}
	if !s.RetryAt.IsZero() { // It is by time.Now, and the Host's wall clock may differ.
		s.RetryAt = s.RetryAt.Add(time.Until(c.cfg.Host.Now()).Round(time.Second))
	}
	s.PuzzleToday, s.PuzzleCap = c.wallet.Work.Spent(c.clock.Now()).Round(time.Minute), c.cfg.PuzzleCap
	s.Spares, s.SaveError, s.Line = len(c.wallet.Spares), c.status.SaveError, c.view.Line
	switch {
	case c.freezes && s.Line == "":
		s.Line = machine.LineFrozen
	case !c.freezes && s.Line == machine.LineFrozen && !c.wallet.Failures.Failing(c.clock.Now()): // One relay's stalls may be its own.
		s.Line = ""
	}
	for _, spare := range c.wallet.Spares {
		if c.servers != nil && !c.validIn(c.earliestEpoch(), spare.Voucher) {
			s.Spares--
		}
	}
	if c.linkJudged {
		s.Link, _ = c.servers.CheckLink(*c.cfg.Link)
	}
	if !c.up() && !s.Dormant {
		var network *record.Network
		if c.servers != nil {
			network = c.servers.Network()
		}
		if s.Obstacle = c.experience.Obstacle().String(); discover.OnlyDNSIsLeft(c.experience, network, c.cfg.Link) {
			s.OfferDNS, s.OverDNS = c.cfg.OverDNS == nil, c.cfg.OverDNS != nil
		}
	}
	s.Lifeline, s.NoLifeline, s.PuzzleNext = c.view.Lifeline, c.view.NoLifeline, c.puzzleTime()
	s.SitesSilent = s.Phase == machine.Connected && !s.Dormant && c.sites.silent()
	s.OfferWithoutTLS, s.WithoutTLS = c.view.OfferPlain, c.view.Plain
	if s.Lifeline {
		s.LifelineMB, s.LifelineSilent = c.lifelineMB, c.view.LifelineSilent
	}
	switch {
	case s.Phase == machine.Connected:
	case c.status.Phase == machine.Connected:
		s.CutOffAt = c.cfg.Host.Now()
	default:
		s.CutOffAt = c.status.CutOffAt
	}
	if c.ctx.Err() != nil { // It is closed. Only what it has is still true, and not what it was doing.
		s = Status{Phase: machine.Idle, PuzzleToday: s.PuzzleToday, PuzzleCap: s.PuzzleCap, Spares: s.Spares, SaveError: s.SaveError, Link: s.Link, Line: s.Line}
	}
	s.Invitation, s.Private, s.Evidence = c.status.Invitation, c.wallet.Private, c.evidence
	s.TooOld = c.servers != nil && c.servers.Network().TooOld()
	if skew := c.clock.Skew(); c.clock.IsSet() && skew.Abs() > time.Minute {
		s.ClockError = skew.Round(time.Minute)
	}
	return s
}

// failure describes a request's error, which may be nil.
func failure(err error) *machine.Failure {
	if err == nil {
		return nil
	}
	if retry, ok := errors.AsType[*discover.RetryError](err); ok {
		return &machine.Failure{Reason: string(retry.Cause), RetryAfter: retry.After, Offline: retry.Cause == discover.Offline}
	}
	return &machine.Failure{
		Reason: err.Error(), RetryAfter: lookup.DefaultHint,
		Unknown: errors.Is(err, discover.ErrUnknown), Refused: errors.Is(err, discover.ErrWorthless), Stay: errors.Is(err, discover.ErrStay),
	}
}
