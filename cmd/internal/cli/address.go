package cli

import (
	"fmt"
	"net"
	"net/netip"
	"os"
)

// HasAddress reports whether this machine can listen on ip.
func HasAddress(ip netip.Addr) bool {
	ln, err := net.Listen("tcp", netip.AddrPortFrom(ip, 0).String())
	return err == nil && ln.Close() == nil && !ip.IsUnspecified()
}

// LocalAddress returns the address to listen on. Many hosting providers give a
// server only a private one, to which they forward the public one.
func LocalAddress(public netip.Addr) (netip.Addr, error) {
	if HasAddress(public) {
		return public, nil
	}
	route, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(public, 9))) // It sends nothing.
	if err == nil {
		defer route.Close()
		if local := route.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(); local.IsPrivate() {
			fmt.Fprintf(os.Stderr, "This server does not have the address %v, so that must be forwarded to %v.\n", public, local)
			return local, nil
		}
	}
	return public, Usagef("%v is not this server's address", public)
}
