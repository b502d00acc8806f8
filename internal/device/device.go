// Package device carries a whole device's TCP, UDP and DNS. It takes the IP packets of a TUN interface or of WireGuard, ends
// their connections in gVisor's stack, and opens a stream for each. Other packets, such as pings, are dropped.
//
// It trusts the system to send it everything: see package capture.
package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/log"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proxy"
	"example.com/hopscotch/internal/proxy/flows"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// MTU suits the interface. No packet crosses a wire, and large ones cost less.
	MTU = 8192
	// IPv4 and IPv6 suit it as addresses. Both are private, and the same for everyone.
	IPv4, IPv6 = "198.18.0.1", "fd68:6f70:7363::1"
	// NameServer is an address for a system that must be given one. The portal answers there.
	NameServer = "198.18.0.2"

	// dialTimeout is how long a program is kept waiting for a tunnel.
	dialTimeout = 2 * time.Minute
	abortEvery  = 5 * time.Millisecond // see Close

	nic tcpip.NICID = 1
)

// gVisor would write to the terminal, about packets that a device chooses. Its packages have kept this logger, so SetTarget is too late.
func init() { log.Log().Emitter = &log.Writer{Next: io.Discard} }

// Config says where the traffic goes.
type Config struct {
	// Tunnel is a client's DialContext.
	Tunnel proxy.DialFunc
	// Direct lists the networks that are reached through Host instead.
	Direct *proxy.Direct
	Host   *host.Host
	// NameServers returns those of the network that the device is on. They may be the
	// censor's, so the portal answers in their place, as it does at any private address.
	NameServers func() []netip.Addr
	// Refused, if not nil, is told why the portal refused a connection, since a reset cannot say.
	Refused func(tunnel.Refusal)
}

// A Stack ends the connections of one device.
type Stack struct {
	Config
	ctx       context.Context
	cancel    context.CancelFunc
	link      *link
	stack     *stack.Stack
	forwarder *tcp.Forwarder
	windows   *windows
	flows     flows.Table

	reached *lru.Cache[string, time.Time]                   // see dialTunnel
	overdue *lru.Cache[context.Context, context.CancelFunc] // see ask
	turns   turns

	mu      sync.Mutex // orders the starting of tasks before the wait for them
	running sync.WaitGroup
}

// Start returns a Stack, which must be closed. It sends packets of at most mtu bytes to out.
func Start(out Outlet, mtu int, cfg Config) (*Stack, error) {
	d := &Stack{Config: cfg, link: newLink(out, mtu), windows: newWindows()}
	d.reached, _ = lru.New[string, time.Time](maxReached)
	d.overdue, _ = lru.NewWithEvict(maxOverdue, func(_ context.Context, end context.CancelFunc) { end() })
	d.flows.Dial, d.flows.Failed = d.dial, d.report
	if err := d.newStack(); err != nil {
		return nil, fmt.Errorf("making the TCP/IP stack: %s", err)
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d, nil
}

// inject gives the stack a packet.
func (d *Stack) inject(view *buffer.View) {
	packet := view.AsSlice()
	copied := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithView(view)})
	defer copied.DecRef()
	var ip header.Network = header.IPv4(packet)
	protocol, valid := header.IPv4ProtocolNumber, header.IPv4(packet).IsValid(len(packet))
	if !valid {
		ip, protocol, valid = header.IPv6(packet), header.IPv6ProtocolNumber, header.IPv6(packet).IsValid(len(packet))
	}
	if !valid {
		return
	}
	if ip.TransportProtocol() == header.TCPProtocolNumber {
		d.windows.see(ip, ip.Payload())
	}
	d.link.InjectInbound(protocol, copied)
}

// Reset ends every connection, and lets no other begin. Until Close, the stack answers each segment with another reset.
func (d *Stack) Reset() {
	d.cancel()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stack.Close()
}

// Close resets every connection, and waits for their streams to end. No call of Deliver may be under way, or follow.
func (d *Stack) Close() {
	d.Reset()
	// A task that had begun may yet start a handshake. That lasts two minutes, and can be ended only from here.
	ending, ended := context.WithCancel(context.Background())
	go func() {
		defer ended()
		d.running.Wait()
	}()
	for host.Sleep(ending, abortEvery) {
		for _, endpoint := range d.stack.RegisteredEndpoints() {
			endpoint.Abort()
		}
	}
	d.stack.Destroy()
	d.flows.Wait()
}

// newStack makes a stack that answers at every address.
func (d *Stack) newStack() tcpip.Error {
	s := stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol, ipv6.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})
	d.stack = s
	for _, option := range tcpOptions {
		if err := s.SetTransportProtocolOption(tcp.ProtocolNumber, option); err != nil {
			return err
		}
	}
	d.forwarder = tcp.NewForwarder(s, 2*leastBuffer, maxConns, d.forward)
	s.SetTransportProtocolHandler(tcp.ProtocolNumber, d.acceptTCP)
	s.SetTransportProtocolHandler(udp.ProtocolNumber, d.acceptUDP)
	s.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nic}, {Destination: header.IPv6EmptySubnet, NIC: nic}})
	return cmp.Or(s.CreateNIC(nic, d.link), s.SetPromiscuousMode(nic, true), s.SetSpoofing(nic, true))
}

// begin adds a task for Close to wait for, unless that is ending.
func (d *Stack) begin() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ctx.Err() != nil {
		return false
	}
	d.running.Add(1)
	return true
}

func (d *Stack) dial(ctx context.Context, network, target string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return d.Direct.Route(d.Host, d.dialTunnel)(ctx, network, target)
}

func (d *Stack) report(err error) {
	if refusal, ok := errors.AsType[tunnel.Refusal](err); ok && d.Refused != nil {
		d.Refused(refusal)
	}
}

// targetOf returns where a program has sent a packet.
func targetOf(id stack.TransportEndpointID) netip.AddrPort {
	ip, _ := netip.AddrFromSlice(id.LocalAddress.AsSlice())
	return netip.AddrPortFrom(ip, id.LocalPort)
}
