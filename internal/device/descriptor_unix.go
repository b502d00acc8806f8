//go:build linux || darwin

package device

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// FromDescriptor returns the TUN that a phone's VPN service has opened. The descriptor stays its caller's to close.
func FromDescriptor(fd int) (tun TUN, err error) {
	if fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		tun, err = adopt(fd)
	}
	if err != nil {
		return nil, fmt.Errorf("that is not a TUN interface's descriptor: %w", err)
	}
	return tun, nil
}
