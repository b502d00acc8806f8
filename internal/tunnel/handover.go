package tunnel

// A client that moves to another portal opens a new session there. It reaches each
// earlier session through a stream of the new one, which names the old portal by its
// key. The new portal passes that stream on as a relay would, and is trusted no more
// than one: inside it the client runs TLS to the old operator's key, and resumes.

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
)

const (
	// maxEarlier bounds the sessions that a client keeps at portals that it has left.
	maxEarlier = 3
	// handoverPatience is how long the old portal has to answer, as a multiple of the
	// time after which an answer is late. Broken streams are better than silent ones.
	handoverPatience = 6
	// handoverPause is the least wait between tries. It doubles up to maxHandoverPause.
	handoverPause, maxHandoverPause = 125 * time.Millisecond, 4 * time.Second
	// finishedEvery is how often an earlier session is looked at, to see if it can end.
	finishedEvery = 2 * time.Second

	// portalTarget, and then a portal's key, is the target of a stream to that portal.
	portalTarget = "portal "
)

// A handover keeps an earlier session attached through the present one.
type handover struct {
	session, through *session
	lateAfter        time.Duration
	rhythm           rhythm
}

// run returns when ctx ends, as it does with the client's connection, or when it has
// closed the session.
func (h handover) run(ctx context.Context) {
	for pause := handoverPause; !h.session.finished(); pause = min(2*pause, maxHandoverPause) {
		err := h.try(ctx)
		oldPortalFailed := err != nil && !errors.Is(err, ErrNoRoom) && !errors.Is(err, ErrRelayFull)
		// Nothing can be said of the old portal unless the way to the new one works.
		if oldPortalFailed && h.through.status().State == Up && ctx.Err() == nil {
			break
		}
		if !host.Sleep(ctx, pause+rand.N(pause)) {
			return
		}
	}
	h.session.mux.Close()
}

// try resumes the session. If that works it returns nil, once the stream that
// carries it has broken or the session is finished.
func (h handover) try(ctx context.Context) error {
	stream, err := h.through.open(ctx, portalTarget+string(h.session.portal.key[:]))
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Abort)()
	stream.SetDeadline(time.Now().Add(handoverPatience * h.lateAfter))
	inner, _, err := handshakeWithPortal(&mayBeFull{Conn: stream}, h.session.portal.operator)
	if err != nil {
		return err
	}
	stream.SetDeadline(time.Time{})
	a := &attachment{conn: inner, closer: stream, rhythm: h.rhythm, lateAfter: h.lateAfter}
	if !h.session.attach(ctx, a) {
		return nil
	}
	go a.run() // It ends with the stream.
	for host.Sleep(a.alive, finishedEvery) {
		if h.session.finished() {
			h.session.mux.Close()
		}
	}
	return nil
}

// A PassFunc copies a client's stream to and from another portal, until ctx ends. That
// portal gives it to [Server.Serve], with [Origin.Portal] set. An error, which may be a
// [Refusal], says that the copying never began.
type PassFunc func(ctx context.Context, portal record.Key, owner quota.Owner, stream net.Conn) error

// namedPortal returns the portal that a target names, if it names one.
func namedPortal(target string) (portal record.Key, ok bool) {
	key, ok := strings.CutPrefix(target, portalTarget)
	copy(portal[:], key)
	return portal, ok && len(key) == len(portal)
}

// pass joins a client's stream to another portal. That lasts only while the client's
// present connection does, and that must come from a relay. So sessions cannot be
// nested, to have portals carry the same bytes many times.
func (s *Server) pass(stream *metered, portal record.Key) {
	session := stream.session
	session.mu.Lock()
	direct, connection := session.direct, session.latest.alive
	session.mu.Unlock()
	if !direct || s.cfg.Pass == nil {
		stream.refuse(ErrNotAllowed)
	} else if err := s.cfg.Pass(connection, portal, *session.owner.Load(), stream); err != nil {
		stream.refuse(refusalFor(err))
	}
}
