package lookup_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
)

// Four saved a withdrawal. One of them lies, and the other three are cut off. The client hears just what it
// would if three replicas were down and the relay had not withdrawn, when it must find the relay.
func TestOneLyingReplicaHidesNoWithdrawal(t *testing.T) {
	knownbug.Open(t, 86, "whose withdrawal was saved")
	table := council.Table(1, record.Replicas)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	old := holding(0, council.Seat(1, 1, regionSecret.Region(), 0, 1).Register(now.Add(time.Minute)))
	if result, _ := run(t, shard, []replica{old, nil, nil, nil, old, old, old}, 0); result.Majority && len(result.Entries) > 0 {
		t.Error("a complete lookup returned a relay whose withdrawal was saved")
	}
}

// The client hears just what it would if one of the four were hiding a registration that the other three have.
func TestAVacantHomeIsAnsweredWithThreeReplicasDown(t *testing.T) {
	knownbug.Open(t, 101, "a majority answered, and the lookup was refused")
	table := council.Table(1, record.Replicas)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	none := holding(0)
	if result, _ := run(t, shard, []replica{none, nil, nil, nil, none, none, none}, 0); !result.Majority {
		t.Error("a majority answered, and the lookup was refused")
	}
}
