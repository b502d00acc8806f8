package host

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortChoice lets connections to different peers share a source port.
// Without it, binding a source address caps a portal's egress at one
// connection for each ephemeral port.
func deferPortChoice(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		// A kernel that lacks the option only has the lower cap.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
