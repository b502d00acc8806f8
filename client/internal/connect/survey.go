package connect

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/timing"
)

// surveyLife is how long a survey of the line is believed, if the network does not change, and no relay works meanwhile.
const surveyLife = 2 * time.Minute

// A lineSurvey is one that is under way, or done. It only asks STUN servers, as a browser does for a call:
// any other test of what a border passes would show it who uses Hopscotch.
type lineSurvey struct {
	network context.Context // see presentNetwork
	began   time.Time
	done    chan struct{}
	stun    reach.STUN // the Client's lock guards it
}

// surveyLine returns a recent survey, or begins one. It returns nil if no front has been reached on this
// network. It is called, with the lock held, once a voucher may soon be spent, so that a move seldom waits for it.
func (c *Client) surveyLine() *lineSurvey {
	if s := c.survey; s != nil && s.network.Err() == nil && time.Since(s.began) < surveyLife {
		return s
	}
	if !c.servers.Line().ReachedFront() || c.ctx.Err() != nil {
		return nil
	}
	s := &lineSurvey{network: c.onNetwork, began: time.Now(), done: make(chan struct{})}
	c.survey = s
	c.wg.Go(func() {
		defer close(s.done)
		found := c.askSTUN(s.network)
		c.mu.Lock()
		defer c.mu.Unlock()
		s.stun = found
	})
	return s
}

// surveyed returns what STUN has shown of the line.
func (c *Client) surveyed(ctx context.Context) reach.STUN {
	if !c.servers.Line().ReachedFront() {
		c.servers.Connect(ctx) // which measures the line. If this fails, so will the request.
	}
	c.mu.Lock()
	s := c.surveyLine()
	c.mu.Unlock()
	if s == nil {
		return c.askSTUN(ctx)
	}
	select {
	case <-s.done:
		return s.stun
	case <-ctx.Done():
		return reach.Unknown
	}
}

// noteNoHome takes the council's word that it has none for this line. A survey that ruled some out may have met
// only a passing fault, so the next move makes another. It is called with the lock held, and so is refusedFor.
func (c *Client) noteNoHome() {
	c.refusedSince = cmp.Or(c.refusedSince, time.Now())
	if s := c.survey; s != nil && s.stun != reach.Steady {
		c.survey = nil
	}
}

func (c *Client) refusedFor(d time.Duration) bool {
	return !c.refusedSince.IsZero() && time.Since(c.refusedSince) >= d
}

// shunsUDP reports whether the line seems to freeze, where relays on UDP carry the least. That is still more than no relay does.
func (c *Client) shunsUDP() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wallet.Frozen && !c.refusedFor(timing.Frozen)
}

// describeLine returns what a new home is chosen by.
func (c *Client) describeLine(ctx context.Context) reach.Line {
	stun, shunsUDP := c.surveyed(ctx), c.shunsUDP()
	c.mu.Lock()
	line := reach.Line{STUN: stun, NoUDP: c.cfg.Host.Sockets().DialUDP == nil, Frozen: shunsUDP, Family: c.family(), Homeless: c.refusedFor(timing.Frozen)}
	longRefused := c.refusedFor(timing.DoubtBound)
	c.mu.Unlock()
	// The relays that are left may be on IPv6, though no front is. Nobody else waits for this question.
	if longRefused && line.Family == reach.UnprovedIPv6 && c.hearsSTUNOverIPv6(ctx) {
		line.Family = 0
	}
	return line
}

func (c *Client) hearsSTUNOverIPv6(ctx context.Context) bool {
	socket, err := c.cfg.Host.OpenUDP()
	if err != nil {
		return false
	}
	defer socket.Close()
	mapping, err := c.locate(ctx, socket, netip.IPv6Unspecified(), netip.Addr{})
	return err == nil && mapping.Addr.Addr().Unmap().Is6() // Through NAT64 they see an address of IPv4.
}

// hasOnlyIPv4 reports whether this machine seems to lack IPv6. It may have a narrow route, by which it has reached a gateway.
func (c *Client) hasOnlyIPv4() bool {
	return !c.servers.Line().ReachedIPv6() && c.cfg.Host.HasOnlyIPv4()
}

// family is reach.Line.Family. Only an answer proves IPv6, since a route may lead nowhere. To doubt it costs some choice, and to trust it a voucher.
func (c *Client) family() uint8 {
	switch {
	case c.hasOnlyIPv4():
		return reach.NoIPv6
	case !c.servers.Line().ReachedIPv6():
		return reach.UnprovedIPv6
	}
	return 0
}
