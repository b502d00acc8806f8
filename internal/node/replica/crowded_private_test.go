package replica_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestOnePrivateRelayLeavesRoomForAnother(t *testing.T) {
	tier.Slow(t)
	knownbug.Open(t, 1436, "another private relay has no room")
	council := recordtest.New(recordtest.Roster(1, time.Unix(1e9, 0)))
	table := council.Table(1, record.Replicas)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	node, now := replica.New(council.Network, shard.Replicas()[0].Key, record.VerifyRegistration), replica.Now{Time: council.Params().Start(1)}
	node.AddShard(shard, now)
	taken := func(by record.Signer) bool {
		r := record.Registration{Grant: record.Grant{Epoch: 1, Relay: by.Key()}, Expires: council.Params().End(1)}
		region, before := record.NewSeed(), node.Status(now).Registrations
		copy(r.Grant.Region[8:], region[:])
		r.Endorsements = council.Votes(record.Statement(council.ID(), "grant", &r.Grant))
		node.Store(&message.Store{Registration: r.Sign(council.ID(), by)}, now)
		return node.Status(now).Registrations > before
	}
	held := 0
	for censor := recordtest.Seed("censor").Signer(); held < 5000 && taken(censor); {
		held++
	}
	if held == 0 {
		t.Fatal("nothing was stored")
	} else if !taken(recordtest.Seed("friend").Signer()) {
		t.Errorf("beside one with %d regions, another private relay has no room", held)
	}
}
