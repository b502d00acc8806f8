//go:build !linux && !darwin

package tunnel

// limitUnsent has no way to do so on this system.
func limitUnsent(tcpSocket) {}

func unlimitUnsent(tcpSocket) {}
