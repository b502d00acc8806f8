package host

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"example.com/hopscotch/internal/carrier"
)

// noKeepAlive turns off TCP's keep-alives. Go sends one every 15 s, a rhythm
// that would be common to all relays.
const noKeepAlive = -1

// Sockets returns the host's network as carriers use it.
//
// Whoever replaces TCP's dialer or listener means all traffic to go that way. So
// such a host has no UDP, unless that is replaced too. With a proxy, UDP goes
// through it, or fails with [carrier.ErrNoSocket] if the proxy will not have it.
func (h *Host) Sockets() carrier.Sockets {
	if h == nil {
		h = &Host{}
	}
	prepare := func(network, addr string, c syscall.RawConn) error {
		return errors.Join(preferBBR(network, addr, c), deferPortChoice(network, addr, c))
	}
	sockets := carrier.Sockets{
		DialTCP: func(ctx context.Context, addr string) (net.Conn, error) {
			return h.dialTCP(ctx, &net.Dialer{KeepAlive: noKeepAlive, Control: prepare}, addr)
		},
		ListenTCP: func(addr string) (net.Listener, error) {
			return h.listenTCP(&net.ListenConfig{KeepAlive: noKeepAlive, Control: preferBBR}, addr)
		},
		DialUDP:   h.DialUDPFunc,
		ListenUDP: h.ListenUDPFunc,
	}
	if sockets.DialUDP == nil && h.DialFunc == nil {
		sockets.DialUDP = h.dialUDP
	}
	if sockets.ListenUDP == nil && h.ListenFunc == nil {
		sockets.ListenUDP = listenUDP
	}
	return sockets
}

func (h *Host) dialUDP(ctx context.Context, addr string) (net.Conn, error) {
	if h.Proxy != nil {
		return h.associate(ctx, addr)
	}
	return h.dialUDPDirectly(ctx, addr)
}

func (h *Host) dialUDPDirectly(ctx context.Context, addr string) (net.Conn, error) {
	var direct net.Dialer
	if h.Bind.IsValid() {
		direct.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(h.Bind, 0))
	}
	return direct.DialContext(ctx, "udp", addr)
}

func listenUDP(addr string) (net.PacketConn, error) { return net.ListenPacket("udp", addr) }
