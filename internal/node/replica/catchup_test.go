package replica_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/standin"
)

// runOf stores a record at a replica that is catching up, to learn its run.
func (r *shard) runOf(i int, raw []byte) (run message.Run) {
	reply, _ := r.store(i, raw)
	if err := wire.Unmarshal(reply.Body, &run); err != nil {
		panic(err)
	}
	return run
}

// assure stores a record, with the word of some home's relay.
func (r *shard) assure(i int, run message.Run, raw []byte, signer int) message.Reply {
	reply, _ := r.replicas[i].Store(&message.Store{Registration: raw, Assurance: r.Assure(signer, raw, run)}, r.now)
	return reply
}

func TestOnlyItsRelaysFreshWordOpensARegion(t *testing.T) {
	r := newShard(t)
	raw := r.register(0, 1)
	refuses := func(why string, home int) {
		t.Helper()
		if _, answered := r.lookup(0, home); answered {
			t.Errorf("it answered %s", why)
		}
	}
	r.restart(0)
	earlier := r.runOf(0, raw)
	r.restart(0)
	run := r.runOf(0, raw)
	refuses("on a record alone", 0)
	r.assure(0, earlier, raw, 0)
	refuses("on a word that was given before it started", 0)
	r.assure(0, run, raw, 1)
	refuses("on another relay's word", 0)
	newer := r.register(0, 2)
	r.store(0, newer)
	r.assure(0, run, raw, 0)
	refuses("on the word for a record that is not the newest", 0)

	if reply := r.assure(0, run, newer, 0); reply.Status != message.OK {
		t.Fatalf("got %+v", reply)
	}
	if records, answered := r.lookup(0, 0); !answered || len(records) != 1 {
		t.Errorf("answered %v with %d records", answered, len(records))
	}
	refuses("for another region", 1)
	var synced replica.Synced
	if r.replicas[0].Sync(r.Nodes[1].Key, &replica.Sync{Epoch: 1}, r.now).Decode(&synced) != nil || synced.Ready {
		t.Error("one region made it a witness for the shard")
	}
}

func TestAPublicRelaysWordNeedsTheCouncils(t *testing.T) {
	r := newShard(t)
	reg, _ := record.ParseRegistration(r.register(0, 1))
	reg.Grant.Term = 1
	reg.Endorsements = []record.Vote{reg.Grant.Endorse(r.Network.ID(), 1, standin.Seed("council", 0).Signer())}
	raw := reg.Sign(r.Network.ID(), standin.Seed("relay", 0).Signer())
	r.restart(0)
	run := r.runOf(0, raw)
	r.assure(0, message.Run{}, raw, 0)
	r.assure(0, run, raw, 1)
	if len(r.replicas[0].Claims()) > 0 {
		t.Fatal("it asks the council without the relay's fresh word")
	}
	r.assure(0, run, raw, 0)
	claims := r.replicas[0].Claims()
	if _, answered := r.lookup(0, 0); answered || len(claims) != 1 || !slices.Equal(claims[0].Grants, []record.Grant{reg.Grant}) {
		t.Fatalf("on the relay's word alone, answered is %v, and it asks %+v", answered, claims)
	}
	r.replicas[0].Confirm(reg.Grant)
	if _, answered := r.lookup(0, 0); !answered || len(r.replicas[0].Claims()) > 0 {
		t.Error("it did not take the council's word")
	}
}

// With its clock put back to before the epoch, an empty replica believes that it has missed nothing.
func TestAReplicaWithASlowClockIsNoWitness(t *testing.T) {
	r := newShard(t)
	for i := range 4 { // The fifth acknowledged too, and acts as if it had not.
		r.store(i, r.register(0, 1))
	}
	r.restart(0)
	r.restart(1)
	due, _ := r.replicas[0].Due(r.now)
	for _, x := range due {
		for _, i := range []int{1, 4, 5, 6, 7} {
			now := r.now
			if i == 1 {
				now.Time = r.params.Start(0)
			}
			if x.To == r.Nodes[i] {
				r.replicas[0].Continue(x, r.replicas[i].Sync(r.Nodes[0].Key, x.Request, now), nil, r.now)
			}
		}
	}
	r.exchange(0)
	if _, answered := r.lookup(0, 0); answered {
		t.Error("it answered without a saved registration")
	}
}

func TestAPeerIsAskedAgainUntilItHasCaughtUp(t *testing.T) {
	r := newShard(t)
	r.store(4, r.register(0, 1))
	r.restart(0)
	r.restart(1)
	r.exchange(0, 1, 2, 3, 4, 5)
	if _, answered := r.lookup(0, 0); answered {
		t.Error("it counted a peer that had lost its disk")
	}
	r.exchange(1, 2, 3, 4, 5, 6)
	r.wait(2 * time.Second)
	r.exchange(0, 1, 2, 3, 4, 5)
	for home := range 2 {
		if _, answered := r.lookup(0, home); !answered {
			t.Errorf("five of its peers have caught up, and it refuses home %d", home)
		}
	}
}

// No copy is left, so the five that had it must wait for its relay, or for its lease to end.
func TestAWriteOutlivesEveryDiskThatHadIt(t *testing.T) {
	r := newShard(t)
	for i := range majority {
		r.store(i, r.register(0, 1))
	}
	for i := range majority {
		r.restart(i)
	}
	none := 0
	for i := range record.Replicas {
		r.exchange(i, everyone...)
		if records, answered := r.lookup(i, 0); answered && len(records) == 0 {
			none++
		}
	}
	if none >= majority {
		t.Errorf("%d of 8 replicas answer that there is no such registration", none)
	}
}

// silent fails the test if a replica says that home 0 has no relay, once all have heard each other.
func (r *shard) silent(t *testing.T, replicas ...int) {
	t.Helper()
	for range 3 {
		for i := range record.Replicas {
			r.exchange(i, everyone...)
		}
		r.wait(5 * time.Second)
	}
	for _, i := range replicas {
		if records, answered := r.lookup(i, 0); answered && len(records) == 0 {
			t.Errorf("replica %d says that there is no relay", i)
		}
	}
}

func TestALostDiskIsMadeGoodOnlyByCatchingUp(t *testing.T) {
	r := newShard(t)
	for i := range majority {
		r.store(i, r.register(0, 1))
		r.restart(i)
		r.reboot(i) // Its new file is whole, but lacks what the old one had.
	}
	r.silent(t, 0, 1, 2, 3)

	r.wait(r.params.Lease + 3*r.params.Slack())
	for i := range record.Replicas {
		r.reboot(i)
	}
	r.exchange(0, everyone...)
	if _, answered := r.lookup(0, 0); !answered {
		t.Error("a lease has passed, and the disks still count as lost")
	}
}

// B acknowledged too, and acts as if it had not.
func TestFourLostDisksAndALiarMakeNoFifthToSayNone(t *testing.T) {
	r := newShard(t)
	for _, i := range []int{0, 2, 3, 4} {
		r.store(i, r.register(0, 1))
		r.restart(i)
	}
	r.silent(t, 0, 2, 3, 4)
}

// The shard was off for so long that its disks have no store for the present epoch.
func TestAKeptDiskLacksNothingOfALaterEpoch(t *testing.T) {
	r := newShard(t)
	for i := range record.Replicas {
		r.replicas[i] = replica.New(r.Network, r.Nodes[i].Key, record.VerifyRegistration)
		r.replicas[i].Mend(replica.Now{Time: r.params.Start(0)})
		r.reboot(i)
	}
	r.exchange(0, everyone...)
	if _, answered := r.lookup(0, 0); !answered {
		t.Error("it waits")
	}
}

// A to E save a write. B withholds it, some lose their disks, and the other holders are cut off.
func TestALyingWitnessCannotMakeFiveSayNone(t *testing.T) {
	for _, lost := range [][]int{{0}, {0, 2}, {0, 2, 3}} {
		r := newShard(t)
		for _, i := range []int{0, 2, 3, 4} { // B, which is 1, acts as if it had never had it.
			r.store(i, r.register(0, 1))
		}
		for _, i := range lost {
			r.restart(i)
		}
		reachable := append([]int{1, 5, 6, 7}, lost...)
		for range 5 {
			for _, i := range lost {
				r.exchange(i, reachable...)
			}
			r.wait(2 * time.Second)
		}
		for _, i := range lost {
			if records, answered := r.lookup(i, 0); answered && len(records) == 0 {
				t.Errorf("after the loss of %v, %d is a fifth to say that there is no relay", lost, i)
			}
		}
		r.wait(5 * time.Second)
		r.exchange(0, everyone...)
		if _, answered := r.lookup(0, 1); !answered {
			t.Error("it has heard every peer, and still refuses a vacant home")
		}
	}
}

// A network is founded with one node down. The others have new keys, and so can have lost nothing.
func TestANewKeyHasNothingToCatchUpOn(t *testing.T) {
	r := newShard(t)
	r.replicas[0] = replica.New(r.Network, r.Nodes[0].Key, record.VerifyRegistration)
	r.replicas[0].FirstRun()
	r.replicas[0].AddShard(r.Shard(1, 0), r.now)
	if _, answered := r.lookup(0, 0); !answered {
		t.Error("it waits for its peers")
	}
	r.replicas[0].DropEpoch(1)
	r.replicas[0].AddShard(r.Shard(1, 0), r.now)
	if _, answered := r.lookup(0, 0); answered {
		t.Error("it answered for an epoch that it had forgotten")
	}
}
