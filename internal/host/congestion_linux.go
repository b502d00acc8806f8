package host

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// preferBBR asks for BBR on a TCP socket, and so on all that it accepts. The usual
// default, CUBIC, falls to about 1 Mbit/s on a long line that loses 1% of packets.
func preferBBR(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		// A kernel that lacks it, or keeps it for root, stays with its default.
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}
