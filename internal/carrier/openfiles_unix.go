//go:build unix

package carrier

import (
	"math"
	"syscall"
)

// MaxOpenFiles returns how many files and sockets this process may have open.
func MaxOpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Only bad arguments fail.
	return int(min(limit.Cur, math.MaxInt32))
}
