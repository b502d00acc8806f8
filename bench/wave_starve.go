package main

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// starvePeriod is that of a cgroup's quota.
const starvePeriod = 100 * time.Millisecond

// starve gives a server only so many cores until ctx ends: in each period it runs until it has used its share, and is then stopped.
func starve(ctx context.Context, s *waveServer, cores float64) {
	defer s.Process.Signal(syscall.SIGCONT)
	share := time.Duration(cores * float64(starvePeriod))
	used := exactCPU(s.Process.Pid)
	for allowed := used; ctx.Err() == nil; used = exactCPU(s.Process.Pid) {
		next := time.Now().Add(starvePeriod)
		allowed = min(allowed, used) + share
		if used < allowed {
			_ = s.Process.Signal(syscall.SIGCONT)
		}
		for ; used < allowed && time.Now().Before(next); used = exactCPU(s.Process.Pid) {
			time.Sleep(min(max(time.Millisecond, (allowed-used)/4), time.Until(next)))
		}
		if used >= allowed {
			_ = s.Process.Signal(syscall.SIGSTOP)
		}
		time.Sleep(time.Until(next))
	}
}

// exactCPU is finer than the 10 ms of a process's stat file.
func exactCPU(pid int) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &used) // the process's own clock of processor time
	return time.Duration(used.Nano())
}
