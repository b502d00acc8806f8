//go:build unix

package proxy

import (
	"net/netip"
	"syscall"
)

// mostDescriptors is as many as a phone lets an app have.
const mostDescriptors = 1 << 15

// ownConnections returns this process's TCP connections. It tries each number, since iOS lists no descriptors.
func ownConnections() map[ends]bool {
	own := map[ends]bool{}
	for fd := range mostDescriptors {
		if kind, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_TYPE); kind == syscall.SOCK_STREAM {
			local, _ := syscall.Getsockname(fd)
			remote, _ := syscall.Getpeername(fd)
			own[ends{addrOf(local), addrOf(remote)}] = true
		}
	}
	return own
}

func addrOf(name syscall.Sockaddr) netip.AddrPort {
	switch name := name.(type) {
	case *syscall.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(name.Addr), uint16(name.Port))
	case *syscall.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(name.Addr).Unmap(), uint16(name.Port))
	}
	return netip.AddrPort{}
}
