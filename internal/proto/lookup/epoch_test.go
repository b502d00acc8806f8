package lookup_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

// A client whose span reaches into the next epoch asks only that epoch's replicas. A relay that has not
// written to them still has a lease in the present epoch, so their "none" says nothing yet.
func TestAnEpochThatHasNotBegunDoesNotSayNone(t *testing.T) {
	table := council.Table(1, record.Replicas)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)

	present := params.Start(1).Add(-params.Slack() / 2)
	tally := lookup.New(council.Network, shard, regionSecret, []int{0, 1, 2, 3, 4, 5, 6, 7})
	for i := range record.Replicas {
		reply := message.Answer(&message.Found{})
		reply.Time = present
		tally.Add(i, reply, present, present)
	}
	span := timebound.Exactly(present).Reaching(params.Start(1).Add(time.Second))
	if r := tally.Result(present, span); r.Majority {
		t.Errorf("the lookup is complete and empty, %v before its epoch begins", params.Slack()/2)
	}
	if begun := params.Start(1).Add(time.Millisecond); !tally.Result(begun, timebound.Exactly(begun)).Majority {
		t.Error("the epoch has begun, and the lookup is still refused")
	}
}

// The same, but one of the home's two relays has written ahead. The other has a lease in the present epoch alone.
func TestAnEpochThatHasNotBegunHidesNoSecondRelay(t *testing.T) {
	present := params.Start(1).Add(-params.Slack() / 2)
	span := timebound.Exactly(present).Reaching(params.Start(1).Add(time.Second))
	look := func(number uint32, span timebound.Span, records ...[]byte) lookup.Result {
		table := council.Table(number, record.Replicas)
		epoch, _ := table.Header().Verify(council.Network)
		proof, _ := table.Proof(0)
		shard, _ := epoch.Shard(proof)
		tally := lookup.New(council.Network, shard, regionSecret, []int{0, 1, 2, 3, 4, 5, 6, 7})
		for i := range record.Replicas {
			reply := message.Answer(&message.Found{Records: records})
			reply.Time = present
			tally.Add(i, reply, present, present)
		}
		return tally.Result(present, span)
	}
	region := regionSecret.Region()
	saved := look(0, timebound.Exactly(present),
		council.Seat(1, 0, region, 0, 1).Register(params.End(0)), council.Seat(1, 0, region, 1, 2).Register(params.End(0)))
	early := look(1, span, council.Seat(1, 1, region, 0, 1).Register(params.Start(1).Add(time.Minute)))
	if early.Majority && len(early.Entries) < len(saved.Entries) {
		t.Errorf("%d relays have saved leases, and a complete lookup finds %d", len(saved.Entries), len(early.Entries))
	}
}

// The client's span is an hour behind (a paused machine, or one portal's word). Seven honest
// replicas say so. One hostile replica replays a registration that expired 55 minutes ago.
func TestAContradictedSpanReturnsNoExpiredEntry(t *testing.T) {
	table := council.Table(1, record.Replicas)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	expired := council.Seat(1, 1, regionSecret.Region(), 0, 1).Register(now.Add(-55 * time.Minute))
	for _, behind := range []time.Duration{0, time.Hour} {
		tally := lookup.New(council.Network, shard, regionSecret, []int{0, 1, 2, 3, 4, 5, 6, 7})
		tally.Add(0, holding(-behind, expired)(), now, now)
		for i := 1; i < record.Replicas; i++ {
			tally.Add(i, holding(0)(), now, now)
		}
		if r := tally.Result(now, timebound.Exactly(now.Add(-behind))); len(r.Entries) > 0 {
			t.Errorf("span %v behind: returned an entry that expired %v ago", behind, now.Sub(r.Entries[0].Expires()))
		}
	}
}
