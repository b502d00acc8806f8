//go:build !linux && !darwin

package tunnel

import "net"

// limitUnsent has no way to do so on this system.
func limitUnsent(*net.TCPConn) {}

func unlimitUnsent(*net.TCPConn) {}
