package tunnel

// When a client's new connection leads to another portal, it opens a new session there. It
// reaches each earlier session through a stream of the new one, which names the old portal
// by its key. The new portal forwards that stream as a relay would, and is trusted no more
// than a relay: inside it the client runs TLS to the old operator's key, and resumes.
//
// Silence shows nothing of the old portal, whose answers queue behind all that the new session
// carries. So a handover has no timer: it ends on proof, or with the session's own two minutes.
// Only a stream that the old portal is not known to have heard of ends sooner. To its application it is a connection that is still being made.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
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
	// openingWait is the least time for which such a stream waits, while the new portal answers and the old does not.
	openingWait = 2 * heardWithin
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
	for vain := time.Duration(0); host.Await(ctx, finishedCheckInterval, h.session.stream.Done(), nil); {
		old, present := h.session.stream.Status(), h.through.status()
		if old.Answered && !old.Lost {
			vain = 0
		} else if present.Answered && present.State == Up {
			vain += finishedCheckInterval
		}
		if vain >= max(openingWait, 6*h.through.latest.Load().lateAfter) {
			h.session.unheard.abort(old)
		}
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

// unheard has the streams of a session that were opened after all that its portal has acknowledged. It is safe for concurrent use.
type unheard struct {
	mu      sync.Mutex
	streams []unheardStream
}

type unheardStream struct {
	*Stream
	after uint64 // so many bytes of the session
}

// add takes a new stream, and the session's status from just before that was opened.
func (u *unheard) add(s *Stream, session resumable.Status) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.forgetHeard(session)
	u.streams = append(u.streams, unheardStream{s, session.Acked + uint64(session.Unacked)})
}

func (u *unheard) forgetHeard(session resumable.Status) {
	heard := 0
	for heard < len(u.streams) && u.streams[heard].after < session.Acked {
		heard++
	}
	u.streams = slices.Delete(u.streams, 0, heard)
}

func (u *unheard) abort(session resumable.Status) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.forgetHeard(session)
	for _, s := range u.streams {
		if !s.Answered() {
			s.Abort()
		}
	}
	u.streams = nil
}
