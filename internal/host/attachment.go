package host

import (
	"net"
	"net/netip"
)

// Proxied reports whether connections go through a proxy. Few of those take UDP.
func (h *Host) Proxied() bool { return h != nil && h.Proxy != nil && h.DialFunc == nil }

// Attachment describes the network that the machine is on, well enough to tell a
// phone's Wi-Fi from its mobile data: by the start of its own addresses. It sends
// nothing. With a DialFunc the machine's addresses say nothing, and it is empty.
func (h *Host) Attachment() string {
	switch {
	case h.Proxied():
		return h.Proxy.Host
	case h != nil && h.DialFunc != nil:
		return ""
	}
	return sourcePrefix("192.0.2.1:9", 8) + " " + sourcePrefix("[2001:db8::1]:9", 24)
}

// sourcePrefix returns the first bits of the address from which packets to a
// destination would leave. Connecting a UDP socket only consults the routing table.
func sourcePrefix(destination string, bits int) string {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(destination)))
	if err != nil {
		return ""
	}
	defer conn.Close()
	prefix, _ := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap().Prefix(bits)
	return prefix.String()
}
