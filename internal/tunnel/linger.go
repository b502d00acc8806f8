package tunnel

// A kernel throws away what it holds for a socket: at once if that is reset, and within minutes if it
// is closed and its reader is slow. So a socket stays open until its last bytes have left.

import (
	"context"
	"io"
	"net"
	"time"

	"example.com/hopscotch/internal/host"
)

// A Flusher is a connection that may still hold bytes after Write has returned, and loses them if it is aborted.
type Flusher interface {
	// Flush waits until the other end has them, or has gone. It gives up if they stand still for patience.
	Flush(patience time.Duration)
}

// Flush keeps an [Abort] that follows from overtaking what was written to conn.
func Flush(conn net.Conn, patience time.Duration) {
	if c, ok := conn.(Flusher); ok {
		c.Flush(patience)
	}
}

// AbortAfterAnswer resets a program's connection, once the program has been given all that came for it.
func AbortAfterAnswer(conn net.Conn) {
	Flush(conn, leftStall)
	Abort(conn)
}

// Flush implements [Flusher].
func (s *socket) Flush(patience time.Duration) {
	s.awaitEmpty(s.open, unacknowledged, patience, stuckAfter, s.keepsWriting)
}

func (s *socket) hasWritten() bool { return unread(s.tcp) > 0 }

// keepsWriting throws away what is unread, and reports whether more comes. Only a reset may follow, since a close would now seem to accept those bytes.
func (s *socket) keepsWriting() bool {
	n := unread(s.tcp)
	if n == 0 {
		return false
	}
	s.tcp.SetReadDeadline(time.Now().Add(time.Second))
	_, err := io.CopyN(io.Discard, s.tcp, int64(n))
	return err != nil || !host.Sleep(s.open, time.Second) || s.hasWritten()
}

// awaitEmpty waits until the kernel's queue is empty, or has stood still for patience. It has
// only unreadPatience if the other end may be stuck in a write, which only a reset ends.
func (s *socket) awaitEmpty(ctx context.Context, queue func(tcpSocket) int, patience, unreadPatience time.Duration, mayBeStuck func() bool) {
	left, since := queue(s.tcp), time.Now()
	for pause := time.Millisecond; left > 0 && !disconnected(s.tcp); pause = min(2*pause, time.Second) {
		stalled := time.Since(since)
		if stalled >= patience || stalled >= unreadPatience && mayBeStuck() || !host.Sleep(ctx, pause) {
			return
		}
		if now := queue(s.tcp); now < left {
			left, since = now, time.Now()
		}
	}
}

// A WaitingRoom bounds the sockets that only wait for the kernel. It calls wait, with a context that ends with ctx or when the place is needed.
type WaitingRoom func(ctx context.Context, wait func(context.Context))

// Linger makes the Close of a connection from [Guard] wait, in room, until the kernel has sent everything.
// It gives up if the bytes stand still for [leftStall], or if conn itself is closed or aborted.
func Linger(conn net.Conn, room WaitingRoom) net.Conn { return linger(conn, room, leftStall) }

// LingerForProgram is [Linger], but soon gives up on an end that has sent bytes which nobody will read.
// A site gets longer, since its upload's sender could not be told.
func LingerForProgram(conn net.Conn, room WaitingRoom) net.Conn {
	return linger(conn, room, stuckAfter)
}

// stuckAfter is how long a program may read nothing, while it has sent bytes that nobody will read.
const stuckAfter = 8 * time.Second

func linger(conn net.Conn, room WaitingRoom, unreadPatience time.Duration) net.Conn {
	if s, ok := conn.(*socket); ok {
		return lingering{s, room, unreadPatience}
	}
	return conn
}

type lingering struct {
	*socket
	room           WaitingRoom
	unreadPatience time.Duration
}

func (l lingering) Flush(patience time.Duration) { l.await(unacknowledged, patience, l.keepsWriting) }

func (l lingering) Close() error {
	l.closing.Do(func() { l.tcp.SetLinger(-1) }) // All has been written, so the kernel may finish if this process dies.
	l.await(unsent, leftStall, l.hasWritten)
	return l.socket.Close()
}

func (l lingering) await(queue func(tcpSocket) int, patience time.Duration, mayBeStuck func() bool) {
	if queue(l.tcp) > 0 {
		l.room(l.open, func(ctx context.Context) { l.awaitEmpty(ctx, queue, patience, l.unreadPatience, mayBeStuck) })
	}
}
