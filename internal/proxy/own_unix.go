//go:build unix

package proxy

import (
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"os"
	"strconv"
	"strings"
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

// usersConnections returns the TCP connections of this process's user, where the system lists them: on Linux, and before Android 10.
func usersConnections() map[ends]bool {
	own, user := map[ends]bool{}, strconv.Itoa(os.Geteuid())
	for _, name := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		list, _ := os.ReadFile(name)
		for line := range strings.Lines(string(list)) {
			// Number, both ends, four more, user, one more, inode. A closed socket has none, and is listed as root's.
			if fields := strings.Fields(line); len(fields) > 9 && fields[7] == user && fields[9] != "0" {
				own[ends{listedAddr(fields[1]), listedAddr(fields[2])}] = true
			}
		}
	}
	return own
}

// listedAddr reads an address in hexadecimal words of the machine's own order, and a port.
func listedAddr(text string) netip.AddrPort {
	words, digits, _ := strings.Cut(text, ":")
	b, _ := hex.DecodeString(words)
	for i := 0; i+4 <= len(b); i += 4 {
		binary.NativeEndian.PutUint32(b[i:], binary.BigEndian.Uint32(b[i:]))
	}
	ip, _ := netip.AddrFromSlice(b)
	port, _ := strconv.ParseUint(digits, 16, 16)
	return netip.AddrPortFrom(ip.Unmap(), uint16(port))
}
