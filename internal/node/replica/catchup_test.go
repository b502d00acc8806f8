package replica_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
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
	a := &message.Assurance{Runs: []message.Run{run}}
	a.Signature = standin.Seed("relay", signer).Signer().Sign(a.Statement(r.Network.ID(), record.Digest(raw)))
	reply, _ := r.replicas[i].Store(&message.Store{Registration: raw, Assurance: a}, r.now)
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

// With its clock put back to before the epoch, an empty replica believes that it has missed nothing.
func TestAReplicaWithASlowClockIsNoWitness(t *testing.T) {
	r := newShard(t)
	for i := range 4 {
		r.store(i, r.register(0, 1))
	}
	r.restart(0)
	r.restart(1)
	due, _ := r.replicas[0].Due(r.now)
	for _, x := range due {
		for _, i := range []int{1, 4, 5, 6} {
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
	r.restart(0)
	r.restart(1)
	r.exchange(0, 1, 2, 3, 4)
	r.exchange(1, 2, 3, 4, 5)
	r.wait(2 * time.Second)
	r.exchange(0, 1, 2, 3, 4)
	if _, answered := r.lookup(0, 0); !answered {
		t.Error("four of its peers have caught up, and it has not")
	}
}

// No copy is left, and the shard looks just as it would if those four had restarted and nothing had been saved.
func TestBugAWriteIsLostWithEveryDiskThatHadIt(t *testing.T) {
	knownbug.Open(t, 87)
	r := newShard(t)
	for i := range 4 {
		r.store(i, r.register(0, 1))
	}
	for i := range 4 {
		r.restart(i)
	}
	none := 0
	for i := range 7 {
		r.exchange(i, 0, 1, 2, 3, 4, 5, 6)
		if records, answered := r.lookup(i, 0); answered && len(records) == 0 {
			none++
		}
	}
	if none > 4 {
		t.Errorf("%d of 7 replicas answer that there is no such registration", none)
	}
}
