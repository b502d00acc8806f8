//go:build linux || darwin

package tunnel

import "golang.org/x/sys/unix"

// maxUnsent does not count the bytes in flight, so it does not limit a long path.
const maxUnsent = 128 << 10

// limitUnsent makes writes keep pace with the reader, which is how [Join] sees that it moves.
// The kernel would otherwise take megabytes, which last a slow reader longer than [leftStall].
func limitUnsent(conn tcpSocket) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
	}
}

// lastBuffer has room for maxUnsent and a portal's window. The kernel may allow less.
const lastBuffer = 512 << 10

// unlimitUnsent makes the kernel take the rest of a stream at once.
func unlimitUnsent(conn tcpSocket) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*lastBuffer)
			if size, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF); size < lastBuffer {
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, lastBuffer)
			}
		})
	}
}
