package connect

import (
	"context"
	"sync/atomic"
	"time"
)

// surveyLife is how long a survey of the line is believed, if the network does not change.
const surveyLife = 2 * time.Minute

// A lineSurvey is one that is under way, or done. It only asks STUN servers, as a browser does for a call:
// any other test of what a border passes would show it who uses Hopscotch.
type lineSurvey struct {
	network context.Context // see presentNetwork
	began   time.Time
	done    chan struct{}
	punches atomic.Bool // see canPunch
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
		s.punches.Store(c.canPunch(s.network))
	})
	return s
}
