package connect

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/client/internal/survey"
)

// surveyLife is how long a survey of the line is believed, if the network does not change.
const surveyLife = 2 * time.Minute

// A lineSurvey is one that is under way, or done.
type lineSurvey struct {
	network context.Context // see presentNetwork
	began   time.Time
	done    chan struct{}
	strict  bool
	punches atomic.Bool // see canPunch
}

// surveyLine returns a recent survey, or begins one. It returns nil if no front has been reached on this
// network. It is called, with the lock held, once a voucher may soon be spent, so that a move seldom waits for it.
func (c *Client) surveyLine() *lineSurvey {
	if s := c.survey; s != nil && s.network.Err() == nil && time.Since(s.began) < surveyLife {
		return s
	}
	meter := c.servers.Line()
	front := meter.LastFront()
	if front == "" || c.ctx.Err() != nil {
		return nil
	}
	s := &lineSurvey{network: c.onNetwork, began: time.Now(), done: make(chan struct{})}
	c.survey = s
	c.wg.Go(func() {
		defer close(s.done)
		var beside sync.WaitGroup
		defer beside.Wait()
		beside.Go(func() { s.punches.Store(c.canPunch(s.network)) })
		ctx, cancel := context.WithTimeout(s.network, survey.Patience(meter.Read().RTT))
		defer cancel()
		s.strict = survey.IsStrict(ctx, c.cfg.Host.Dial, front)
	})
	return s
}

// claimsStrictLine reports whether to ask for a relay that a strict line can reach.
func (c *Client) claimsStrictLine(ctx context.Context) bool {
	if c.servers.Line().LastFront() == "" {
		c.servers.Connect(ctx) // If this fails, so will the request.
	}
	c.mu.Lock()
	s, tlsFails := c.surveyLine(), c.wallet.Failures.TLSKeepsFailing(c.clock.Now())
	c.mu.Unlock()
	if s == nil || tlsFails {
		return !tlsFails
	}
	select {
	case <-s.done:
		return s.strict
	case <-ctx.Done():
		return true
	}
}
