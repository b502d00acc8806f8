package device

import (
	"context"
	"errors"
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

const (
	// maxConns has room for a portal's 256 streams, and for some that are direct or are ending.
	maxConns = 320
	// socketBuffer is what each holds, each way. It can be small, since a round trip to a program takes microseconds.
	socketBuffer = 32 << 10

	maxReached  = 512
	reachedLife = 2 * time.Minute
)

var tcpOptions = []tcpip.SettableTransportProtocolOption{
	&tcpip.TCPSendBufferSizeRangeOption{Min: socketBuffer, Default: socketBuffer, Max: socketBuffer},
	&tcpip.TCPReceiveBufferSizeRangeOption{Min: socketBuffer, Default: socketBuffer, Max: socketBuffer},
	new(tcpip.TCPModerateReceiveBufferOption(false)),
	new(tcpip.TCPTimeWaitTimeoutOption(time.Millisecond)), // No packet can be late.
}

func (d *device) acceptTCP(request *tcp.ForwarderRequest) {
	if !d.start(d.conns, func() { d.serveTCP(request) }) {
		request.Complete(true)
	}
}

func (d *device) serveTCP(request *tcp.ForwarderRequest) {
	target := targetOf(request.ID())
	if d.isNameServer(target) {
		d.accept(request, d.answerOverTCP)
		return
	}
	site, err := d.dial(d.ctx, "tcp", target.String())
	if err != nil {
		request.Complete(true)
	} else {
		defer context.AfterFunc(d.ctx, func() { tunnel.Abort(site) })()
		if !d.accept(request, func(program net.Conn) { err = tunnel.Join(program, site) }) {
			tunnel.Abort(site)
		}
	}
	if _, refused := errors.AsType[tunnel.Refusal](err); refused {
		d.reached.Remove(target.String())
		d.report(err)
	}
}

// dialTunnel waits until the portal has connected. A program has chosen this address, and tries
// the site's others only if its handshake fails. One that has just been reached is spared the round trip.
func (d *device) dialTunnel(ctx context.Context, network, target string) (net.Conn, error) {
	if when, _ := d.reached.Get(target); network != "tcp" || time.Since(when) < reachedLife {
		return d.Tunnel(ctx, network, target)
	}
	conn, err := d.Tunnel(ctx, network, target+tunnel.ConfirmSuffix)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { tunnel.Abort(conn) })()
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		tunnel.Abort(conn)
		return nil, err
	}
	d.reached.Add(target, time.Now())
	return conn, nil
}

// accept shakes hands with a program, and calls serve if that works. It returns once the stack holds nothing more for it.
func (d *device) accept(request *tcp.ForwarderRequest, serve func(net.Conn)) bool {
	var events waiter.Queue
	endpoint, err := request.CreateEndpoint(&events)
	if request.Complete(err != nil); err != nil {
		return false
	}
	program := programConn{gonet.NewTCPConn(&events, endpoint), endpoint}
	defer context.AfterFunc(d.ctx, program.Abort)()
	serve(program)
	program.Close()
	for pause := time.Millisecond; !program.Fate().Gone() && host.Sleep(d.ctx, pause); {
		pause = min(2*pause, tunnel.FateCheck)
	}
	return true
}

// A programConn does for the stack's connections what [tunnel.Guard] does for the kernel's.
type programConn struct {
	*gonet.TCPConn
	endpoint tcpip.Endpoint
}

func (c programConn) Read(p []byte) (int, error) {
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

func (c programConn) Abort() { c.endpoint.Abort() }

func (c programConn) Fate() tunnel.Fate {
	switch tcp.EndpointState(c.endpoint.State()) {
	case tcp.StateError:
		return tunnel.Failed
	case tcp.StateClose, tcp.StateTimeWait:
		return tunnel.Left
	}
	return tunnel.Present
}
