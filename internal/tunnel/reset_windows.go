package tunnel

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

var wsaPoll = windows.NewLazySystemDLL("ws2_32.dll").NewProc("WSAPoll")

// wasReset does not wait, and reads nothing. A clean end gives pollHangUp alone.
func wasReset(conn tcpSocket) bool {
	const pollError, pollHangUp, pollRead = 0x1, 0x2, 0x100
	poll := struct {
		socket        uintptr
		wanted, found int16
	}{wanted: pollRead}
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			poll.socket = fd
			wsaPoll.Call(uintptr(unsafe.Pointer(&poll)), 1, 0) // If it fails, it finds nothing.
		})
	}
	return poll.found&(pollError|pollHangUp) == pollError|pollHangUp
}
