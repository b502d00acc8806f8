//go:build !unix

package tunnel

const seesDisconnects = false

// disconnected is not needed on Windows, which reports a reset to every call.
func disconnected(tcpSocket) bool { return false }

func takeError(tcpSocket) error { return nil }
