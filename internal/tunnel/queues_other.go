//go:build !linux

package tunnel

// unsent cannot tell on this system.
func unsent(tcpSocket) int { return 0 }

// unread cannot tell on this system.
func unread(tcpSocket) int { return 0 }
