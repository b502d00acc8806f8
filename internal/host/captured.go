package host

import (
	"errors"
	"net"
)

// CaptureInterface is that of "hopscotch connect --tun".
const CaptureInterface = "hopscotch0"

// ErrCaptured is what RefuseCapture returns.
var ErrCaptured = errors.New(`another "hopscotch connect --tun" is running, and already carries every program on this machine. This client would show its relay to that one's portal, so it cannot run until that has stopped`)

// RefuseCapture is a Host's Veto. It fails while a process has all of the machine's traffic, and needs no privilege.
func RefuseCapture() error {
	if _, err := net.InterfaceByName(CaptureInterface); err == nil {
		return ErrCaptured
	}
	return nil
}
