package host

import (
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// bootID names this run of the machine, or is empty if that cannot be read.
var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
})

// uptime returns how long the machine has been running, and how much of that it
// was suspended. The second may be a little short.
func uptime() (total, suspended time.Duration) {
	var boot, awake unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
		return 0, 0
	}
	return time.Duration(boot.Nano()), time.Duration(boot.Nano() - awake.Nano())
}
