package testbed_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// Two of these must save a home, and a restart or a restore must hear two.
var threeWitnesses = testbed.Plan{Relays: 24, Portals: 2, Gateways: 1}

// forgetAtGateway gives out a home, several parcels after the second portal has stopped. It then stops the member,
// and puts the gateway back from an earlier copy. So of the witnesses only the first portal has that home.
func forgetAtGateway(w *testbed.World) {
	gateway := w.Gateways[0]
	gateway.Stop()
	copied := copyOf(w, filepath.Join(gateway.Dir(), "data"))
	gateway.Start()
	w.Portals[1].Stop()
	filler := fillLedger(w)
	time.Sleep(3 * time.Second)
	filler.Stop()
	join(w).Close()
	slices.Concat(w.Members, w.Gateways).Stop()
	putBack(w, copied, filepath.Join(gateway.Dir(), "data"))
}

// Bug 5131.
func TestAGatewayFromACopyProvesNothingUntilItHasCaughtUp(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, threeWitnesses, func(w *testbed.World) {
		member, gateway, backup := w.Members[0], w.Gateways[0], w.Members[0].BackUp()
		w.Await("the member is back", time.Minute, func() bool { return member.Health() == "ok" })
		forgetAtGateway(w)
		reach := func() uint64 {
			height, _ := (&disk{kind: "gateway", path: func() string { return filepath.Join(gateway.Dir(), "data") }}).reach(1)
			return height
		}
		copied := reach()
		w.Between(gateway, w.Members, memnet.Fault{Rate: 1 << 20, Queue: new(memnet.Queue)})
		testbed.Servers{member, gateway}.Start()
		w.Portals[1].Start()
		w.Between(w.Portals[1], w.Members, memnet.Fault{Rate: 100 << 10, Queue: new(memnet.Queue)})
		w.Await("the gateway has saved one parcel", time.Minute, func() bool { return reach() > copied })
		loseCouncil(w)
		w.Portals[0].Kill()
		expectRefusal(w, member, backup, "is not up to date")

		w.Portals[0].Start()
		restoreAll(w, backup, nothingLost)
	})
}

// Bug 5360. If the member's disk had gone back too, only the first portal could tell it.
func TestAGatewayFromACopyStandsInForNoOtherWitness(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, threeWitnesses, func(w *testbed.World) {
		member := w.Members[0]
		forgetAtGateway(w)
		w.Portals[0].Stop()
		testbed.Servers{member, w.Gateways[0], w.Portals[1]}.Start()
		time.Sleep(time.Minute)
		if health := member.Health(); !strings.Contains(health, "to show that their disks are not old") {
			t.Errorf("without the first portal, the member says %q", health)
		}
		w.Portals[0].Start()
		join(w)
	})
}
