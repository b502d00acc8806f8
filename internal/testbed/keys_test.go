package testbed_test

import (
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/council/rosters"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// In these networks new keys serve from four minutes after the start of the epoch in which they are drawn.
const keysEpoch, keysAhead = time.Minute, 3

func keysPlan(members int) testbed.Plan {
	return testbed.Plan{Members: members, Nodes: 2, Relays: 8, Params: func(p *record.Params) { p.Epoch, p.Lease, p.Ahead = keysEpoch, keysEpoch/2, keysAhead }}
}

// dropLastMember passes that amendment, and returns when the new keys serve.
func dropLastMember(w *testbed.World) time.Time {
	next, last := *w.Network().Roster(), len(w.Members)-1
	time.Sleep(time.Until(next.Params.End(next.Params.EpochAt(time.Now()))) + time.Second)
	next.Version, next.Members, next.Threshold = 1, next.Members[:last], record.Threshold(last)
	for _, m := range w.Members {
		check(w, rosters.Approve(m.Dir(), w.Network(), next))
	}
	time.Sleep(keysEpoch / 2)
	w.Members[last].Stop()
	w.Members = w.Members[:last]
	return next.Params.Start(next.Params.EpochAt(time.Now()) + keysAhead + 1)
}

// forgetRelays leaves a person only their home's keys to open a registration with.
func forgetRelays(p *testbed.Person) {
	p.Close()
	wallet := p.Wallet()
	wallet.Relays = nil
	p.SetWallet(wallet)
}

func wantKeys(w *testbed.World, p *testbed.Person, want int) {
	w.T.Helper()
	if got := len(p.Wallet().Identity.Keys()); got != want {
		w.T.Errorf("%s has %d keys to their home, want %d", p, got, want)
	}
}

// Bug 1413.
func TestNewKeysCostNobodyAHomeARelayOrAVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	run(t, "online throughout", keysPlan(4), func(w *testbed.World) {
		p := w.People[0]
		from := dropLastMember(w)
		time.Sleep(time.Until(from) - 3*time.Second)
		newcomer := join(w)
		time.Sleep(2 * keysEpoch)
		if wantKeys(w, p, 2); p.LongestWait() > time.Second || p.Paid() != 0 {
			w.T.Error("the change held the person up, or they paid")
		}
		wantKeys(w, newcomer, 2)
		expectSuccessor(w, newcomer)
		newcomer.Close()
		expectSuccessor(w, p)
		w.Block(p.Relay()) // The spare is from the council before.
		time.Sleep(time.Second)
		p.AwaitRelay(timing.Minute)
		if time.Sleep(time.Second); p.Paid() != 1 {
			w.T.Errorf("a move cost %d vouchers", p.Paid())
		}
		wantKeys(w, p, 1)
	})
	run(t, "the council is down on the day", keysPlan(2), func(w *testbed.World) {
		p := w.People[0]
		from := dropLastMember(w)
		time.Sleep(time.Until(from) - keysEpoch)
		forgetRelays(p)
		w.Members.Stop()
		time.Sleep(time.Until(from) + keysEpoch/2)
		p.Open()
		p.AwaitRelay(30 * time.Second)
		w.Expect(testbed.Cost{})
	})
	run(t, "away, and the relay has died", keysPlan(4), func(w *testbed.World) {
		p, relay := w.People[0], w.People[0].Relay()
		p.Close()
		time.Sleep(time.Until(dropLastMember(w)) + 3*keysEpoch)
		relay.Kill()
		p.Open()
		p.AwaitRelay(15 * time.Second)
		time.Sleep(time.Second)
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
		wantKeys(w, p, 2)
	})
	run(t, "away, and the council is down", keysPlan(2), func(w *testbed.World) {
		p := w.People[0]
		p.Close()
		time.Sleep(time.Until(dropLastMember(w)) + keysEpoch/4)
		w.Members.Stop()
		p.Open()
		p.AwaitRelay(5 * time.Second)
		if _, err := p.Client.Lookup(w.T.Context()); err != nil {
			w.T.Error("the relay that they knew is not found:", err)
		}
		forgetRelays(p)
		p.Open()
		if _, err := p.Client.Lookup(w.T.Context()); err == nil || !strings.Contains(err.Error(), "down: retry after") {
			w.T.Error("without the key, a lookup says:", err)
		}
		w.Members.Start()
		p.AwaitRelay(timing.Minute)
		w.Expect(testbed.Cost{})
	})
}

func TestAnEscrowOpensAfterTheKeysHaveChanged(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, after := range map[string]time.Duration{"just": -time.Second, "long": 3 * keysEpoch} {
		run(t, name, keysPlan(4), func(w *testbed.World) {
			p := w.People[0]
			time.Sleep(time.Until(dropLastMember(w)) + after)
			testbed.Servers{w.FirstPortal(p.Relay()), p.Relay()}.Kill()
			p.AwaitNewConnection(timing.Minute)
			w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
		})
	}
}

// The backup, and each member's note of the council's keys, are from before the change.
func TestARestoreKeepsTheNewKeys(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, keysPlan(4), func(w *testbed.World) {
		p, backup := w.People[0], w.Members[0].BackUp()
		noted, err := os.ReadFile(filepath.Join(w.Members[0].Dir(), "council-keys"))
		check(w, err)
		time.Sleep(time.Until(dropLastMember(w)) + 2*keysEpoch)
		loseCouncil(w)
		for _, m := range w.Members {
			check(w, os.WriteFile(filepath.Join(m.Dir(), "council-keys"), noted, 0o600))
		}
		restoreAll(w, backup, nothingLost)
		expectSuccessor(w, p)
		time.Sleep(2 * keysEpoch)
		wantKeys(w, p, 2)
	})
}

// The backup is from before the change, and no witness has the blocks since. The portals still have grants under keys that are now lost.
func TestARestoreThatLosesTheNewKeysDrawsOthers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, keysPlan(4), func(w *testbed.World) {
		p, backup := w.People[0], w.Members[0].BackUp()
		first := p.Wallet().Identity.Key
		from := dropLastMember(w)
		time.Sleep(time.Until(from) - 3*keysEpoch/2)
		wantKeys(w, p, 2)
		loseCouncil(w)
		time.Sleep(time.Second)
		for _, s := range slices.Concat(w.Portals, w.Gateways) {
			eachLogFile(w, s, func(path string, _ []byte) { os.Remove(path) })
		}
		restoreAll(w, backup, someLost)
		time.Sleep(time.Until(from) + keysEpoch/2)
		found, err := lookUp(w, p.Wallet())
		if err != nil || p.Paid() != 0 || p.LongestWait() > time.Second {
			w.T.Fatalf("the person paid %d, or was held up; a lookup says %v", p.Paid(), err)
		}
		if _, err := found[0].Entry.Open(first); err == nil {
			w.T.Error("the first council's key serves for longer than it was to")
		}
		wantKeys(w, p, 3)
		join(w)
	})
}

func lookUp(w *testbed.World, wallet *clienttest.Wallet) ([]record.Relay, error) {
	network, err := record.NewNetwork(wallet.Rosters[0], wallet.Rosters[1:]...)
	check(w, err)
	h := w.Net.Machine(netip.MustParseAddr("10.250.0.1")).Host()
	gateways := clienttest.NewGateways(h, network.Roster().Gateways...)
	defer gateways.Close()
	found, err := clienttest.NewRequester(gateways, network, h.NewClock()).Lookup(w.T.Context(), wallet.Identity, nil)
	return found.Relays, err
}

// Members crash, and one loses its disk, while the keys are handed over and drawn.
func TestNewKeysAreDrawnThroughCrashes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, keysPlan(5), func(w *testbed.World) {
		p, next := w.People[0], *w.Network().Roster()
		next.Version, next.Members, next.Threshold = 1, next.Members[:4], 3
		for _, m := range w.Members {
			check(w, rosters.Approve(m.Dir(), w.Network(), next))
		}
		for range 12 {
			time.Sleep(rand.N(2 * time.Second))
			m := w.Members[rand.N(4)]
			if m.Index == 0 {
				m.LoseDisk()
			} else {
				m.PowerOff()
			}
			time.Sleep(rand.N(time.Second))
			m.Start()
		}
		time.Sleep((keysAhead + 3) * keysEpoch)
		w.Members.But(w.Members[:3]...).Stop()
		wantKeys(w, p, 2)
		expectSuccessor(w, p)
	})
}
