package main

import (
	"os"
	"strconv"
	"syscall"
)

// yieldProcessors lets any other role on the machine go first. On Linux each thread has its own
// priority, which those that it starts inherit. If this fails the process only competes as an equal.
func yieldProcessors() {
	const nice = 5
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, nice)
		}
	}
}
