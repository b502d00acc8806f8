package device

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

const (
	maxReached  = 512
	reachedLife = 2 * time.Minute
)

var tcpOptions = []tcpip.SettableTransportProtocolOption{
	&tcpip.TCPSendBufferSizeRangeOption{Min: leastBuffer, Default: 2 * mostBuffer, Max: 2 * mostBuffer},
	&tcpip.TCPReceiveBufferSizeRangeOption{Min: leastBuffer, Default: 2 * leastBuffer, Max: 2 * mostBuffer},
	new(tcpip.TCPModerateReceiveBufferOption(false)),
	new(tcpip.TCPTimeWaitTimeoutOption(time.Millisecond)), // No packet can be late.
}

// acceptTCP is given the segments that belong to no connection. Those that it does not take are answered with a reset.
func (d *Stack) acceptTCP(id stack.TransportEndpointID, packet *stack.PacketBuffer) bool {
	syn := header.TCP(packet.TransportHeader().Slice())
	if !syn.Flags().Contains(header.TCPFlagSyn) || int(syn.DataOffset()) != len(syn) { // The stack has yet to check that length.
		return false
	}
	if !d.windows.add(id, syn) {
		return true // The system sends it again, as to a busy server. Places are often held by connections that are just ending.
	}
	taken := d.forwarder.HandlePacket(id, packet)
	if !taken {
		d.windows.remove(id)
	}
	return taken
}

// forward is called on a goroutine of the request's own.
func (d *Stack) forward(request *tcp.ForwarderRequest) {
	defer d.windows.remove(request.ID())
	if !d.begin() {
		request.Complete(true)
		return
	}
	defer d.running.Done()
	d.serveTCP(request)
}

func (d *Stack) serveTCP(request *tcp.ForwarderRequest) {
	target := targetOf(request.ID())
	if d.isNameServer(target) {
		d.accept(request, func(program *programConn) { d.answerOverTCP(program) })
		return
	}
	site, err := d.dial(d.ctx, "tcp", target.String())
	if err != nil {
		request.Complete(true)
	} else {
		defer context.AfterFunc(d.ctx, func() { tunnel.Abort(site) })()
		if !d.accept(request, func(program *programConn) { err = tunnel.Join(program, pacedSite{site, program}) }) {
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
func (d *Stack) dialTunnel(ctx context.Context, network, target string) (net.Conn, error) {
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
func (d *Stack) accept(request *tcp.ForwarderRequest, serve func(*programConn)) bool {
	window := d.windows.get(request.ID())
	var events waiter.Queue
	endpoint, err := request.CreateEndpoint(&events)
	if request.Complete(err != nil); err != nil {
		return false
	}
	program := newProgramConn(endpoint, &events, d.windows, window)
	defer context.AfterFunc(d.ctx, program.Abort)()
	serve(program)
	program.Close()
	for !program.Fate().Gone() && host.Await(d.ctx, tunnel.FateCheck, window.changed, nil) {
	}
	return true
}
