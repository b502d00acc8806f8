package tunnel

// When a client's new connection leads to another portal, it opens a new session there. It
// reaches each earlier session through a stream of the new one, which names the old portal
// by its key. The new portal forwards that stream as a relay would, and is trusted no more
// than a relay: inside it the client runs TLS to the old operator's key, and resumes.
//
// Silence shows nothing of the old portal, whose answers queue behind all that the new session
// carries. So a handover has no timer: it ends on proof, or with the session's own two minutes.

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel/resumable"
)

const (
	// maxEarlier bounds the sessions that a client keeps at portals that it has left.
	maxEarlier = 3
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
	ctx, stop := context.WithCancel(ctx)
	var trying sync.WaitGroup
	defer trying.Wait()
	defer stop()
	trying.Go(func() { h.keepTrying(ctx) })
	for host.Await(ctx, finishedCheckInterval, h.session.stream.Done(), nil) {
		if h.session.finished() {
			h.session.stream.Close()
			return
		}
	}
}

// keepTrying returns when ctx ends, or when it has closed a session whose portal has stopped.
// One that has restarted says itself that the session is gone.
func (h handover) keepTrying(ctx context.Context) {
	for pause := handoverPause; ; pause = min(2*pause, maxHandoverPause) {
		began := time.Now()
		switch err := h.try(ctx); {
		case ctx.Err() != nil:
		case errors.Is(err, ErrRefused), errors.Is(err, ErrNotAllowed), errors.Is(err, errWrongPortal):
			h.session.stream.Close()
			return
		case time.Since(began) > maxHandoverPause:
			pause = handoverPause
		}
		if !host.Sleep(ctx, pause+rand.N(pause)) {
			return
		}
	}
}

// try resumes the session. If that works it returns nil, once the stream that carries it has ended.
func (h handover) try(ctx context.Context) error {
	stream, err := h.through.open(0, PortalTarget+string(h.session.portal.key[:]))
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Abort)()
	inner, _, err := handshakeWithPortal(&noRoomReader{Conn: stream}, h.session.portal.operator)
	if err != nil {
		return err
	}
	pace := h.through.latest.Load()
	conn := &resumable.Conn{Transport: inner, Closer: stream, Timing: pace.timing, LateAfter: pace.lateAfter, Nested: true}
	if h.session.stream.Connect(ctx, h.session.id, conn) {
		conn.Run()
	}
	return nil
}
