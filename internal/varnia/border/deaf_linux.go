package border

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// deafen has the kernel drop all that comes for a socket. A portal takes an acknowledgement for a sign of a living machine.
func deafen(conn net.Conn) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil { // One that is closed hears nothing either.
		_ = raw.Control(func(fd uintptr) {
			dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll) // A failure only delays a verdict.
		})
	}
}
