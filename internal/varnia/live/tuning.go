package live

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// populous reports whether so many people are online that what Varnia adds for each decides how many machines a run needs.
func populous(s *scenario.Scenario) bool {
	return s.Demand.Online*float64(s.Population.Clients) >= 2000
}

// tuning returns the settings of Go's runtime for a kind of part. Journals 981, 2361 and 2711 have what each gains.
func (c *country) tuning(kind string) []string {
	switch kind {
	case proxyPart:
		// A proxy does little for each packet, and a spare processor is woken for every one.
		return []string{processors(max(1, serverProcessors+1-c.parts(kind)))}
	case clientsPart, relaysPart:
		// Each collection scans all their heaps and stalls them together, as no phone's would.
		garbage := "GOGC=400"
		if c.Cramped { // That would take five times the memory that they need.
			garbage = "GOGC=100"
		}
		return []string{processors(serverProcessors), garbage, "GODEBUG=madvdontneed=0"}
	case censorPart:
		if c.Layout.Large > 0 { // It races through every gateway, on a machine that has little else to do.
			return nil
		}
	}
	return []string{processors(serverProcessors)}
}

// scheduling returns what tells the kernel how to run a kind of process: a part's, or a role's.
// All of it can only lengthen that process's own waits.
func (c *country) scheduling(kind string) func() error {
	return func() (err error) {
		if c.yields(kind) {
			err = lowerThread()
		}
		if slack := c.timerSlack(kind); slack > 0 && err == nil {
			err = slackenThread(slack)
		}
		return err
	}
}

// yields reports whether a kind of process gets only the processors that others on its machine leave. Thousands of phones yield
// to relays and nodes.
func (c *country) yields(kind string) bool {
	return kind == clientsPart && c.Layout.Shared() && c.Layout.Inland == 0 && c.Scenario.Demand.Online > 0
}

// vast reports whether a run is populous, and on several machines.
func (c *country) vast() bool { return c.Layout.Shared() && populous(c.Scenario) }

// How late timers may be in a vast run.
const serverSlack, otherSlack = time.Millisecond, 3 * time.Millisecond

// timerSlack returns how late a kind of process may be woken, or zero for the usual. Go's runtime naps for microseconds,
// and on a busy host each waking of a virtual processor costs far more than that (journal 3340).
func (c *country) timerSlack(kind string) time.Duration {
	switch role := scenario.Role(kind); {
	case !c.vast(), role == scenario.Council, kind == censorPart:
		return 0
	case role == scenario.Portal, role.Fronted():
		return serverSlack
	}
	return otherSlack
}

// cramped reports whether a machine has too little memory to let its people's garbage lie.
func cramped(s *scenario.Scenario, l plan.Layout, freeMiB int64) bool {
	const roomyMiB = 3 // for each of them, with their relays and nodes
	return populous(s) && s.Demand.Online*float64(s.Population.Clients)/float64(l.Towns().Count)*roomyMiB > float64(freeMiB)
}

// claims returns about what a part comes to hold in a wave, for each online client that it runs, and for each that its relays carry.
func (c *country) claims() (perOnline, perCarried int) {
	if populous(c.Scenario) && !c.Cramped {
		return 1200 << 10, 320 << 10
	}
	return 600 << 10, 200 << 10
}

// collectBeforeWave has a part of many phones or relays collect its garbage shortly before the first wave of a vast run. A collection
// in the wave would stall hundreds of them together, as none of their own would. Servers are left as they are.
func (c *country) collectBeforeWave(ctx context.Context) {
	const soonest, latest = 25 * time.Second, 15 * time.Second // A relay that it stalled has stopped saying so by then.
	if wave, ok := c.Scenario.FirstWave(); ok && c.vast() && c.sleepUntil(ctx, wave-latest-rand.N(soonest-latest)) {
		runtime.GC()
	}
}

// claimMemory touches memory that the heap will need. Otherwise the kernel would
// find and clear those pages for all the part's phones at once, at the height of a wave.
func claimMemory(bytes int) {
	claim := make([]byte, bytes)
	for i := 0; i < len(claim); i += os.Getpagesize() {
		claim[i] = 1
	}
	runtime.GC()
}
