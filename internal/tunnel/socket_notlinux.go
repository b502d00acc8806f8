//go:build !linux

package tunnel

import "net"

// unsent cannot tell on this system.
func unsent(*net.TCPConn) int { return 0 }

// unread cannot tell on this system.
func unread(*net.TCPConn) int { return 0 }
