//go:build !linux

package host

import (
	"net"
	"syscall"
	"time"
)

// deferPortChoice has no equivalent outside Linux.
func deferPortChoice(_, _ string, _ syscall.RawConn) error { return nil }

// preferBBR has no equivalent outside Linux.
func preferBBR(_, _ string, _ syscall.RawConn) error { return nil }

func hasBBR() bool { return false }

func limitUnsent(*net.TCPConn, int) bool { return false }

// resetOnClose is left to the caller outside Linux, once the socket has connected.
func resetOnClose(_, _ string, _ syscall.RawConn) error { return nil }

// Acknowledged cannot tell outside Linux.
func Acknowledged(net.Conn) (trip time.Duration, all bool) { return 0, false }
