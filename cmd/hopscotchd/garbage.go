package main

import (
	"os"
	"strconv"
	"strings"

	"github.com/pbnjay/memory"

	"example.com/hopscotch/internal/host"
)

// Collecting garbage took a fifth of a server's processors in a wave (journal/2933). So one that has the memory does it less often.
const (
	mostGarbage = 3 // times what is live
	// It may take one part in garbageShare of what the machine has beyond smallMachine.
	garbageShare, smallMachine = 3, 2 << 30
)

// collectSeldom does nothing if $GOGC is set.
func collectSeldom() {
	machine := machineMemory()
	host.TuneGarbage(func(live uint64) int { return garbagePercent(live, machine) })
}

// garbagePercent is never under Go's usual 100. What is live includes the ballast.
func garbagePercent(live, machine uint64) int {
	wanted := mostGarbage * (live - min(live, ballastSize))
	room := (machine - min(machine, smallMachine)) / garbageShare
	return int(max(100*min(wanted, room)/live, 100))
}

// machineMemory returns the machine's or the container's, whichever is less. It is zero if neither is known.
func machineMemory() uint64 {
	total := memory.TotalMemory()
	for _, file := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(file) // Most machines have one of them, or neither.
		limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
		if err == nil {
			total = min(total, limit)
		}
	}
	return total
}
