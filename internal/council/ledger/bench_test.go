package ledger

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
)

// BenchmarkLatency offers entries of a home request's size to 7 members that are 40 ms
// apart, at a fixed rate for 10 s. Each is timed until 5 members have applied it.
func BenchmarkLatency(b *testing.B) {
	for _, down := range []int{0, 1, 2} {
		for _, rate := range []int{5, 333, 1700} {
			b.Run(fmt.Sprintf("down=%d/rate=%d", down, rate), func(b *testing.B) {
				c := newCouncil(b, 7)
				c.delay, c.every = 20*time.Millisecond, 0
				c.start(c.all()...)
				c.agree(c.all()...)
				c.stop(c.all()[7-down:]...)
				c.advance(0, 3)
				waits := c.offer(7-down, rate, 10*rate)
				b.ReportMetric(waits[len(waits)/2].Seconds(), "p50-s")
				b.ReportMetric(waits[len(waits)*99/100].Seconds(), "p99-s")
			})
		}
	}
}

func (c *council) offer(up, rate, count int) []time.Duration {
	waits, start := make([]time.Duration, count), time.Now()
	var wg sync.WaitGroup
	for i := range count {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		wg.Go(func() {
			entry := fmt.Sprintf("%0600d", i)
			c.members[i%up].ledger.Load().Submit([]byte(entry))
			for applied := 0; applied < 5 && time.Since(due) < time.Minute; time.Sleep(5 * time.Millisecond) {
				applied = 0
				for _, m := range c.members[:up] {
					if m.machine.Load().holds(entry) {
						applied++
					}
				}
			}
			waits[i] = time.Since(due)
		})
	}
	wg.Wait()
	slices.Sort(waits)
	return waits
}

// BenchmarkCatchUp times a member of 4, 40 ms apart, that returns after missing 300
// blocks while the others go on.
func BenchmarkCatchUp(b *testing.B) {
	c := newCouncil(b, 4)
	c.delay, c.every = 20*time.Millisecond, 0
	c.start(c.all()...)
	c.agree(c.all()...)
	c.load()
	c.stop(3)
	from := c.members[0].ledger.Load().Status().Height
	for c.members[0].ledger.Load().Status().Height < from+300 {
		time.Sleep(100 * time.Millisecond)
	}
	b.ResetTimer()
	c.start(3)
	c.await("it has caught up", c.members[3].ledger.Load().Ready)
	b.StopTimer()
}

// BenchmarkFlood is BenchmarkLatency while a member sends more valid entries than blocks can hold.
func BenchmarkFlood(b *testing.B) {
	c := newCouncil(b, 7)
	c.delay, c.every = 20*time.Millisecond, 0
	c.start(c.all()...)
	c.agree(c.all()...)
	defer c.flood(6)()
	time.Sleep(time.Second)
	waits := c.offer(6, 50, 500)
	b.ReportMetric(waits[len(waits)/2].Seconds(), "p50-s")
	b.ReportMetric(waits[len(waits)*99/100].Seconds(), "p99-s")
	b.ReportMetric(float64(len(waits)-sort.Search(len(waits), func(i int) bool { return waits[i] >= time.Minute })), "lost")
}

// flood has a member send each other 400 different entries a second, of 4 KiB.
func (c *council) flood(from int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	for _, peer := range c.members[from].node().comet.Switch().Peers().Copy() {
		wg.Go(func() {
			for host.Sleep(ctx, 10*time.Millisecond) {
				for range 4 {
					entry := fmt.Appendf(nil, "junk %04091d", c.count.Add(1))
					peer.Send(envelope(make([]byte, 8), entry))
				}
			}
		})
	}
	return func() { cancel(); wg.Wait() }
}

// BenchmarkThroughput keeps the pools of 7 members, 40 ms apart, full of the same entries of a move's size.
func BenchmarkThroughput(b *testing.B) {
	c := newCouncil(b, 7)
	c.delay, c.every = 20*time.Millisecond, 0
	c.start(c.all()...)
	c.agree(c.all()...)
	const entries = 100_000
	began, height := time.Now(), c.members[0].ledger.Load().Status().Height
	var wg sync.WaitGroup
	for via, m := range c.members[:7] {
		wg.Go(func() {
			for i := range entries {
				for m.ledger.Load().Crowded() {
					time.Sleep(time.Millisecond)
				}
				m.node().pool.submit("", 0, fmt.Appendf(nil, "junk %0655d", i))
			}
			c.decide(via, fmt.Sprint("the last from ", via))
		})
	}
	wg.Wait()
	b.ReportMetric(entries/time.Since(began).Seconds(), "entries/s")
	b.ReportMetric(float64(c.members[0].ledger.Load().Status().Height-height), "blocks")
}
