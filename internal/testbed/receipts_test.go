package testbed_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// loseLoneServer loses all its disks, and restores it. It had no log-copy.
func loseLoneServer(w *testbed.World, backup string) {
	witnesses := slices.Concat(w.Gateways, w.Portals)
	loseCouncil(w)
	witnesses.LoseDisk()
	witnesses.Start()
	restoreAll(w, backup, someLost)
}

// expectHomesBack fails unless the council has, for each person, the home that their wallet has.
func expectHomesBack(w *testbed.World, people ...*testbed.Person) {
	w.T.Helper()
	w.Members[0].Stop()
	data := filepath.Join(w.Members[0].Dir(), "data")
	file, err := os.ReadFile(filepath.Join(data, "network.json"))
	check(w, err)
	n, err := record.ParseNetwork(file)
	check(w, err)
	s, err := recovery.ReadBackup(data, n)
	check(w, err)
	for _, p := range people {
		if home, _ := s.HomeOf(p.Wallet().Identity.Seed.Signer().Key()); home != homeOf(p) {
			w.T.Errorf("%s has lost their home", p)
		}
	}
}

// Bug 4350. Only the wallets know of a newcomer, of one who has moved, and of one whose home has had a successor.
func TestALoneServerThatIsLostGivesPeopleTheirHomesBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		backup, mover := w.Members[0].BackUp(), w.People[0]
		w.Await("the member is back", time.Minute, func() bool { return w.Members[0].Health() == "ok" })
		succeeded := join(w)
		time.Sleep(time.Minute)
		expectSuccessor(w, succeeded)
		mover.AwaitRelay(time.Minute)
		heal := w.Block(mover.Relay())
		w.Await("one has moved", time.Minute, func() bool { return mover.Paid() > 0 })
		heal()
		newcomer := join(w)
		people := []*testbed.Person{mover, succeeded, newcomer}
		for _, p := range people {
			p.AwaitRelay(time.Minute)
		}
		time.Sleep(10 * time.Second)
		cost := w.Cost()

		loseLoneServer(w, backup)
		for _, p := range people { // A client that stays online finds out at its next refresh, within two hours.
			p.Close()
			p.Open()
			p.AwaitRelay(2 * time.Minute)
		}
		time.Sleep(time.Minute)
		w.Expect(cost)
		expectHomesBack(w, people...)
	})
}

// Bug 4350. The backup has the person, with a relay that has died since.
func TestALoneServerThatIsLostGivesAHomeItsSuccessorBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		backup, p := w.Members[0].BackUp(), w.People[0]
		w.Await("the member is back", time.Minute, func() bool { return w.Members[0].Health() == "ok" })
		expectSuccessor(w, p)
		time.Sleep(10 * time.Second)
		cost, relay := w.Cost(), p.Wallet().Relays[0].Key
		p.Close()
		loseLoneServer(w, backup)
		before := homeOf(p)
		p.Open() // The council takes the dead one for alive at first, and gives a receipt for that.
		w.Await("it has a home that is served", 15*time.Minute, func() bool { return homeOf(p) != before && p.Wallet().Identity.Receipt.Home == homeOf(p).ID })
		p.AwaitRelay(time.Minute)
		if now := w.Cost(); now.Payments != cost.Payments || now.Revealed != cost.Revealed || p.Wallet().Identity.Receipt.Relay != relay {
			t.Errorf("it cost %+v, and then %+v", cost, now)
		}
		expectHomesBack(w, p)
	})
}

// Bug 4350. The relay enrolled after the backup, and reaches the new server only after its user has.
func TestAReceiptWaitsForARelayThatHasYetToEnrolAgain(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 3, Gateways: 1, Portals: 1}, func(w *testbed.World) {
		w.People[0].Close()
		backup := w.Members[0].BackUp()
		w.Relays.Stop()
		relay := w.Relays[0]
		relay.Seed = record.NewSeed()
		relay.LoseDisk()
		relay.Start()
		time.Sleep(time.Minute)
		newcomer := join(w)
		time.Sleep(10 * time.Second)
		cost := w.Cost()

		heal := w.Between(relay, w.Portals, memnet.Fault{Drop: true})
		loseLoneServer(w, backup)
		w.Relays.But(relay).Start()
		time.Sleep(90 * time.Second)
		heal()
		newcomer.AwaitRelay(3 * time.Minute)
		time.Sleep(time.Minute)
		w.Expect(cost)
		expectHomesBack(w, newcomer)
	})
}
