package lookup_test

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

// everyMajority saves each kind of write at a bare majority of a shard, of which the first may go on showing what it had before.
// It then looks up through every majority, and counts the lookups that go amiss.
func everyMajority(t *testing.T, nodes int) (wrong, refused int) {
	table := council.Table(1, nodes)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	size := len(shard.Replicas())
	reached := size/2 + 1
	relay := council.Seat(1, 1, regionSecret.Region(), 0, 1)
	live, withdrawal := relay.Register(now.Add(time.Minute)), relay.Withdraw(params.End(1))
	successor := council.Seat(1, 1, regionSecret.Region(), 1, 2).Register(now.Add(time.Minute))
	for _, write := range []struct {
		before, after replica
		relays        int
	}{
		{holding(0), holding(0), 0},
		{holding(0), holding(0, live), 1},
		{holding(0, live), holding(0, withdrawal), 0},
		{holding(0, live), holding(0, live, successor), 2},
	} {
		for _, first := range []replica{write.after, write.before} {
			for set := range uint(1) << size {
				if bits.OnesCount(set) < reached {
					continue
				}
				replicas := slices.Repeat([]replica{write.before}, size)
				copy(replicas, slices.Repeat([]replica{write.after}, shard.Majority()))
				replicas[0] = first
				for i := range replicas {
					if set>>i&1 == 0 {
						replicas[i] = nil
					}
				}
				if result, _ := run(t, shard, replicas, int(set)); !result.Majority {
					refused++
				} else if len(result.Entries) != write.relays {
					wrong++
				}
			}
		}
	}
	return wrong, refused
}

// That covers a vacant home with three replicas down, and a withdrawal or a successor that a liar hides beyond a partition.
func TestAnyMajorityAnswersRightlyThoughOneLies(t *testing.T) {
	for _, size := range []int{record.Replicas, 6, 4, 2} {
		if wrong, refused := everyMajority(t, size); wrong+refused > 0 {
			t.Errorf("of %d: %d lookups were wrong, and %d refused", size, wrong, refused)
		}
	}
}

func TestOneLiarHidesNothingInAShardOfOddSize(t *testing.T) {
	for _, size := range []int{7, 5, 3} {
		if wrong, _ := everyMajority(t, size); wrong > 0 {
			t.Errorf("of %d: %d lookups were wrong", size, wrong)
		}
	}
}

func TestABareMajorityOfAnOddShardAnswers(t *testing.T) {
	for _, size := range []int{7, 5, 3} {
		if _, refused := everyMajority(t, size); refused > 0 {
			t.Errorf("of %d: %d lookups were refused", size, refused)
		}
	}
}
