package ledger

import (
	"syscall"
	"testing"
	"time"
)

// BenchmarkIdle measures the processor time of a member of 7 that has nothing to decide.
func BenchmarkIdle(b *testing.B) {
	c := newCouncil(b, 7)
	c.start(c.all()...)
	c.agree(c.all()...)
	time.Sleep(4 * time.Second)
	var before, after syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	time.Sleep(5 * time.Second)
	syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	used := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	b.ReportMetric(used.Seconds()/5/7, "cores")
}
