//go:build unix

package tunnel

import (
	"net"
	"syscall"
)

// disconnected reports whether the kernel is done with conn, so that no write to it can wait.
func disconnected(conn *net.TCPConn) bool {
	raw, err := conn.SyscallConn()
	if err != nil {
		return true
	}
	closed := raw.Control(func(fd uintptr) { _, err = syscall.Getpeername(int(fd)) })
	return closed != nil || err != nil
}
