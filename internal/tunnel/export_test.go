package tunnel

import (
	"context"
	"time"

	"example.com/hopscotch/internal/tunnel/resumable"
)

// The tests need package tunnelserver, which imports this one, so they are in tunnel_test.

const MaxEarlier, HoldOff = maxEarlier, holdOff

var ErrWrongPortal = errWrongPortal

func (c *Client) Present() *session { return c.present }

func (s *session) ID() *resumable.SessionID  { return &s.id }
func (s *session) Stream() *resumable.Stream { return s.stream }

func (s *session) Open(_ context.Context, target string) (*Stream, error) {
	return s.open(0, target)
}

func (c *Conn) LateAfter() time.Duration { return c.lateAfter }

func (s *session) Finished() bool { return s.finished() }

const ShareAfter = shareAfter

// Openings counts the hellos that dials may share.
func (c *Client) Openings() int {
	c.openings.mu.Lock()
	defer c.openings.mu.Unlock()
	return len(c.openings.pending)
}
