package replica_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// meet has every replica hear all the others, until nothing more can come of it.
func (r *shard) meet() {
	for range 3 {
		for i := range r.replicas {
			r.exchange(i, everyone...)
		}
		r.wait(5 * time.Second)
	}
}

// A whole shard restarts. It must refuse just where every honest replica that saved a write may have lost it.
func TestAShardOfEvenSizeDoesNotWaitNeedlessly(t *testing.T) {
	for size := 2; size <= record.Replicas; size += 2 {
		for lost := range size {
			r, majority := newShardOf(t, size), size/2+1
			for i := range size {
				if r.store(i, r.register(0, 1)); i < lost {
					r.restart(i)
				} else {
					r.reboot(i)
				}
			}
			r.meet()
			if _, answered := r.lookup(0, 0); answered != (lost < majority) {
				t.Errorf("%d of %d disks lost: answered is %v", lost, size, answered)
			}
			if _, none := r.lookup(0, 1); none != (lost+1 < majority || lost == 0) {
				t.Errorf("%d of %d disks lost: said none is %v", lost, size, none)
			}
		}
	}
}

// Within one lease, every disk is lost in turn and catches up. Then the power fails.
func TestDisksThatHaveCaughtUpCountAsKept(t *testing.T) {
	r := newShard(t)
	for i := range record.Replicas {
		r.store(i, r.register(0, 1))
	}
	for i := range record.Replicas {
		r.restart(i)
		r.meet()
	}
	for i := range record.Replicas {
		r.reboot(i)
	}
	r.meet()
	for home, want := range []int{1, 0} {
		if records, answered := r.lookup(0, home); !answered || len(records) != want {
			t.Errorf("home %d: answered is %v, with %d records", home, answered, len(records))
		}
	}
}

// B acknowledged too, and acts as if it had not. Having heard it must not make the four lost disks good.
func TestALiarMakesNoLostDiskGood(t *testing.T) {
	r := newShard(t)
	for _, i := range []int{0, 2, 3, 4} {
		r.store(i, r.register(0, 1))
		r.restart(i)
	}
	r.meet()
	for i := range record.Replicas {
		r.reboot(i)
	}
	r.silent(t, everyone...)
}

func TestDisksAloneAreBelievedOnlyAfterTheHold(t *testing.T) {
	for _, size := range []int{1, 2, 4, 6, record.Replicas} {
		r := newShardOf(t, size)
		for i := range size {
			r.store(i, r.register(0, 1))
			r.replicas[i].Mend(r.now)
			disk := r.replicas[i].Unsaved()
			r.restartAt(i, r.now)
			r.replicas[i].Restore(disk.Items, r.now)
			r.replicas[i].KeptDisk(disk.Intact)
		}
		for _, want := range []bool{false, true} {
			r.meet() // takes 15 s
			if _, answered := r.lookup(0, 0); answered != want || want == (len(r.replicas[0].Behind(r.now)) > 0) {
				t.Errorf("of %d: answered is %v, and %d shards are behind", size, answered, len(r.replicas[0].Behind(r.now)))
			}
		}
	}
}

func TestAReplicaSaysWhatIsLeftOfItsHold(t *testing.T) {
	r := newShard(t)
	for i := range record.Replicas {
		r.restartAt(i, r.now)
	}
	for passed, want := range map[time.Duration]uint8{0: 22, 20500 * time.Millisecond: 2, replica.Hold: 0, time.Minute: 0} {
		now := replica.Now{Time: r.now.Time.Add(passed), Up: r.now.Up + passed}
		reply := r.replicas[0].Lookup(&message.Lookup{Epoch: 1, RegionSecret: r.RegionSecret(1, 0)}, now)
		var held message.Held
		if err := wire.Unmarshal(reply.Body, &held); err != nil || reply.Status != message.Retry || held.Seconds != want {
			t.Errorf("after %v it says %v and %d s: %v", passed, reply.Status, held.Seconds, err)
		}
	}
}

func TestAReplicaWithWitnessesHasNoHold(t *testing.T) {
	r := newShard(t)
	r.restartAt(0, r.now)
	r.exchange(0, everyone...)
	if _, answered := r.lookup(0, 0); !answered {
		t.Error("it waits")
	}
}

// The disks are snapshots from before two relays registered. With the council down, those must ask before they write.
func TestAnAskingRelayIsFoundWhenTheHoldEnds(t *testing.T) {
	r := newShard(t)
	for i := range record.Replicas {
		r.store(i, r.register(2, 1))
		r.replicas[i].Mend(r.now)
		disk := r.replicas[i].Unsaved()
		r.restartAt(i, r.now)
		r.replicas[i].Restore(disk.Items, r.now)
		r.replicas[i].KeptDisk(disk.Intact)
	}
	ask := func(raw []byte) message.Status {
		reply, _ := r.replicas[0].Store(&message.Store{Registration: raw, Unconfirmed: true, Asking: true}, r.now)
		return reply.Status
	}
	answers := func(when string, want ...bool) {
		t.Helper()
		for home, want := range want {
			if records, answered := r.lookup(0, home); answered != want {
				t.Errorf("%s, home %d: answered is %v, with %d records", when, home, answered, len(records))
			}
		}
	}
	r.meet() // takes 15 s
	r.wait(6 * time.Second)
	raw := r.register(0, 1)
	if ask(raw) != message.Retry || ask(r.register(1, 1)) != message.Retry {
		t.Fatal("a relay was cleared during the hold")
	}
	r.wait(2 * time.Second)
	answers("after the hold", false, false, true, true)
	if ask(raw) != message.OK {
		t.Fatal("the relay was not cleared")
	}
	r.store(0, raw)
	answers("once one has written", true, false)
	r.wait(3 * time.Second)
	answers("once the other is overdue", true, true)
}

// The replica has lost its disk and hears no witnesses, so only a relay's word opens a region.
func TestQuestionsDoNotCloseARegionThatItsRelayOpened(t *testing.T) {
	r := newShard(t)
	raw := r.register(0, 1)
	r.restart(0)
	r.assure(0, r.runOf(0, raw), raw, 0)
	if _, answered := r.lookup(0, 0); !answered {
		t.Fatal("the relay's word did not open its region")
	}
	ask := func(i int) {
		unsigned := record.Registration{Grant: record.Grant{Epoch: 1, Region: record.Region{byte(i >> 8), byte(i)}}, Expires: r.now.Time}
		r.replicas[0].Store(&message.Store{Registration: wire.Marshal(&unsigned), Asking: true}, r.now)
	}
	const many = 5000
	for i := range many {
		ask(i)
	}
	for i := range 10 {
		r.wait(4 * time.Second)
		ask(many + i)
		if _, answered := r.lookup(0, 0); answered {
			return
		}
	}
	t.Error("a stranger kept the region closed for 40 s")
}

// Each disk is a snapshot from when its node was new, and waiting for a place.
func TestASnapshotWithNoShardIsHeld(t *testing.T) {
	r := newShard(t)
	for i, node := range r.Nodes {
		fresh := replica.New(r.Network, node.Key, record.VerifyRegistration)
		fresh.FirstRun()
		r.replicas[i] = replica.New(r.Network, node.Key, record.VerifyRegistration)
		r.replicas[i].KeptDisk(fresh.Unsaved().Intact)
		r.replicas[i].AddShard(r.Shard(1, 0), r.now)
	}
	for _, want := range []bool{false, true} {
		r.meet() // takes 15 s
		if _, answered := r.lookup(0, 0); answered != want {
			t.Errorf("answered is %v", answered)
		}
	}
}

// Five acknowledge. Two lose their disks, and the other three are out of reach for 3 s.
func TestTwoLostDisksMakeNoMajoritySayNone(t *testing.T) {
	for name, reachable := range map[string][]int{"control": everyone, "holders cut off": {0, 1, 5, 6, 7}} {
		r := newShard(t)
		raw := r.register(0, 1)
		for i := range majority {
			if reply, _ := r.store(i, raw); reply.Status != message.OK {
				t.Fatal(reply)
			}
		}
		r.restart(0)
		r.restart(1)
		r.exchange(0, reachable...)
		r.exchange(1, reachable...)
		r.wait(3 * time.Second)
		none := 0
		for _, i := range []int{0, 1, 5, 6, 7} {
			if records, answered := r.lookup(i, 0); answered && len(records) == 0 {
				none++
			}
		}
		if none >= majority {
			t.Errorf("%s: %d of 8 replicas answer that there is no such registration", name, none)
		}
	}
}

// Three replicas are down, and a fourth restarts with an empty disk. The relay writes again every 20 s.
func TestAMajorityThatIsUpAnswersPromptly(t *testing.T) {
	r := newShard(t)
	raw := r.register(0, 1)
	for i := range record.Replicas {
		r.store(i, raw)
	}
	r.restart(0)
	waited := time.Duration(0)
	for ; waited < time.Hour; waited += time.Second {
		r.exchange(0, 1, 2, 3, 4)
		if waited == 20*time.Second {
			r.assure(0, r.runOf(0, raw), raw, 0)
		}
		if records, answered := r.lookup(0, 0); answered {
			if len(records) != 1 || waited < 20*time.Second {
				t.Errorf("it answered with %d records after %v, and four peers cannot show that it has them all", len(records), waited)
			}
			break
		}
		r.wait(time.Second)
	}
	if waited > 30*time.Second {
		t.Errorf("four replicas were up, and no majority answered for %v", waited)
	}
}
