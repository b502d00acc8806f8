package host

import (
	"errors"
	"runtime"
	"syscall"
)

// windowsRefused is WSAECONNREFUSED. On Windows, package syscall's ECONNREFUSED is a number that no socket gives.
const windowsRefused = syscall.Errno(10061)

// IsRefused reports whether a machine has answered that nothing listens at a port.
func IsRefused(err error) bool { return isRefused(runtime.GOOS, err) }

func isRefused(system string, err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || system == "windows" && errors.Is(err, windowsRefused)
}
