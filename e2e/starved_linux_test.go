package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/testbed/tier"
)

// Bugs 4200 and 4359. The relay, the portals and the client take turns. Nothing is blocked, and nothing dies.
func TestStarvationCostsNoVoucherAndNoRelay(t *testing.T) {
	tier.Timed(t)
	const ms = time.Millisecond
	for _, carrier := range []string{"tcp", "udp", "tls"} {
		t.Run(carrier, func(t *testing.T) {
			need(t, "taskset")
			need(t, "chrt")
			n := startDemo(t)
			var relays []*member
			for range 8 {
				relay := n.newRelay()
				relay.Args, relays = append(relay.Args, "--carrier", carrier), append(relays, relay)
			}
			founders := n.all("relay")[:len(n.all("relay"))-len(relays)]
			n.run(relays...)
			for _, relay := range relays {
				n.healthy(relay)
			}
			own := n.relay()
			for _, founder := range founders {
				if founder != own {
					n.end(syscall.SIGTERM, founder)
				}
			}
			n.end(syscall.SIGTERM, own)
			n.browse(n.client)
			relay, identity := n.relay(), n.wallet().Identity.Seed
			defer n.keepBrowsing()()

			for _, victims := range [][]*member{{relay}, n.all("portal"), {n.client}} {
				for step, starve := range []func(){
					// Loopback is too quick for a machine's acknowledgements to count, so the relay's own word must come first.
					func() { stutter(t, victims, 100*ms, 5*ms, 50); stutter(t, victims, 12*time.Second, ms, 1) },
					func() { stutter(t, victims, 380*ms, 20*ms, 25); crowdOut(t, victims, 30*time.Second) },
					func() { stutter(t, victims, 1400*ms, 3*ms, 7); stutter(t, victims, 4000*ms, 2*ms, 4) },
				} {
					starve()
					if n.browse(n.client); n.wallet().Identity.Seed != identity || n.relay() != relay {
						t.Fatalf("step %d at the %s cost a voucher or a relay", step, victims[0].Role)
					}
				}
			}
			for _, portal := range n.all("portal") {
				if log := string(read(t, portal.Dir, "portal.log")); strings.Contains(log, "is to be replaced") {
					t.Error("a relay was given up, and has returned:\n", log)
				}
			}
		})
	}
}

// stutter stops and continues members so many times.
func stutter(t *testing.T, members []*member, stop, run time.Duration, times int) {
	for range times {
		signalAll(t, syscall.SIGSTOP, members)
		time.Sleep(stop)
		signalAll(t, syscall.SIGCONT, members)
		time.Sleep(run)
	}
}

// crowdOut leaves members only what three busy loops do not want of one core.
func crowdOut(t *testing.T, members []*member, lasts time.Duration) {
	var cores unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &cores))
	var all []string
	for core := 0; len(all) < cores.Count(); core++ {
		if cores.IsSet(core) {
			all = append(all, fmt.Sprint(core))
		}
	}
	schedule := func(policy, cores string) {
		for _, m := range members {
			shell(t, `taskset -apc "$2" "$3" && chrt -a "$1" -p 0 "$3"`, policy, cores, fmt.Sprint(m.PID))
		}
	}
	core := all[members[0].PID%len(all)]
	for range 3 {
		loop := spawn(t, t.TempDir()+"/loop.log", nil, "taskset", "-c", core, "sh", "-c", "while :; do :; done")
		defer loop.Process.Kill()
	}
	schedule("--idle", core)
	time.Sleep(lasts)
	schedule("--other", strings.Join(all, ","))
}

// keepBrowsing has the demo's client ask for a page every second, until the result is called.
func (n *network) keepBrowsing() (stop func()) {
	done := make(chan struct{})
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(time.Second):
				onlineWithin(time.Second, n.client)
			}
		}
	}()
	return func() { done <- struct{}{} }
}
