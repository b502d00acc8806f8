package host

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// These addresses are kept for examples, so only a default route covers them.
const anyIPv4, anyIPv6 = "192.0.2.1:443", "[2001:db8::1]:443"

// routed reports whether the system has a route to addr. It sends nothing.
func (h *Host) routed(addr string) bool { return h.source(addr).IsValid() }

// source returns the address that a connection to addr would leave from, or zero if there is no route.
func (h *Host) source(addr string) netip.Addr {
	conn, err := h.dialBound(context.Background(), h.udpDialer(), "udp", addr)
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

// dialDirect is direct.DialContext, except that on a network with only IPv6 it reaches a public
// IPv4 address through NAT64. The prefix is looked up each time, since the device may change networks.
func (h *Host) dialDirect(ctx context.Context, direct *net.Dialer, network, addr string) (net.Conn, error) {
	direct.Control = h.admitting(direct.Control)
	conn, err := h.dialBound(ctx, direct, network, addr)
	if err == nil || direct.LocalAddr != nil {
		return conn, err
	}
	to, _ := netip.ParseAddrPort(addr)
	if ip := to.Addr(); !ip.Is4() || !ip.IsGlobalUnicast() || ip.IsPrivate() || h.routed(addr) || !h.routed(anyIPv6) {
		return nil, err
	}
	examples, _ := direct.Resolver.LookupNetIP(ctx, "ip6", "ipv4only.arpa.")
	for _, example := range examples {
		if ip, ok := Translate(to.Addr(), example); ok {
			return h.dialBound(ctx, direct, network, netip.AddrPortFrom(ip, to.Port()).String())
		}
	}
	return nil, err
}

// Translate does to an IPv4 address what DNS64 has done to that of ipv4only.arpa, in example (RFC 7050).
func Translate(ip, example netip.Addr) (netip.Addr, bool) {
	at, ok := prefixLength(example)
	if !ok {
		return netip.Addr{}, false
	}
	b := withoutNinth(example)
	copy(b[at:], ip.AsSlice())
	return netip.AddrFromSlice(slices.Insert(b, 8, example.As16()[8]))
}

// Untranslate returns the IPv4 address in ip, if that has example's prefix.
func Untranslate(ip, example netip.Addr) (netip.Addr, bool) {
	at, ok := prefixLength(example)
	if b := withoutNinth(ip); ok && slices.Equal(b[:at], withoutNinth(example)[:at]) {
		return netip.AddrFrom4([4]byte(b[at:])), true
	}
	return netip.Addr{}, false
}

// withoutNinth leaves out the byte that an embedded address skips (RFC 6052).
func withoutNinth(ip netip.Addr) []byte {
	b := ip.As16()
	return slices.Delete(b[:], 8, 9)
}

// prefixLength counts the bytes before the embedded address, without the ninth.
func prefixLength(example netip.Addr) (int, bool) {
	for _, at := range []int{11, 8, 7, 6, 5, 4} {
		if found := [4]byte(withoutNinth(example)[at:]); found == [4]byte{192, 0, 0, 170} || found == [4]byte{192, 0, 0, 171} {
			return at, example.Unmap().Is6()
		}
	}
	return 0, false
}
