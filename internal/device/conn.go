package device

import (
	"context"
	"io"
	"net"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

// A programConn does for the stack's connections what [tunnel.Guard] does for the kernel's.
type programConn struct {
	*gonet.TCPConn
	endpoint tcpip.Endpoint
	readable chan struct{}
	windows  *windows
	window   *window
	hasTurn  bool // see windows.turns; only the copy to the program uses it
}

func newProgramConn(endpoint tcpip.Endpoint, events *waiter.Queue, ws *windows, w *window) *programConn {
	c := &programConn{gonet.NewTCPConn(events, endpoint), endpoint, make(chan struct{}, 1), ws, w, false}
	const ends = waiter.EventHUp | waiter.EventErr
	events.EventRegister(new(waiter.NewFunctionEntry(ends|waiter.ReadableEvents, func(waiter.EventMask) { host.Wake(c.readable) })))
	events.EventRegister(new(waiter.NewFunctionEntry(ends, func(waiter.EventMask) { host.Wake(w.changed) })))
	return c
}

// AwaitRead waits until Read would not.
func (c *programConn) AwaitRead() {
	for c.endpoint.Readiness(waiter.ReadableEvents) == 0 {
		<-c.readable
	}
}

func (c *programConn) Read(p []byte) (int, error) {
	if options, share := c.endpoint.SocketOptions(), 2*int64(c.windows.share()); options.GetReceiveBufferSize() != share {
		options.SetReceiveBufferSize(share, true) // The stack offers half as its window.
	}
	n, err := c.TCPConn.Read(p)
	if err == io.EOF {
		if c.Fate() == tunnel.Failed { // The stack reports a reset only once, perhaps to Write.
			return n, syscall.ECONNRESET
		}
		c.endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(tunnel.FateCheck))) // to tell a close from a half-close
		c.endpoint.SocketOptions().SetKeepAlive(true)
	}
	return n, err
}

func (c *programConn) Write(p []byte) (int, error) {
	defer c.endTurn()
	// A device that acknowledges what it was never sent misleads windows, but not the stack.
	if options, share := c.endpoint.SocketOptions(), 2*int64(c.windows.share()); options.GetSendBufferSize() != share {
		options.SetSendBufferSize(share, true)
	}
	c.windows.room(c.window, len(p))
	return c.TCPConn.Write(p)
}

func (c *programConn) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.windows.turns
	}
}

func (c *programConn) Abort() { c.endpoint.Abort() }

// Flush implements [tunnel.Flusher]. The program has room for all that the stack holds, so its reading is not waited for.
func (c *programConn) Flush(patience time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), min(patience, flushTimeout))
	defer cancel()
	for !c.Fate().Gone() && c.windows.unacknowledged(c.window) && host.Await(ctx, flushTimeout, c.window.changed, nil) {
	}
}

// flushTimeout leaves time for a packet to be lost several times over.
const flushTimeout = 5 * time.Second

func (c *programConn) Fate() tunnel.Fate {
	switch tcp.EndpointState(c.endpoint.State()) {
	case tcp.StateError:
		return tunnel.Failed
	case tcp.StateClose, tcp.StateTimeWait:
		return tunnel.Left
	}
	return tunnel.Present
}

// awaitRoom waits until the program will take more, or has gone.
func (c *programConn) awaitRoom() {
	for !c.Fate().Gone() && c.windows.room(c.window, 0) <= 0 {
		<-c.window.changed
	}
}

// A pacedSite is read no faster than its program takes the bytes. See [windows].
type pacedSite struct {
	net.Conn
	program *programConn
}

func (s pacedSite) AwaitRead() {
	s.program.awaitRoom()
	if stream, ok := s.Conn.(interface{ AwaitRead() }); ok {
		stream.AwaitRead()
		s.program.windows.turns <- struct{}{}
		s.program.hasTurn = true
	}
}

func (s pacedSite) Read(p []byte) (int, error) {
	room := s.program.windows.room(s.program.window, 0)
	n, err := s.Conn.Read(p[:min(len(p), max(room, 1))])
	if n == 0 {
		s.program.endTurn()
	}
	return n, err
}

func (s pacedSite) Taken() int64 {
	if stream, ok := s.Conn.(interface{ Taken() int64 }); ok {
		return stream.Taken()
	}
	return 0
}

func (s pacedSite) Abort()                       { tunnel.Abort(s.Conn) }
func (s pacedSite) Fate() tunnel.Fate            { return tunnel.FateOf(s.Conn) }
func (s pacedSite) CloseWrite() error            { return tunnel.CloseWrite(s.Conn) }
func (s pacedSite) Flush(patience time.Duration) { tunnel.Flush(s.Conn, patience) }
