package lookup_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/timebound"
)

var (
	council      = recordtest.New(recordtest.Roster(4, time.UnixMilli(1_800_000_000_000)))
	params       = council.Params()
	now          = params.Start(1).Add(time.Hour)
	regionSecret = keyspace.RegionSecret{1}
)

// A replica answers a lookup. A nil one is silent.
type replica func() message.Reply

func holding(clock time.Duration, records ...[]byte) replica {
	return func() message.Reply {
		reply := message.Answer(&message.Found{Records: records})
		reply.Time = now.Add(clock)
		return reply
	}
}

func refusing(hint time.Duration) replica {
	return func() message.Reply {
		reply := message.Later(hint, "")
		reply.Time = now
		return reply
	}
}

func catchingUp(records ...[]byte) replica {
	return func() message.Reply {
		reply := holding(0, records...)()
		reply.Status, reply.RetryAfter = message.Retry, time.Second
		return reply
	}
}

// run makes a lookup from a phone whose clock is a day slow.
func run(t *testing.T, shard *keyspace.Shard, replicas []replica, first int) (result lookup.Result, asked int) {
	t.Helper()
	order := make([]int, len(replicas))
	for i := range order {
		order[i] = (first + i) % len(order)
	}
	local := now.Add(-24 * time.Hour)
	tally := lookup.New(council.Network, shard, regionSecret, order)
	for range 3 {
		asks, _ := tally.Next()
		for _, ask := range asks {
			if asked++; replicas[ask] != nil {
				tally.Add(ask, replicas[ask](), local, local)
			}
		}
		if result = tally.Result(local, timebound.Exactly(now)); result.Done() {
			break
		}
	}
	return result, asked
}

func TestLookup(t *testing.T) {
	table := council.Table(1, record.Replicas)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)

	relay := council.Seat(1, 1, regionSecret.Region(), 0, 1)
	expired := relay.Register(now.Add(-time.Minute))
	justExpired := relay.Register(now.Add(-time.Second))
	ending := relay.Register(now.Add(time.Second))
	older := relay.Register(now.Add(time.Minute))
	live := relay.Register(now.Add(2 * time.Minute))
	withdrawn := relay.Withdraw(params.End(1))
	successor := council.Seat(1, 1, regionSecret.Region(), 1, 2).Register(now.Add(time.Minute))
	usurper := council.Seat(1, 1, regionSecret.Region(), 0, 3).Register(now.Add(time.Minute))
	elsewhere := council.Seat(1, 1, record.Region{9}, 1, 4).Register(now.Add(time.Minute))
	nextEpoch := council.Seat(1, 2, regionSecret.Region(), 1, 5).Register(params.Start(2).Add(time.Minute))
	altered := slices.Clone(successor)
	altered[len(altered)-70]++

	good, empty := holding(0, live), holding(0)
	of := func(n int, r replica, rest ...replica) []replica {
		all := append(slices.Repeat([]replica{r}, n), rest...)
		return append(all, make([]replica, record.Replicas-len(all))...)
	}
	for _, test := range []struct {
		name     string
		replicas []replica
		want     [][]byte
		majority bool
		hint     time.Duration
	}{
		{name: "all well", replicas: of(8, good), want: [][]byte{live}, majority: true},
		{name: "three down", replicas: of(5, good), want: [][]byte{live}, majority: true},
		{name: "four down", replicas: of(4, good), want: [][]byte{live}},
		{name: "seven say none", replicas: of(7, empty, good), want: [][]byte{live}, majority: true},
		{name: "all say none", replicas: of(8, empty), majority: true},
		{name: "a renewal under way", replicas: of(5, good, of(3, holding(0, older))[:3]...), want: [][]byte{live}, majority: true},
		{name: "a withdrawal outranks a replay", replicas: of(5, holding(0, withdrawn), good, good, good), majority: true},
		{name: "a successor comes first", replicas: of(8, holding(0, live, successor)), want: [][]byte{successor, live}, majority: true},
		{name: "one relay a seat", replicas: of(5, holding(0, usurper), good, good, good), want: [][]byte{usurper}, majority: true},
		{name: "expired", replicas: of(8, holding(0, expired)), majority: true},
		{name: "two turn back the clock", replicas: of(6, empty, holding(-time.Hour, expired), holding(-time.Hour, expired)), majority: true},
		{name: "three turn back the clock", replicas: of(3, holding(-time.Hour, expired), empty, empty, empty, empty, empty), majority: true},
		{name: "four turn back the clock", replicas: of(4, holding(-time.Hour, expired), empty, empty, empty, empty)},
		{name: "four say none, and one may be lying", replicas: of(4, empty)},
		{name: "only a fifth shows the withdrawal", replicas: of(4, good, holding(0, withdrawn)), majority: true},
		{name: "four are catching up", replicas: of(4, catchingUp(live), empty, empty, empty, empty), want: [][]byte{live}},
		{name: "four turn it back, and one is honest", replicas: of(4, holding(-time.Hour, expired), empty)},
		{name: "three put it forward", replicas: of(5, good, of(3, holding(time.Hour))[:3]...), want: [][]byte{live}, majority: true},
		{name: "forgers do not count", replicas: of(4, good, holding(0, altered), holding(0, elsewhere), holding(0, nextEpoch)), want: [][]byte{live}},
		{name: "all turn back the clock", replicas: of(8, holding(-time.Hour, expired))},
		{name: "all turn it back a little", replicas: of(8, holding(-params.Slack()/2, justExpired)), majority: true},
		{name: "all say that the epoch is over", replicas: of(8, holding(params.Epoch, live))},
		{name: "three put it a little forward", replicas: of(5, holding(0, ending), of(3, holding(params.Slack()/2, ending))[:3]...), want: [][]byte{ending}, majority: true},
		{name: "four put it a little forward", replicas: of(4, holding(0, ending), of(4, holding(params.Slack()/2, ending))[:4]...)},
		{name: "one puts it a little back, and three are down", replicas: of(4, holding(params.Slack()/2, ending), holding(0, ending))},
		{name: "four ask for an hour", replicas: of(4, refusing(time.Hour), refusing(2*time.Second)), hint: 2 * time.Second},
		{name: "all ask for an hour", replicas: of(8, refusing(time.Hour)), hint: lookup.MaxHint},
		{name: "one asks for an hour", replicas: of(1, refusing(time.Hour)), hint: lookup.DefaultHint},
	} {
		for first := range record.Replicas {
			result, _ := run(t, shard, test.replicas, first)
			same := slices.EqualFunc(result.Entries, test.want, func(e *record.Entry, raw []byte) bool { return e.Digest() == record.Digest(raw) })
			if !same || result.Majority != test.majority || result.Stale || test.hint != 0 && result.RetryAfter != test.hint {
				t.Errorf("%s, asking %d first: got %+v", test.name, first, result)
			}
		}
	}
	if _, asked := run(t, shard, of(8, good), 0); asked != 6 {
		t.Errorf("asked %d of eight good replicas, want 6", asked)
	}
}

func TestEntriesAreJudgedByTheCallersTime(t *testing.T) {
	table := council.Table(1, record.Replicas)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	answer := holding(0, council.Seat(1, 1, regionSecret.Region(), 0, 1).Register(now.Add(4*time.Second)))
	tally := lookup.New(council.Network, shard, regionSecret, []int{0, 1, 2, 3, 4, 5, 6, 7})
	asks, _ := tally.Next()
	for _, ask := range asks {
		tally.Add(ask, answer(), now, now)
	}

	type outcome struct {
		entries, candidates     int
		majority, unsure, stale bool
	}
	for name, test := range map[string]struct {
		span timebound.Span
		want outcome
	}{
		"known":                   {timebound.Exactly(now), outcome{entries: 1, candidates: 1, majority: true}},
		"unknown":                 {timebound.Span{}, outcome{candidates: 1, unsure: true}},
		"after a slow answer":     {timebound.Span{Earliest: now, Latest: now.Add(17 * time.Second)}, outcome{candidates: 1}},
		"after a long suspension": {timebound.Span{Earliest: now, Latest: now.Add(time.Hour)}, outcome{candidates: 1, unsure: true}},
		"the epoch is over":       {timebound.Exactly(now.Add(params.Epoch)), outcome{unsure: true, stale: true}},
		"the epoch has not begun": {timebound.Exactly(now.Add(-params.Epoch)), outcome{candidates: 1, unsure: true, stale: true}},
	} {
		r := tally.Result(now, test.span)
		if got := (outcome{len(r.Entries), len(r.Candidates), r.Majority, r.Unsure, r.Stale}); got != test.want {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}

func TestReplicasThatAreALittleAheadSendALookupToTheNextEpoch(t *testing.T) {
	table := council.Table(1, record.Replicas)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	end := params.End(1)
	answer := holding(end.Sub(now), council.Seat(1, 1, regionSecret.Region(), 0, 1).Register(end))
	tally := lookup.New(council.Network, shard, regionSecret, []int{0, 1, 2, 3, 4, 5, 6, 7})
	for i := range record.Replicas {
		tally.Add(i, answer(), now, now)
	}
	r := tally.Result(now, timebound.Exactly(end.Add(-time.Second)))
	if len(r.Entries) > 0 || !r.Stale || r.Unsure || params.EpochAt(r.Latest) != 2 {
		t.Errorf("got %+v", r)
	}
}

func TestTheHoldIsThatOfTheReplicasNeeded(t *testing.T) {
	table := council.Table(1, record.Replicas)
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	held := func(seconds uint8) replica {
		return func() message.Reply {
			reply := message.Answer(&message.Held{Seconds: seconds})
			reply.Status, reply.RetryAfter, reply.Time = message.Retry, time.Second, now
			return reply
		}
	}
	ready, older := holding(0), catchingUp()
	for want, replicas := range map[time.Duration][]replica{
		0:                {older, older, older, older, older, held(255), nil, nil},
		5 * time.Second:  {ready, ready, ready, ready, held(20), held(5), held(255), nil},
		20 * time.Second: {held(1), held(20), held(20), held(20), held(20), held(255), nil, nil},
	} {
		if r, _ := run(t, shard, replicas, 0); !r.PutOff || r.Hold != want {
			t.Errorf("got %+v, want a hold of %v", r, want)
		}
	}
}
