package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"example.com/hopscotch/internal/host"
)

// Collecting garbage took a fifth of a server's processors in a wave (journal/2933). So one that has the memory does it less often.
const (
	mostGarbage = 3 // times what is live
	// It may take one part in garbageShare of what is free beyond leftFree. Other programs may take that, so it looks after each collection.
	garbageShare, leftFree = 3, 2 << 30
)

// collectSeldom does nothing if $GOGC is set.
func collectSeldom() {
	host.TuneGarbage(func(live uint64) int { return garbagePercent(live, func() uint64 { return freeMemory("/") }) })
}

// garbagePercent is never under Go's usual 100. What is live includes the ballast.
func garbagePercent(live uint64, free func() uint64) int {
	wanted := mostGarbage * (live - min(live, ballastSize))
	if wanted <= live {
		return 100
	}
	room := (max(free(), leftFree) - leftFree) / garbageShare
	return int(max(100*min(wanted, room)/live, 100))
}

// freeMemory returns how much more the process can have, by the machine and by each control group that it is in:
// a container's, a systemd unit's or a slice's. It is zero if that is not known. The kernel's files are under root.
func freeMemory(root string) uint64 {
	proc, err := procfs.NewFS(filepath.Join(root, "proc"))
	if err != nil {
		return 0
	}
	machine, err := proc.Meminfo()
	if err != nil || machine.MemAvailableBytes == nil {
		return 0
	}
	self, err := proc.Self()
	if err != nil {
		return 0
	}
	groups, _ := self.Cgroups() // A kernel may have none.
	free := *machine.MemAvailableBytes
	for _, group := range groups {
		mount, used, limits := "sys/fs/cgroup", "memory.current", []string{"memory.max", "memory.high"}
		if slices.Contains(group.Controllers, "memory") { // the first version of control groups
			mount, used, limits = "sys/fs/cgroup/memory", "memory.usage_in_bytes", []string{"memory.limit_in_bytes"}
		} else if group.HierarchyID != 0 {
			continue
		}
		dir := filepath.Join(root, mount)
		for name := range strings.SplitSeq(group.Path, "/") { // The first is empty.
			dir = filepath.Join(dir, name)
			taken, _ := readCount(dir, used)
			for _, file := range limits {
				if limit, ok := readCount(dir, file); ok {
					free = min(free, limit-min(limit, taken))
				}
			}
		}
	}
	return free
}

// readCount reports false if a file is missing, or says "max".
func readCount(dir, file string) (uint64, bool) {
	text, _ := os.ReadFile(filepath.Join(dir, file))
	n, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	return n, err == nil
}
