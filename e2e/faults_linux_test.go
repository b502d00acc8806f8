package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestLookupsNeverMissAcrossEpochs(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t, "--epoch", "20s")
	relay := n.relay()
	first, lookups := n.finds(relay), 0
	for n.finds(relay) < first+5 {
		lookups++
		if lookups%100 == 0 {
			n.browse(n.client)
		}
	}
	t.Logf("%d lookups", lookups)

	// Only the last epoch's directory is sure to be still served.
	r, shards := n.errands(), map[string]bool{}
	for epoch := first + 4; epoch < first+8; epoch++ {
		shard, err := r.Shard(t.Context(), epoch, n.wallet().Identity.Home.Secret)
		check(t, err)
		var addrs []string
		for _, peer := range shard.Replicas() {
			addrs = append(addrs, peer.Addr)
		}
		slices.Sort(addrs)
		shards[strings.Join(addrs, " ")] = true
	}
	if len(shards) < 3 {
		t.Errorf("four epochs had only these replicas: %v", shards)
	}
}

func TestEpochsGoOnWithoutTheCouncil(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t, "--epoch", "20s")
	relay := n.relay()
	n.awaitAhead(4)
	n.kill(n.all("council")...)
	// Each epoch takes several renewals, and moves the region.
	for first := n.finds(relay); n.finds(relay) < first+3; {
	}
	n.kill(n.client)
	n.run(n.client)
	n.browse(n.client)

	n.run(n.all("council")...)
	n.remembers(n.wallet().Identity)
}

// awaitAhead returns once the council has done the work that it does in advance.
func (n *network) awaitAhead(epochs uint32) {
	for _, g := range n.rosters().Roster().Gateways {
		r := n.errands(g)
		eventually(n.t, "directories are issued ahead", func() error {
			_, err := r.Header(n.t.Context(), r.Epoch()+epochs)
			return err
		})
	}
}

func TestLookupsNeedAMajorityOfReplicas(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t)
	relay := n.relay()
	_, shard := n.registration()
	replicas := n.replicas(shard)
	n.healthy(replicas...)
	// A lookup finds a registration that only one replica has yet, but P1 holds only once it is saved.
	q := &message.Lookup{Epoch: shard.Epoch().Number(), RegionSecret: shard.Epoch().RegionSecret(n.wallet().Identity.Home.Secret)}
	eventually(t, "a majority hold the registration", func() error {
		holders := 0
		for _, replica := range shard.Replicas() {
			var found message.Found
			if n.ask(replica, q).Decode(&found) == nil && len(found.Records) > 0 {
				holders++
			}
		}
		if holders < shard.Majority() {
			return fmt.Errorf("%d do", holders)
		}
		return nil
	})

	n.kill(replicas[:3]...)
	for range 20 {
		n.finds(relay)
	}
	n.kill(replicas[3])
	for range 3 {
		if _, err := n.lookup(); err == nil || !strings.Contains(err.Error(), "retry after") {
			t.Fatalf("with 4 of 8 replicas down, a lookup gave no retry hint: %v", err)
		}
	}
	n.run(replicas[:4]...)
	if n.relay() != relay {
		t.Error("the relay changed")
	}
}

func TestEverythingSurvivesKillingEveryone(t *testing.T) {
	tier.Slow(t)
	n := startDemo(t)
	relay, identities := n.relay(), []*clienttest.Identity{n.wallet().Identity}
	for range 10 {
		identities = append(identities, n.redeem(n.errands(), n.buyVoucher(), nil))
	}
	saved, _ := n.registration()
	n.kill(n.members...)

	// With no relay to register again, it can only come from the nodes' disks.
	n.run(n.all("node", "gateway")...)
	if found, _ := n.registration(); saved.Supersedes(found) {
		t.Errorf("saved sequence %d, but found %d", saved.Sequence(), found.Sequence())
	}
	n.finds(relay)

	n.kill(n.all("node", "gateway")...)
	n.stop()
	n.start()
	for _, id := range identities {
		n.remembers(id)
	}
	if n.finds(relay); n.wallet().Identity.Home != identities[0].Home {
		t.Error("the client has another home")
	}
}

func (n *network) redeem(r *clienttest.Requester, spare clienttest.Spare, from *clienttest.Identity) (id *clienttest.Identity) {
	eventually(n.t, "the voucher is redeemed", func() (err error) {
		answer, err := clienttest.Leave(n.t.Context(), r, from, &spare)
		id = answer.Identity
		return err
	})
	return id
}

func TestBlockedClientMoves(t *testing.T) {
	n := startDemo(t)
	border := newWiretap(t)
	n.kill(n.client)
	n.client.Args = append(n.client.Args, "--proxy", border.url)
	n.run(n.client)
	n.browse(n.client)

	var blocked []*member
	for range 2 {
		relay, home := n.relay(), n.wallet().Identity.Home
		border.block(relay.ip("listen"))
		blocked = append(blocked, relay)
		n.browse(n.client)
		if n.wallet().Identity.Home == home || slices.Contains(blocked, n.relay()) {
			t.Fatal("the client connected without a new home and relay")
		}
	}
}

func TestOneVoucherBuysOneHome(t *testing.T) {
	n := startDemo(t)
	gateways := n.rosters().Roster().Gateways
	for i := range 5 {
		spare := n.buyVoucher()
		// A newcomer's home request races a mover's, which asks for another cohort.
		from := []*clienttest.Identity{nil, n.wallet().Identity}
		var (
			racers sync.WaitGroup
			homes  sync.Map
		)
		for j := range 8 {
			r := n.errands(gateways[j%2])
			racers.Go(func() {
				if answer, err := clienttest.Leave(t.Context(), r, from[j/2%2], &spare); err == nil {
					id := answer.Identity
					homes.Store(j, id.Home)
				}
			})
		}
		racers.Wait()
		want := n.redeem(n.errands(), spare, from[i%2]).Home
		for _, home := range homes.Range {
			if home.(record.Home) != want {
				t.Fatalf("one voucher bought homes %d and %d", want.ID, home.(record.Home).ID)
			}
		}
	}
}
