package main

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"strings"
	"time"

	"github.com/pbnjay/memory"

	"example.com/hopscotch/internal/host"
)

// A wave allocates several times a server's heap within seconds, and collecting that took a fifth of its processors just when
// it had none to spare (journal/2933). So a server collects as usual in calm, and lets garbage lie while a burst lasts.
const (
	mostGarbage  = 4 // times what is live
	garbageShare = 4 // and one part in so many of the machine's memory, unless less than is live

	lookEvery = 250 * time.Millisecond
	// A burst allocates burstFactor times as fast as is usual, which is the mean over about usualSpan.
	burstFactor = 2
	usualSpan   = time.Minute
)

// putOffGarbage runs until ctx ends. It does nothing if $GOGC is set.
func putOffGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	room := machineMemory() / garbageShare
	host.TuneGarbage(func(live uint64) int { return garbagePercent(live, room) })
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	var pace allocations
	for host.Sleep(ctx, lookEvery) {
		metrics.Read(samples)
		total, heap, live, stacks := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
		calm := pace.isCalm(total, time.Now())
		if calm && heap > 2*live+stacks {
			runtime.GC()
		}
	}
}

func garbagePercent(live, room uint64) int { return int(min(max(100*room/live, 100), 100*mostGarbage)) }

// allocations follows how fast a process allocates.
type allocations struct {
	total         uint64
	at            time.Time
	recent, usual float64 // bytes a second
}

// isCalm takes in the bytes that have been allocated so far. Any pace becomes the usual one within about a minute.
func (a *allocations) isCalm(total uint64, now time.Time) bool {
	if !a.at.IsZero() {
		elapsed := now.Sub(a.at).Seconds()
		rate := float64(total-a.total) / elapsed
		a.recent += (rate - a.recent) * elapsed / (elapsed + 1)
		a.usual += (rate - a.usual) * elapsed / (elapsed + usualSpan.Seconds())
	}
	a.total, a.at = total, now
	return a.recent <= burstFactor*a.usual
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
