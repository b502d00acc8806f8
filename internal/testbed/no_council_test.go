package testbed_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestARelayServesAfterItRebootsWithAnotherClockAndItsPortalLosesItsDisk(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 2041, "in vain until person0 has a relay")
	restartWithOtherClocks(t, true)
}

func TestARelayKeepsTheCouncilsTimeUntilItsMachineReboots(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("no other system has a boot ID")
	}
	restartWithOtherClocks(t, false)
}

func restartWithOtherClocks(t *testing.T, reboots bool) {
	testbed.Run(t, testbed.Plan{Nodes: 1, Portals: 1, Relays: 3}, func(w *testbed.World) {
		p := w.People[0]
		own := p.Relay()
		time.Sleep(10 * time.Second)
		w.Members.Kill()
		if own.Kill(); reboots {
			os.Remove(filepath.Join(own.Dir(), "data", "clock"))
		}
		w.Portals[0].LoseDisk() // The machine's boot ID cannot change, so this is how it forgets the council's time.
		w.Portals[0].Start()
		own.SetClock(time.Minute)
		own.Start()
		p.AwaitRelay(3 * time.Minute)
	})
}

func TestARelayServesAfterItAndItsPortalLoseTheirDisks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 2041, "in vain until person0 has a relay")
	testbed.Run(t, testbed.Plan{Nodes: 1, Portals: 1, Relays: 3}, func(w *testbed.World) {
		p := w.People[0]
		own := p.Relay()
		time.Sleep(10 * time.Second)
		w.Members.Kill()
		own.Kill()
		os.Remove(filepath.Join(own.Dir(), "data", "clock"))
		w.Portals[0].LoseDisk()
		w.Portals[0].Start()
		own.Start()
		p.AwaitRelay(3 * time.Minute)
	})
}

// Bugs 1431 and 2041. The relay has to enrol again.
func TestARelayThatHasLostAllItsDataServesOnEveryCarrierWithNobodyToTellItTheTime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, kind := range []kinds.Kind{kinds.TCP, kinds.UDP, kinds.TLS, kinds.Punched} {
		run(t, kind.String(), testbed.Plan{Nodes: 1, Portals: 1, Relays: 3, Carrier: kind}, func(w *testbed.World) {
			p := w.People[0]
			own := p.Relay()
			w.Members.Kill()
			rebootWithClock(w.Portals[0], 0)
			own.LoseDisk()
			own.SetClock(-time.Hour)
			own.Start()
			p.AwaitRelay(3 * time.Minute)
			p.Open()
			p.AwaitRelay(time.Minute)
			w.Members.Start()
			time.Sleep(time.Minute)
			own.Restart()
			p.AwaitNewConnection(time.Minute)
			w.Expect(testbed.Cost{})
		})
	}
}

// Bug 1431.
func TestARelayServesAfterItAndItsPortalRebootWithOtherClocks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, off := range [][2]time.Duration{{0, time.Minute}, {0, -9000 * time.Hour}, {-time.Minute, 0}, {time.Minute, 0}} {
		t.Run(fmt.Sprint(off), func(t *testing.T) { rebootBoth(t, off[0], off[1]) })
	}
}

func TestARelayServesAfterItAndItsPortalRebootThoughThatsClockIsFarOut(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 2041, "in vain until person0 has a relay")
	rebootBoth(t, time.Hour, 0)
}

func rebootBoth(t *testing.T, portalAhead, relayAhead time.Duration) {
	testbed.Run(t, testbed.Plan{Nodes: 1, Portals: 1, Relays: 3}, func(w *testbed.World) {
		p := w.People[0]
		own := p.Relay()
		w.Members.Kill()
		rebootWithClock(w.Portals[0], portalAhead)
		rebootWithClock(own, relayAhead)
		w.T.Log("the person was back after", p.AwaitRelay(3*time.Minute))
	})
}

// rebootWithClock removes the saved time, since the machine's boot ID cannot change.
func rebootWithClock(s *testbed.Server, ahead time.Duration) {
	s.Kill()
	os.Remove(filepath.Join(s.Dir(), "data", "clock"))
	os.Remove(filepath.Join(s.Dir(), "data", "mirror", "clock"))
	s.SetClock(ahead)
	s.Start()
}
