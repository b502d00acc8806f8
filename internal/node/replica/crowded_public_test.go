package replica_test

import (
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

const places = 4096

var crowdsRelay = recordtest.Seed("relay").Signer()

func (c *crowd) pass(d time.Duration) { c.now.Time, c.now.Up = c.now.Time.Add(d), c.now.Up+d }

// founder is node, with nothing to catch up on.
func (c *crowd) founder(i int) *replica.Replica {
	node := replica.New(c.Network, c.shard.Replicas()[i].Key, record.VerifyRegistration)
	node.FirstRun()
	node.AddShard(c.shard, c.now)
	return node
}

// lease returns a new region, and a registration for it that is signed now.
func (c *crowd) lease() (keyspace.RegionSecret, record.Registration) {
	secret := keyspace.RegionSecret(record.NewSeed())
	r := record.Registration{
		Grant:    record.Grant{Epoch: 1, Region: secret.Region(), Term: 1, Relay: crowdsRelay.Key()},
		Sequence: uint64(c.now.Time.UnixMilli()), Expires: c.now.Time.Add(c.Params().Lease), Sealed: c.sealed,
	}
	r.Endorsements = c.Votes(record.Statement(c.ID(), "grant", &r.Grant))
	return secret, r
}

func (c *crowd) offer(node *replica.Replica, r record.Registration) (taken bool) {
	reply, _ := node.Store(&message.Store{Registration: r.Sign(c.ID(), crowdsRelay)}, c.now)
	return reply.Status == message.OK
}

func (c *crowd) fill(t *testing.T, nodes ...*replica.Replica) {
	for i := nodes[0].Status(c.now).Registrations; i < places; i++ {
		_, r := c.lease()
		for _, node := range nodes {
			if !c.offer(node, r) {
				t.Fatalf("it is full with %d", i)
			}
		}
	}
}

// listed returns how many records a lookup finds, or -1 if it is refused.
func (c *crowd) listed(node *replica.Replica, secret keyspace.RegionSecret) int {
	var found message.Found
	if reply := node.Lookup(&message.Lookup{Epoch: 1, RegionSecret: secret}, c.now); reply.Status != message.OK || reply.Decode(&found) != nil {
		return -1
	}
	return len(found.Records)
}

func TestEndedLeasesLeaveRoomForANewRelay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCrowd()
	node, lease := c.founder(0), c.Params().Lease
	_, withdrawal := c.lease()
	withdrawal.Sealed, withdrawal.Expires = nil, c.Params().End(1)
	c.offer(node, withdrawal)
	late, replayed := c.lease()
	c.offer(node, replayed)
	c.fill(t, node)

	secret, r := c.lease()
	if c.offer(node, r) || node.Status(c.now).Full != 1 {
		t.Fatal("it does not say that it is full")
	}
	if n := c.listed(node, secret); n >= 0 {
		t.Error("a relay had no room, and its people are told that there is none")
	}

	// One relay renews, and withdraws. That must outlast the lease that it ends.
	c.pass(3 * lease)
	replayed.Sequence, replayed.Expires = uint64(c.now.Time.UnixMilli()), c.now.Time.Add(lease)
	withdrawal = replayed
	withdrawal.Sequence, withdrawal.Sealed, withdrawal.Expires = replayed.Sequence+1, nil, c.Params().End(1)
	c.offer(node, withdrawal)
	c.pass(lease - time.Second)

	secret, r = c.lease()
	if node.Status(c.now).Full != 0 || !c.offer(node, r) || c.listed(node, secret) != 1 {
		t.Fatal("the leases have ended, and a new relay has no room")
	}
	if reply, _ := node.Store(&message.Store{Registration: replayed.Sign(c.ID(), crowdsRelay)}, c.now); c.listed(node, late) != 1 {
		t.Fatal("the withdrawal is not listed")
	} else if stored := new(message.Stored); reply.Decode(stored) != nil || stored.Newer == nil {
		t.Error("a withdrawn lease was replayed")
	}
	if held := node.Status(c.now).Registrations; held != 2 {
		t.Errorf("it still holds %d", held)
	}

	c.now.Time = c.now.Time.Add(-4*lease + time.Second)
	if secret, _ := c.lease(); c.listed(node, secret) >= 0 {
		t.Error("its time was fast, so it has dropped live leases, and it says that there are none")
	}

	// Bug 4369.
	restarted := c.founder(0)
	if bad := restarted.Restore(node.Unsaved().Items, c.now); bad > 0 {
		t.Fatalf("%d of its own items are bad", bad)
	}
	if secret, _ := c.lease(); c.listed(restarted, secret) >= 0 {
		t.Error("it has forgotten that at a restart")
	}
}

func TestPeersSettleThoughOnlyOneHasDroppedEndedLeases(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCrowd()
	nodes := map[record.Key]*replica.Replica{c.shard.Replicas()[0].Key: c.founder(0), c.shard.Replicas()[1].Key: c.founder(1), c.shard.Replicas()[2].Key: c.founder(2)}
	swept, full := nodes[c.shard.Replicas()[0].Key], nodes[c.shard.Replicas()[1].Key]
	c.fill(t, swept, full)
	c.pass(3 * c.Params().Lease)
	secret, r := c.lease()
	c.offer(swept, r)

	exchanges := 0
	for tick := range 240 {
		c.pass(replica.Tick)
		for from, node := range nodes {
			due, _ := node.Due(c.now)
			for _, x := range due {
				for more := true; more; {
					reply, q := message.Later(time.Second, "it is down"), new(replica.Sync)
					if peer := nodes[x.To.Key]; peer != nil && wire.Unmarshal(wire.Marshal(x.Request), q) == nil {
						reply = peer.Sync(from, q, c.now)
						if tick >= 160 {
							exchanges++
						}
					}
					more = node.Continue(x, reply, nil, c.now)
				}
			}
		}
	}
	for _, node := range nodes {
		if c.listed(node, secret) != 1 {
			t.Error("a replica lacks the new relay")
		}
	}
	if held := swept.Status(c.now).Registrations; held != 1 || exchanges > 0 {
		t.Errorf("it holds %d records again, and there were %d exchanges after 40 s", held, exchanges)
	}
}

// Bug 5451. Each has taken other relays into its last places, and one has missed a withdrawal.
func TestAFullShardCatchesUpAfterARestartUnlessTheDiskWasLost(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const own = 100
	c, verified := newCrowd(), map[record.Hash]*record.Entry{}
	verify := func(n *record.Network, raw []byte) (e *record.Entry, err error) {
		if e = verified[record.Digest(raw)]; e == nil {
			e, err = record.VerifyRegistration(n, raw)
			verified[record.Digest(raw)] = e
		}
		return e, err
	}
	nodes := map[record.Key]*replica.Replica{}
	start := func(i int) *replica.Replica {
		node := replica.New(c.Network, c.shard.Replicas()[i].Key, verify)
		nodes[c.shard.Replicas()[i].Key] = node
		return node
	}
	var all []*replica.Replica
	for i := range c.shard.Majority() + 1 {
		all = append(all, start(i))
		all[i].FirstRun()
		all[i].AddShard(c.shard, c.now)
	}
	saved, live := c.lease()
	_, leaver := c.lease()
	shared := [][]byte{live.Sign(c.ID(), crowdsRelay), leaver.Sign(c.ID(), crowdsRelay)}
	for len(shared) < places-own {
		_, r := c.lease()
		shared = append(shared, r.Sign(c.ID(), crowdsRelay))
	}
	leaver.Sequence, leaver.Sealed, leaver.Expires = leaver.Sequence+1, nil, c.Params().End(1)
	for i, node := range all {
		node.TakeCopies(shared, c.now)
		c.fill(t, node)
		if i > 0 {
			c.offer(node, leaver)
		}
		node.Mend(c.now)
	}

	lost := len(all) - 1
	for i, before := range all {
		disk := before.Unsaved()
		all[i] = start(i)
		all[i].AddShard(c.shard, c.now)
		if i != lost {
			all[i].Restore(disk.Items, c.now)
			all[i].KeptDisk(disk.Intact)
		}
	}
	for range 30 {
		c.pass(time.Second)
		for from, node := range nodes {
			due, _ := node.Due(c.now)
			for _, x := range due {
				for more := true; more; {
					reply := message.Later(time.Second, "it is down")
					if peer := nodes[x.To.Key]; peer != nil {
						reply = peer.Sync(from, x.Request, c.now)
					}
					more = node.Continue(x, reply, nil, c.now)
				}
			}
			if disk := node.Unsaved(); disk != nil {
				node.Wrote(disk, nil)
			}
		}
	}
	for i, node := range all {
		if answers := c.listed(node, saved) == 1; answers == (i == lost) {
			t.Errorf("replica %d answers: %v", i, answers)
		}
	}
	var stored message.Stored
	if reply, _ := all[0].Store(&message.Store{Registration: shared[1]}, c.now); reply.Decode(&stored) != nil || stored.Newer == nil {
		t.Error("it has not fetched the withdrawal")
	}
}
