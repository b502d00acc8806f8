package uplink_test

import (
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

func TestAnAssuranceFitsAWriteUnderTheLargestCouncil(t *testing.T) {
	votes := make([]record.Vote, record.MaxMembers)
	r := record.Registration{Endorsements: votes, Sealed: new(record.Sealed)}
	store := &message.Store{Registration: wire.Marshal(&r), Assurance: &message.Assurance{Runs: make([]message.Run, record.Replicas)}}
	var w uplink.Write
	w.Batch.Seal(record.Hash{}, store, []record.Peer{recordtest.NodeSeed(0).Peer("node:1")})
	if err := wire.Unmarshal(wire.Marshal(&w), &w); err != nil {
		t.Error(err)
	}
}
