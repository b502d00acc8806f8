package device

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

// maxDiverted bounds the connections to a Diverter's listener.
const maxDiverted = 64

// A Diverter is a TUN that cannot be given some of the machine's DNS queries, and has them
// come to sockets instead. Both are nil if there are none. Closing the TUN closes them.
type Diverter interface {
	NameSockets() (net.PacketConn, net.Listener)
}

// answerDiverted returns at once.
func (d *Stack) answerDiverted(datagrams net.PacketConn, streams net.Listener) {
	if datagrams == nil {
		return
	}
	d.running.Go(func() {
		for buf := make([]byte, tunnel.MaxDatagram); d.ctx.Err() == nil; {
			if n, from, err := datagrams.ReadFrom(buf); err == nil && isOwn(from) {
				d.answerOverUDP(slices.Clone(buf[:n]), func(answer []byte) { datagrams.WriteTo(answer, from) })
			}
		}
	})
	places := make(chan struct{}, maxDiverted)
	d.running.Go(func() {
		host.Serve(d.ctx, streams, func(ctx context.Context, program net.Conn) {
			if !isOwn(program.RemoteAddr()) {
				return
			}
			select {
			case places <- struct{}{}:
				d.answerOverTCP(program)
				<-places
			default:
			}
		})
	})
}

// isOwn reports whether an address is this machine's. The firewall lets listed neighbours in too.
func isOwn(addr net.Addr) bool {
	from, _ := netip.ParseAddrPort(addr.String())
	own, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(own, func(a net.Addr) bool {
		prefix, _ := netip.ParsePrefix(a.String())
		return prefix.Addr() == from.Addr().WithZone("")
	})
}
