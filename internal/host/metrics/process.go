package metrics

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// PublishProcess adds the usual figures of a process, under Prometheus's standard names.
// Open files and goroutines are rounded, since they count connections. On a system
// without /proc, it publishes only the start time and the goroutines.
func (r *Registry) PublishProcess() {
	publish := func(name, kind, help string, read func() float64) {
		r.add(series{name: name, kind: kind, help: help, read: read})
	}
	started := time.Now()
	publish("process_start_time_seconds", "gauge", "When the process started.", func() float64 { return float64(started.Unix()) })
	publish("go_goroutines", "gauge", "Goroutines.", func() float64 { return float64(Round(int64(runtime.NumGoroutine()))) })
	r.ExactFunc("cores", "Processors that the process may use.", func() float64 { return float64(runtime.GOMAXPROCS(0)) })
	self, err := procfs.Self()
	if err != nil {
		return
	}
	// A figure that cannot be read, as when the process is out of files, is zero for that scrape.
	publish("process_cpu_seconds_total", "counter", "Processor time used.", func() float64 {
		stat, _ := self.Stat()
		return stat.CPUTime()
	})
	publish("process_resident_memory_bytes", "gauge", "Memory in use.", func() float64 {
		stat, _ := self.Stat()
		return float64(stat.ResidentMemory())
	})
	publish("process_open_fds", "gauge", "Open files and sockets.", func() float64 {
		open, _ := self.FileDescriptorsLen()
		return float64(Round(int64(open)))
	})
	publish("process_max_fds", "gauge", "The limit on open files and sockets.", func() float64 {
		limits, _ := self.Limits()
		return float64(limits.OpenFiles)
	})
}
