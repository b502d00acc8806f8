//go:build !unix

package tunnel

import "net"

const seesDisconnects = false

// disconnected is not needed on Windows, which reports a reset to every call.
func disconnected(*net.TCPConn) bool { return false }

func takeError(*net.TCPConn) error { return nil }
