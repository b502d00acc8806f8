//go:build unix

package portal

import (
	"math"
	"syscall"
)

// maxOpenFiles returns how many files and sockets this process may have open.
func maxOpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Only bad arguments fail.
	return int(min(limit.Cur, math.MaxInt32))
}
