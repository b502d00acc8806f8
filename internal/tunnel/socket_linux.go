package tunnel

import (
	"net"

	"golang.org/x/sys/unix"
)

// unsent returns how much of what was written to conn the kernel has yet to send, or 0 if conn is closed.
func unsent(conn *net.TCPConn) int {
	var n uint32
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetUint32(int(fd), unix.SIOCOUTQNSD) })
	}
	return int(n)
}
