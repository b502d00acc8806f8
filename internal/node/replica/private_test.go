package replica_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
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

// A private relay can send different registrations to different replicas, until each has all that it will take.
func TestAShardFullOfPrivateRelaysStillCatchesUp(t *testing.T) {
	council := recordtest.New(recordtest.Roster(1, time.Unix(1e9, 0)))
	table, relay := council.Table(1, record.Replicas), recordtest.Seed("relay").Signer()
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	now := replica.Now{Time: council.Params().Start(1)}
	var nodes [2]*replica.Replica
	for i := range nodes {
		nodes[i] = replica.New(council.Network, shard.Replicas()[i].Key, record.VerifyRegistration)
		nodes[i].AddShard(shard, now)
	}
	store := func(node *replica.Replica, region int, term uint32) (taken bool) {
		r := record.Registration{Grant: record.Grant{Epoch: 1, Term: term, Relay: relay.Key()}, Expires: council.Params().End(1)}
		binary.BigEndian.PutUint32(r.Grant.Region[8:], uint32(region))
		r.Endorsements = council.Votes(record.Statement(council.ID(), "grant", &r.Grant))
		before := node.Status(now).Registrations
		node.Store(&message.Store{Registration: r.Sign(council.ID(), relay)}, now)
		return node.Status(now).Registrations > before
	}
	region := 0
	for store(nodes[0], region, 0) {
		region++
	}
	for range 300 {
		region++
		store(nodes[1], region, 0)
	}
	store(nodes[1], region+1, 1)

	before := nodes[0].Status(now).Registrations
	due, _ := nodes[0].Due(now)
	for _, x := range due {
		for more := x.To == shard.Replicas()[1]; more; {
			more = nodes[0].Continue(x, nodes[1].Sync(shard.Replicas()[0].Key, x.Request, now), nil, now)
		}
	}
	if after := nodes[0].Status(now); after.Registrations != before+1 || after.PeersMissing > 0 {
		t.Errorf("it should have fetched the public registration, and finished; it had %d, and now %+v", before, after)
	}
}

// A replica whose room for private relays is full restarts on an old disk. Its peers have a withdrawal that
// it lacks, a saved registration that it has no room for, and many more that sort before both.
func TestAFullShardMissesNoWithdrawalAndDeniesNothing(t *testing.T) {
	council := recordtest.New(recordtest.Roster(1, time.Unix(1e9, 0)))
	table, relay, p := council.Table(1, record.Replicas), recordtest.Seed("relay").Signer(), council.Params()
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	now := replica.Now{Time: p.Start(1)}
	store := func(node *replica.Replica, region record.Region, sequence uint64, sealed *record.Sealed) (taken bool) {
		r := record.Registration{Grant: record.Grant{Epoch: 1, Region: region, Relay: relay.Key()}, Sequence: sequence, Expires: now.Time.Add(p.Lease), Sealed: sealed}
		r.Endorsements = council.Votes(record.Statement(council.ID(), "grant", &r.Grant))
		before := node.Status(now).Registrations
		node.Store(&message.Store{Registration: r.Sign(council.ID(), relay)}, now)
		return node.Status(now).Registrations > before
	}
	early := func(i uint32) (region record.Region) { binary.BigEndian.PutUint32(region[8:], i); return region }
	var nodes [2]*replica.Replica // the second stands for every peer
	for i := range nodes {
		nodes[i] = replica.New(council.Network, shard.Replicas()[i].Key, record.VerifyRegistration)
		nodes[i].AddShard(shard, now)
	}
	nodes[1].KeptDisk(replica.Intact{})
	withdrawn, unheld := keyspace.RegionSecret{1}, keyspace.RegionSecret{2}
	store(nodes[0], withdrawn.Region(), 1, new(record.Sealed))
	store(nodes[1], withdrawn.Region(), 2, nil)
	store(nodes[1], unheld.Region(), 1, new(record.Sealed))
	for i := range uint32(40) {
		store(nodes[1], early(i), 1, nil)
	}
	for i := uint32(40); store(nodes[0], early(i), 1, nil); i++ {
	}

	due, _ := nodes[0].Due(now)
	for _, x := range due {
		for nodes[0].Continue(x, nodes[1].Sync(shard.Replicas()[0].Key, x.Request, now), nil, now) {
		}
	}
	now.Up += replica.Hold
	nodes[0].Wrote(nodes[0].Unsaved(), nil)
	var found message.Found
	if err := nodes[0].Lookup(&message.Lookup{Epoch: 1, RegionSecret: withdrawn}, now).Decode(&found); err != nil || len(found.Records) != 1 {
		t.Fatalf("got %d records, %v", len(found.Records), err)
	}
	if r, _ := record.ParseRegistration(found.Records[0]); r.Sealed != nil {
		t.Error("it shows a relay that has withdrawn")
	}
	if reply := nodes[0].Lookup(&message.Lookup{Epoch: 1, RegionSecret: unheld}, now); reply.Status != message.Retry {
		t.Errorf("of a registration that it had no room for, it said %+v", reply)
	}
}

// A replica asks all its peers at once. One sends it a private relay's old record and fills its room, and
// another has that relay's withdrawal behind a record for which there is then no room.
func TestAShardThatFillsWhileCatchingUpLearnsOfAWithdrawal(t *testing.T) {
	council := recordtest.New(recordtest.Roster(1, time.Unix(1e9, 0)))
	table, relay, p := council.Table(1, record.Replicas), recordtest.Seed("relay").Signer(), council.Params()
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	now := replica.Now{Time: p.Start(1)}
	store := func(node *replica.Replica, region record.Region, sequence uint64, sealed *record.Sealed) {
		r := record.Registration{Grant: record.Grant{Epoch: 1, Region: region, Relay: relay.Key()}, Sequence: sequence, Expires: now.Time.Add(p.Lease), Sealed: sealed}
		r.Endorsements = council.Votes(record.Statement(council.ID(), "grant", &r.Grant))
		node.Store(&message.Store{Registration: r.Sign(council.ID(), relay)}, now)
	}
	early := func(i uint32) (region record.Region) { binary.BigEndian.PutUint32(region[8:], i); return region }
	var nodes [3]*replica.Replica // the third stands for every other peer
	for i := range nodes {
		if nodes[i] = replica.New(council.Network, shard.Replicas()[i].Key, record.VerifyRegistration); i > 0 {
			nodes[i].FirstRun()
		}
		nodes[i].AddShard(shard, now)
	}
	withdrawn := keyspace.RegionSecret{1}
	store(nodes[1], withdrawn.Region(), 1, new(record.Sealed))
	store(nodes[2], withdrawn.Region(), 2, nil)
	store(nodes[2], early(0), 1, nil)
	for i := range uint32(2047) {
		store(nodes[0], early(1+i), 1, nil)
	}

	due, _ := nodes[0].Due(now)
	for i, x := range due {
		for nodes[0].Continue(x, nodes[min(1+i, 2)].Sync(shard.Replicas()[0].Key, x.Request, now), nil, now) {
		}
	}
	nodes[0].Wrote(nodes[0].Unsaved(), nil)
	var found message.Found
	if err := nodes[0].Lookup(&message.Lookup{Epoch: 1, RegionSecret: withdrawn}, now).Decode(&found); err != nil || len(found.Records) != 1 {
		t.Fatalf("got %d records, %v", len(found.Records), err)
	}
	if r, _ := record.ParseRegistration(found.Records[0]); r.Sealed != nil {
		t.Error("it shows a relay that has withdrawn")
	}
}

// With no room for private registrations, a replica that has caught up still puts off questions about regions that it has nothing for.
func TestQuestionsDoNotCloseAShardThatIsFullOfPrivateRelays(t *testing.T) {
	council := recordtest.New(recordtest.Roster(1, time.Unix(1e9, 0)))
	table, relay, p := council.Table(1, record.Replicas), recordtest.Seed("relay").Signer(), council.Params()
	epoch, _ := table.Header().Verify(council.Network)
	proof, _ := table.Proof(0)
	shard, _ := epoch.Shard(proof)
	now := replica.Now{Time: p.Start(1)}
	node, peer := replica.New(council.Network, shard.Replicas()[0].Key, record.VerifyRegistration), replica.New(council.Network, shard.Replicas()[1].Key, record.VerifyRegistration)
	peer.FirstRun() // It stands for every peer.
	node.AddShard(shard, now)
	peer.AddShard(shard, now)
	store := func(region record.Region, term uint32, asking bool) (taken bool) {
		r := record.Registration{Grant: record.Grant{Epoch: 1, Region: region, Term: term, Relay: relay.Key()}, Expires: now.Time.Add(p.Lease), Sealed: new(record.Sealed)}
		if asking {
			node.Store(&message.Store{Registration: wire.Marshal(&r), Asking: true}, now)
			return false
		}
		r.Endorsements = council.Votes(record.Statement(council.ID(), "grant", &r.Grant))
		before := node.Status(now).Registrations
		node.Store(&message.Store{Registration: r.Sign(council.ID(), relay)}, now)
		return node.Status(now).Registrations > before
	}
	early := func(i uint32) (region record.Region) { binary.BigEndian.PutUint32(region[8:], i); return region }
	public := keyspace.RegionSecret{1}
	store(public.Region(), 1, false)
	due, _ := node.Due(now)
	for _, x := range due {
		for node.Continue(x, peer.Sync(shard.Replicas()[0].Key, x.Request, now), nil, now) {
		}
	}
	node.Wrote(node.Unsaved(), nil)
	full := uint32(0)
	for store(early(full), 0, false) {
		full++
	}
	for _, questions := range []uint32{0, 5000} {
		for i := range questions {
			store(early(full+i), 1, true)
		}
		if reply := node.Lookup(&message.Lookup{Epoch: 1, RegionSecret: public}, now); reply.Status != message.OK {
			t.Fatalf("after %d questions a public relay's region is closed", questions)
		}
	}
}

// Restore applies the limit on new private registrations to those on disk, in the order of their regions. In a
// shard of over 2,048 registrations, a clean restart so discards private ones that the replica had acknowledged.
func TestARestartKeepsASavedPrivateRegistration(t *testing.T) {
	tier.Slow(t)
	for name, public := range map[string]int{"control, 2000 public registrations follow": 2000, "2100 follow": 2100} {
		t.Run(name, func(t *testing.T) {
			council := recordtest.New(recordtest.Roster(1, time.Unix(1e9, 0)))
			table, relay := council.Table(1, record.Replicas), recordtest.Seed("relay").Signer()
			epoch, _ := table.Header().Verify(council.Network)
			proof, _ := table.Proof(0)
			shard, _ := epoch.Shard(proof)
			p := council.Params()
			register := func(region record.Region, term uint32, sequence uint64) *message.Store {
				r := record.Registration{
					Grant:    record.Grant{Epoch: 1, Region: region, Term: term, Relay: relay.Key()},
					Sequence: sequence, Expires: p.Start(1).Add(p.Lease), Sealed: new(record.Sealed),
				}
				r.Endorsements = council.Votes(record.Statement(council.ID(), "grant", &r.Grant))
				return &message.Store{Registration: r.Sign(council.ID(), relay)}
			}
			secret := keyspace.RegionSecret(recordtest.Seed("a private relay"))
			stores := []*message.Store{register(secret.Region(), 0, 1)}
			for i := range uint32(public) {
				var region record.Region // before the private relay's
				binary.BigEndian.PutUint32(region[8:], i)
				stores = append(stores, register(region, 1, 1))
			}

			now := replica.Now{Time: p.Start(0)}
			nodes, disks := make([]*replica.Replica, record.Replicas), make([][][]byte, record.Replicas)
			save := func(i int) {
				if w := nodes[i].Unsaved(); w != nil {
					disks[i] = w.Items
					nodes[i].Wrote(w, nil)
				}
			}
			for i, peer := range shard.Replicas() {
				nodes[i] = replica.New(council.Network, peer.Key, record.VerifyRegistration)
				nodes[i].AddShard(shard, now)
			}
			now = replica.Now{Time: p.Start(1), Up: p.Epoch}
			for i := range nodes {
				for _, q := range stores {
					if reply, _ := nodes[i].Store(q, now); reply.Status != message.OK {
						t.Fatalf("not acknowledged: %+v", reply)
					}
				}
				save(i)
			}

			// One at a time, as in an upgrade: each keeps its disk, and catches up from all the others.
			for i, peer := range shard.Replicas() {
				nodes[i] = replica.New(council.Network, peer.Key, record.VerifyRegistration)
				nodes[i].Restore(disks[i], now)
				due, _ := nodes[i].Due(now)
				for _, x := range due {
					for to := nodes[slices.Index(shard.Replicas(), x.To)]; nodes[i].Continue(x, to.Sync(peer.Key, x.Request, now), nil, now); {
					}
				}
				save(i)
			}
			var lost, refused int
			for _, node := range nodes {
				var found message.Found
				if err := node.Lookup(&message.Lookup{Epoch: 1, RegionSecret: secret}, now).Decode(&found); err != nil {
					t.Fatal(err)
				}
				lost += 1 - len(found.Records)
				if reply, _ := node.Store(register(secret.Region(), 0, 2), now); reply.Status != message.OK {
					refused++
				}
			}
			if lost > 0 {
				t.Errorf("seven replicas had saved it; now %d answer that the region is empty, and %d refuse its renewal", lost, refused)
			}
		})
	}
}
