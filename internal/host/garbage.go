package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// LimitGarbage has the process collect once it has so many bytes of garbage, or so many
// percent of what is live if that is more. It does nothing if $GOGC is set.
//
// A percentage alone collects too often while little is live. A limit on all memory collects without pause once much is.
func LimitGarbage(bytes, percent int) {
	TuneGarbage(func(live uint64) int { return max(percent, int(100*uint64(bytes)/live)) })
}

// TuneGarbage has percent say, after each collection, how much garbage there may be before the next. It does nothing if $GOGC is set.
func TuneGarbage(percent func(live uint64) int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	var adjust func(last int)
	adjust = func(last int) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
		metrics.Read(samples)
		const leastHeap = 4 << 20 // Go takes the percentage of at least this
		live := max(samples[0].Value.Uint64()+samples[1].Value.Uint64()+samples[2].Value.Uint64(), leastHeap)
		// Each change stops the world, so small ones are left out.
		if next := percent(live); next < last-last/8 || next > last+last/8 {
			debug.SetGCPercent(next)
			last = next
		}
		runtime.AddCleanup(new([32]byte), adjust, last) // after the next collection
	}
	adjust(0)
}
