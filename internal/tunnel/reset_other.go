//go:build !windows

package tunnel

func wasReset(tcpSocket) bool { return false }
