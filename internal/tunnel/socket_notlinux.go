//go:build !linux

package tunnel

import "net"

// unsent cannot tell on this system.
func unsent(*net.TCPConn) int { return 0 }
