package tunnel

import (
	"context"
	"slices"

	"example.com/hopscotch/internal/carrier"
)

// Dial is [Dial], except that a portal at which the client has a session is never too full for it.
func (c *Client) Dial(ctx context.Context, dialer carrier.Dialer, route Route, progress func(Stage)) (*Conn, error) {
	conn, err := c.openings.dial(ctx, dialer, route, progress)
	if err != nil {
		return nil, err
	}
	return c.ifAdmitted(conn)
}

// ifAdmitted returns conn if its portal will take or resume a session, and otherwise closes it.
func (c *Client) ifAdmitted(conn *Conn) (*Conn, error) {
	if err := conn.refusal(); err != nil && (err != ErrPortalFull || !c.hasPlaceAt(conn.portal)) {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// hasPlaceAt reports whether Use would resume a session at a full portal.
func (c *Client) hasPlaceAt(portal portalID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.sessions(), func(s *session) bool {
		return s.portal == portal && (!s.finished() || s == c.present && s.stream.Status().Err == nil)
	})
}

// goesOnOver reports whether to resume the session on conn. One that is finished is worth keeping only for its place.
func (s *session) goesOnOver(conn *Conn) bool {
	return s.portal == conn.portal && (!s.finished() || conn.refusal() == ErrPortalFull && s.stream.Status().Err == nil)
}

// refusal returns why the portal will take no new session, or nil.
func (c *Conn) refusal() error {
	switch vacancy := c.TLS.OCSPResponse(); {
	case len(vacancy) == 0:
		return errProtocol
	case Vacancy(vacancy[0]) == HasRoom:
		return nil
	case Vacancy(vacancy[0]) == NotInService:
		return ErrNotInService
	}
	return ErrPortalFull // or a reason that only a later revision knows
}
