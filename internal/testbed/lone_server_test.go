package testbed_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

var loneServer = testbed.Plan{Relays: 24, Gateways: 1, Portals: 1}

// Bug 2153.
func TestALoneMemberWithoutDataSaysToRestoreIt(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		member := w.Members[0]
		member.LoseDisk()
		member.Start()
		w.Await("it says so", time.Minute, func() bool { return strings.Contains(member.Health(), ledger.ErrNoData.Error()) })
	})
}

// Bug 1408. Every disk of the server is lost twice, so only a client remembers the first restore.
func TestALoneServerThatIsRestoredWithASlowClockGetsItsClientsBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		member, backup := w.Members[0], w.Members[0].BackUp()
		slow := func(r *recovery.Restore) { r.Now = func() time.Time { return time.Now().Add(-time.Hour) } }
		restoreServer := func(options ...func(*recovery.Restore)) {
			others := slices.Concat(w.Gateways, w.Portals, w.Nodes)
			member.LoseDisk()
			others.LoseDisk()
			others.Start()
			if _, err := member.Restore(backup, append(options, lossy)...); err != nil {
				t.Fatal(err)
			}
			member.Start()
			w.Await("the member is healthy", 2*time.Minute, func() bool { return member.Health() == "ok" })
		}
		w.People[0].Close()
		restoreServer()
		stranded := join(w)
		relay := stranded.Relay()
		stranded.Close()
		restoreServer(slow)

		relay.Kill()
		stranded.Open()
		w.Await("the member has been shown the lost era", 10*time.Minute, func() bool { return strings.Contains(member.Health(), "clock was slow") })
		copied := member.BackUp()
		time.Sleep(20 * time.Second)
		if health := member.Health(); !strings.Contains(health, "clock was slow") {
			t.Fatalf("after a restart it says %q", health)
		}
		if said, err := member.Restore(copied, slow); err != nil || !strings.Contains(said, nothingLost) {
			t.Fatal(said, err)
		}
		stranded.AwaitRelay(15 * time.Minute)
		if health := member.Health(); health != "ok" {
			t.Errorf("at the end it says %q", health)
		}
	})
}
