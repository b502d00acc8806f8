package tunnel

import "golang.org/x/sys/unix"

// unsent returns how much of what was written to conn the kernel has yet to send, or 0 if conn is closed.
func unsent(conn tcpSocket) int { return queued(conn, unix.SIOCOUTQNSD) }

// unacknowledged is unsent, with what it may have to send again.
func unacknowledged(conn tcpSocket) int { return queued(conn, unix.SIOCOUTQ) }

// unread returns how much the kernel has received on conn that has not been read, or 0 if conn is closed.
func unread(conn tcpSocket) int { return queued(conn, unix.SIOCINQ) }

func queued(conn tcpSocket, queue uint) int {
	var n uint32
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetUint32(int(fd), queue) })
	}
	return int(n)
}
