//go:build !linux

package host

import "syscall"

// preferBBR has no equivalent outside Linux.
func preferBBR(_, _ string, _ syscall.RawConn) error { return nil }
