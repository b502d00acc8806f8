package tunnel

import "golang.org/x/sys/unix"

// unsent cannot be told from unacknowledged on this system.
func unsent(conn tcpSocket) int { return unacknowledged(conn) }

// unacknowledged returns how much of what was written to conn the kernel still holds, or 0 if conn is closed.
func unacknowledged(conn tcpSocket) int { return queued(conn, unix.SO_NWRITE) }

// unread returns how much the kernel has received on conn that has not been read, or 0 if conn is closed.
func unread(conn tcpSocket) int { return queued(conn, unix.SO_NREAD) }

func queued(conn tcpSocket, queue int) (n int) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { n, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, queue) })
	}
	return max(n, 0)
}
