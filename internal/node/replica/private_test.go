package replica_test

import (
	"encoding/binary"
	"testing"
	"time"

	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestPrivateRelaysCannotFillAShard(t *testing.T) {
	council := recordtest.New(recordtest.Roster(1, time.Unix(1e9, 0)))
	table, relay := council.Table(1, record.Replicas), recordtest.Seed("relay").Signer()
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	node, now := replica.New(council.Network, shard.Replicas()[0].Key, record.VerifyRegistration), replica.Now{Time: council.Params().Start(1)}
	node.AddShard(shard, now)
	store := func(region int, term uint32) (held int) {
		r := record.Registration{Grant: record.Grant{Epoch: 1, Term: term, Relay: relay.Key()}, Expires: council.Params().End(1)}
		binary.BigEndian.PutUint32(r.Grant.Region[8:], uint32(region))
		r.Endorsements = council.Votes(record.Statement(council.ID(), "grant", &r.Grant))
		node.Store(&message.Store{Registration: r.Sign(council.ID(), relay)}, now)
		return node.Status(now).Registrations
	}
	private := 0
	for store(private, 0) > private {
		private++
	}
	if private == 0 || store(private, 1) != private+1 {
		t.Errorf("after %d private registrations there was no room for a public one", private)
	}
}
