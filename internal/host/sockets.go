package host

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"example.com/hopscotch/internal/carrier"
)

// noKeepAlive turns off TCP's keep-alives. Go sends one every 15 s, a pattern
// that would be common to all relays.
const noKeepAlive = -1

// DialResetting is Dial, for a caller that will say by SetLinger when closing may be clean. Until then
// it is a reset, so that a process that dies while it dials leaves nothing that looks like an empty message.
func (h *Host) DialResetting(ctx context.Context, addr string) (net.Conn, error) {
	prepare := func(network, addr string, c syscall.RawConn) error {
		return errors.Join(resetOnClose(network, addr, c), deferPortChoice(network, addr, c))
	}
	return h.dialTCP(ctx, &net.Dialer{Control: prepare}, addr)
}

// Sockets returns the host's network as carriers use it.
//
// UDP must not bypass a proxy, or a caller's replacement for TCP. So a host that has
// either has no UDP, unless the caller has supplied that too.
func (h *Host) Sockets() carrier.Sockets {
	if h == nil {
		h = &Host{}
	}
	prepare := func(network, addr string, c syscall.RawConn) error {
		return errors.Join(preferBBR(network, addr, c), deferPortChoice(network, addr, c))
	}
	sockets := carrier.Sockets{
		DialTCP: func(ctx context.Context, addr string) (net.Conn, error) {
			return KeepQueueShort(h.dialTCP(ctx, &net.Dialer{KeepAlive: noKeepAlive, Control: prepare}, addr))
		},
		ListenTCP: func(addr string) (net.Listener, error) {
			ln, err := h.listenTCP(&net.ListenConfig{KeepAlive: noKeepAlive, Control: preferBBR}, addr)
			if err != nil {
				return nil, err
			}
			return shortQueueing{ln}, nil
		},
		DialUDP:   h.DialUDPFunc,
		ListenUDP: h.ListenUDPFunc,
	}
	if sockets.DialUDP == nil && h.DialFunc == nil && h.Proxy == nil {
		sockets.DialUDP = h.dialUDP
	}
	if sockets.ListenUDP == nil && h.ListenFunc == nil {
		sockets.ListenUDP = h.listenUDP
	}
	return sockets
}

// OpenUDP returns a new socket that can send to any address. It never bypasses a proxy, or a replacement for dialling.
func (h *Host) OpenUDP() (net.PacketConn, error) {
	if h == nil {
		h = &Host{}
	}
	local, listen := ":0", h.Sockets().ListenUDP
	if h.Bind.IsValid() {
		local = netip.AddrPortFrom(h.Bind, 0).String()
	} else if h.Bind6.IsValid() { // A socket for both families would not heed it.
		local = netip.AddrPortFrom(cmp.Or(h.source(anyIPv4), h.Bind6), 0).String()
	}
	if listen == nil || h.ListenUDPFunc == nil && (h.DialFunc != nil || h.DialUDPFunc != nil || h.Proxy != nil) {
		return nil, carrier.ErrNoSocket
	}
	return listen(local)
}

// LookupNetIP is that of a [net.Resolver]. It does not go through the proxy.
func (h *Host) LookupNetIP(ctx context.Context, network, name string) ([]netip.Addr, error) {
	if h != nil && h.LookupFunc != nil {
		return h.LookupFunc(ctx, network, name)
	}
	return h.usualResolver().LookupNetIP(ctx, network, name)
}

// LacksBBR reports whether the host's TCP is known to take every lost packet for congestion.
func (h *Host) LacksBBR() bool {
	if h != nil && h.ListenFunc != nil {
		return h.NoBBR
	}
	return !hasBBR()
}

func (h *Host) dialUDP(ctx context.Context, addr string) (net.Conn, error) {
	return h.dialDirect(ctx, h.udpDialer(), "udp", addr)
}

func (h *Host) udpDialer() *net.Dialer {
	d := new(net.Dialer)
	if h.escape(d); h.Bind.IsValid() {
		d.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(h.Bind, 0))
	}
	return d
}

// HasOnlyIPv4 reports whether the system has a route to the internet over IPv4, and none over IPv6. It sends
// nothing. It is false where that cannot be known, as behind a proxy, and for a route that leads nowhere.
func (h *Host) HasOnlyIPv4() bool {
	if h == nil {
		h = &Host{}
	}
	if h.OnlyIPv4Func != nil {
		return h.OnlyIPv4Func()
	}
	return h.DialFunc == nil && h.Proxy == nil && h.routed(anyIPv4) && !h.routed(anyIPv6)
}

// KnowsItsRoutes reports whether HasOnlyIPv4 has anything to go by.
func (h *Host) KnowsItsRoutes() bool {
	return h == nil || h.OnlyIPv4Func != nil || h.DialFunc == nil && h.Proxy == nil
}

func (h *Host) listenUDP(addr string) (net.PacketConn, error) {
	return (&net.ListenConfig{Control: h.protecting(nil)}).ListenPacket(context.Background(), "udp", addr)
}
