package council

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAMemberConfirmsOnlyARelayThatIsAloneInItsRegion(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		p := testParams()
		p.Lease = 20 * time.Minute // so that none ends during the test
		w := newWorld(t, 1, p)
		g := w.found(7, 40, clients(100))
		m, portal := w.members[0], seedOf("portal", 0)
		w.keepReporting(portal)
		all, inUse := w.grants(m, portal), g.Relays[g.Homes[0]] // They come in any order, and an empty home gets no successor.
		first := all[slices.IndexFunc(all, func(e control.Endorsed) bool { return e.Grant.Relay == inUse })].Grant
		ask := func(by record.Seed, grants ...record.Grant) message.Request {
			shard := keyspace.ShardOf(first.Region, w.directory(m, first.Epoch).Header().Shards)
			return control.Sign(w.network.ID(), by.Signer(), time.Now(), &control.AskSole{Epoch: first.Epoch, Shard: shard, Grants: grants})
		}
		otherSeat, otherEpoch := first, first
		otherSeat.Seat++
		otherEpoch.Epoch++
		var sole control.Sole
		if w.get(m, ask(seedOf("node", 0), first, otherSeat, otherEpoch), &sole); !slices.Equal(sole, []bool{true, false, false}) {
			t.Errorf("of its seat, another seat and another epoch it said %v", sole)
		}
		w.expect(m, ask(portal, first), message.Unknown)

		w.report(m, portal, control.Event{Change: control.Withdrawn, Relay: first.Relay})
		var successor record.Grant
		w.await("a successor", func() bool {
			grants := w.grants(m, portal)
			i := slices.IndexFunc(grants, func(e control.Endorsed) bool { return e.Grant.Region == first.Region })
			if i >= 0 {
				successor = grants[i].Grant
			}
			return i >= 0
		})
		if w.get(m, ask(seedOf("node", 0), first, successor), &sole); !slices.Equal(sole, []bool{false, false}) {
			t.Errorf("while the first relay's lease may be running, it said %v of that and its successor", sole)
		}
	})
}

func TestASuccessorOutlastsEveryEarlierLease(t *testing.T) {
	p := record.DefaultParams(time.Unix(1e9, 0))
	wait := p.Lease + p.Slack()
	for _, test := range []struct {
		into, age time.Duration // of epoch 1
		want      bool
	}{
		{time.Hour, wait, false},
		{time.Hour, wait + 1, true},
		{wait, wait + time.Minute, false}, // A lease from just before the epoch runs from its start.
		{wait, changesKept(p), true},
		{0, wait + p.Slack(), false},
		{0, wait + p.Slack() + 1, true},
	} {
		if outlasts(p, 1, p.Start(1).Add(test.into), test.age) != test.want {
			t.Errorf("%+v", test)
		}
	}
}

func TestAMemberWaitsALeaseFromItsStartAndFromEachChangeToTheRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := recordtest.New(recordtest.Roster(4, time.Now())).Network
		m := &member{Config: Config{Network: network}, clock: &clock{Clock: new(host.Host).NewClock()}}
		p, g := network.Params(), record.Grant{Epoch: 1}
		time.Sleep(time.Until(p.Start(1).Add(time.Hour)))
		if m.outlasted(g, 0) {
			t.Error("it has followed no block, and did not wait")
		}
		for _, event := range []func(){
			func() { m.following.Store(&following{since: time.Now(), height: 5}) },
			func() { m.relays.update(g.Relay, func(r *relayInfo) { r.changedAt = time.Now() }) },
		} {
			event()
			time.Sleep(p.Lease + p.Slack())
			m.relays.expire(time.Now(), changesKept(p))
			early := m.outlasted(g, 5)
			time.Sleep(time.Second)
			if due, unnoted := m.outlasted(g, 5), m.outlasted(g, 6); early || !due || unnoted {
				t.Errorf("confirmed early: %v, when due: %v, before it had noted a block's changes: %v", early, due, unnoted)
			}
		}
	})
}
