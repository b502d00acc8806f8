package tunnel

// When a client's new connection leads to another portal, it opens a new session there. It
// reaches each earlier session through a stream of the new one, which names the old portal
// by its key. The new portal forwards that stream as a relay would, and is trusted no more
// than a relay: inside it the client runs TLS to the old operator's key, and resumes.

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel/resumable"
)

const (
	// maxEarlier bounds the sessions that a client keeps at portals that it has left.
	maxEarlier = 3
	// handoverTimeoutFactor is how long the old portal has to answer, as a multiple of the time
	// after which an answer is late. Its streams are then broken, so that applications can retry.
	handoverTimeoutFactor = 6
	// maxAhead is the most that a portal can have queued for its client.
	maxAhead = resumable.Window
	// trickle is less than any line delivers while an answer is awaited, if there is a queue.
	trickle = 1 << 10
	// handoverPause is the least wait between tries. It doubles up to maxHandoverPause.
	handoverPause, maxHandoverPause = 125 * time.Millisecond, 4 * time.Second
	// finishedCheckInterval is how often an earlier session is checked for open streams.
	finishedCheckInterval = 2 * time.Second
)

// A handover keeps an earlier session attached through the present one.
type handover struct{ session, through *session }

// run returns when ctx ends, as it does when another session becomes the present one,
// or when it has closed the session.
func (h handover) run(ctx context.Context) {
	for pause := handoverPause; !h.session.finished(); pause = min(2*pause, maxHandoverPause) {
		before := h.through.latest.Load()
		err := h.try(ctx)
		oldPortalFailed := err != nil && !errors.Is(err, ErrNoRoom) && !errors.Is(err, ErrRelayFull)
		// Give the session up only if the connection to the new portal works, and so is not to blame.
		if oldPortalFailed && h.through.status().State == Up && h.through.latest.Load() == before && ctx.Err() == nil {
			break
		}
		if !host.Sleep(ctx, pause+rand.N(pause)) {
			return
		}
	}
	h.session.stream.Close()
}

// try resumes the session. If that works it returns nil, once the stream that
// carries it has broken or the session is finished.
func (h handover) try(ctx context.Context) error {
	stream, err := h.through.open(PortalTarget + string(h.session.portal.key[:]))
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Abort)()
	shaking, shaken := context.WithCancel(ctx)
	go func() {
		if h.awaitSilence(shaking) {
			stream.Abort()
		}
	}()
	inner, _, err := handshakeWithPortal(&noRoomReader{Conn: stream}, h.session.portal.operator)
	if shaken(); err != nil {
		return err
	}
	pace := h.through.latest.Load()
	conn := &resumable.Conn{Transport: inner, Closer: stream, Timing: pace.timing, LateAfter: pace.lateAfter}
	if !h.session.stream.Connect(ctx, h.session.id, conn) {
		return nil
	}
	go conn.Run() // It ends with the stream.
	for host.Sleep(conn.Context(), finishedCheckInterval) {
		if h.session.finished() {
			h.session.stream.Close()
		}
	}
	return nil
}

// awaitSilence returns true once the old portal's answer is overdue, and false if ctx ends first. Time counts only
// while the present session works, and is not delivering bytes that the answer could be waiting behind.
func (h handover) awaitSilence(ctx context.Context) bool {
	start := h.through.stream.Status().Received
	for {
		pace, before := h.through.latest.Load(), h.through.stream.Status().Received
		if !host.Sleep(ctx, handoverTimeoutFactor*pace.lateAfter) {
			return false
		}
		now := h.through.stream.Status().Received
		works := h.through.status().State == Up && h.through.latest.Load() == pace
		if h.session.finished() || works && (now-before < trickle || now-start > maxAhead) {
			return true
		}
	}
}
