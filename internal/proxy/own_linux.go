package proxy

import (
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"
)

// isOwnSocket reports whether only this process can send from a UDP address, which must be IPv4.
func isOwnSocket(addr netip.AddrPort) bool {
	return anyDescriptor(func(fd int) bool { return holds(fd, addr) })
}

// usesPort reports whether this process has a UDP socket with a port, on any address.
func usesPort(port uint16) bool {
	return anyDescriptor(func(fd int) bool {
		protocol, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_PROTOCOL)
		name, _ := syscall.Getsockname(fd)
		return protocol == syscall.IPPROTO_UDP && addrOf(name).Port() == port
	})
}

func anyDescriptor(matches func(fd int) bool) bool {
	open, _ := os.ReadDir("/proc/self/fd")
	return slices.ContainsFunc(open, func(entry os.DirEntry) bool {
		fd, err := strconv.Atoi(entry.Name())
		return err == nil && matches(fd)
	})
}

func holds(fd int, addr netip.AddrPort) bool {
	is := func(level, option, want int) bool {
		got, err := syscall.GetsockoptInt(fd, level, option)
		return err == nil && got == want
	}
	var ip netip.Addr
	var port int
	name, _ := syscall.Getsockname(fd)
	switch name := name.(type) {
	case *syscall.SockaddrInet4:
		ip, port = netip.AddrFrom4(name.Addr), name.Port
	case *syscall.SockaddrInet6:
		if is(syscall.IPPROTO_IPV6, syscall.IPV6_V6ONLY, 0) {
			ip, port = netip.AddrFrom16(name.Addr).Unmap(), name.Port
		}
	}
	return port == int(addr.Port()) && (ip == addr.Addr() || ip.IsUnspecified()) &&
		is(syscall.SOL_SOCKET, syscall.SO_PROTOCOL, syscall.IPPROTO_UDP) &&
		is(syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0) // With that, any app could bind the same address.
}
