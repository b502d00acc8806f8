// Package punchtest has a STUN server and a NAT, for tests and for Varnia.
package punchtest

import (
	"net"
	"net/netip"

	"tailscale.com/net/stun"
)

// ServeSTUN answers requests until the socket is closed. If lie is not nil, it replaces what the server sees.
func ServeSTUN(socket net.PacketConn, lie func(netip.AddrPort) netip.AddrPort) {
	for buf := make([]byte, 1500); ; {
		n, from, err := socket.ReadFrom(buf)
		if err != nil {
			return
		}
		seen := AddrOf(from)
		if lie != nil {
			seen = lie(seen)
		}
		if answer := Answer(buf[:n], seen); answer != nil {
			socket.WriteTo(answer, from)
		}
	}
}

// Answer returns a STUN server's answer to a request that came from seen, or nil if it is none.
func Answer(request []byte, seen netip.AddrPort) []byte {
	if !stun.Is(request) {
		return nil
	}
	return stun.Response(stun.TxID(request[8:]), seen)
}

// AddrOf converts the address of a UDP socket.
func AddrOf(a net.Addr) netip.AddrPort {
	addr := a.(*net.UDPAddr).AddrPort()
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
