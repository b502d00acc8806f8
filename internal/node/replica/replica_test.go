package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/standin"
)

// majority is that of a full shard, whose replicas are everyone.
const majority = 5

var everyone = []int{0, 1, 2, 3, 4, 5, 6, 7}

// A shard is eight replicas in epoch 1, with a disk that saves at once.
type shard struct {
	*standin.Council
	params   record.Params
	now      replica.Now
	replicas []*replica.Replica
}

func newShard(t testing.TB) *shard { return newShardOf(t, record.Replicas) }

func newShardOf(t testing.TB, size int) *shard {
	var nodes []string
	for i := range size {
		nodes = append(nodes, fmt.Sprintf("127.0.%d.1:1", i))
	}
	p := record.DefaultParams(time.Unix(1e9, 0))
	c, err := standin.NewCouncil(p, []string{"council:1"}, nodes, record.Gateway{URL: "https://gateway/"})
	if err != nil {
		t.Fatal(err)
	}
	r := &shard{Council: c, params: p, now: replica.Now{Time: p.Start(0)}, replicas: make([]*replica.Replica, len(nodes))}
	for i := range nodes {
		r.restart(i)
	}
	r.wait(p.Epoch + time.Hour)
	return r
}

func (r *shard) wait(d time.Duration) { r.now = replica.Now{Time: r.now.Time.Add(d), Up: r.now.Up + d} }

// restart starts a replica with no disk. That was a Hold ago, and its peers then reached it, so that no refusal is owed to the Hold.
func (r *shard) restart(i int) {
	then := replica.Now{Time: r.now.Time.Add(-replica.Hold), Up: r.now.Up - replica.Hold}
	r.restartAt(i, then)
	for _, peer := range r.Nodes {
		r.replicas[i].Sync(peer.Key, &replica.Sync{Epoch: 1}, then)
	}
}

func (r *shard) restartAt(i int, now replica.Now) {
	r.replicas[i] = replica.New(r.Network, r.Nodes[i].Key, record.VerifyRegistration)
	for epoch := range uint32(3) {
		r.replicas[i].AddShard(r.Shard(epoch, 0), now)
	}
}

// reboot restarts a replica with the disk that it last wrote.
func (r *shard) reboot(i int) {
	r.replicas[i].Mend(r.now)
	r.replicas[i].AddShard(r.Shard(3+uint32(len(r.replicas[i].Shards())), 0), r.now) // so that there is something to write
	disk := r.replicas[i].Unsaved()
	r.restart(i)
	r.replicas[i].Restore(disk.Items, r.now)
	r.replicas[i].KeptDisk(disk.Intact)
}

// exchange runs whatever replica i has due, reaching only some of its peers.
func (r *shard) exchange(i int, reachable ...int) (started int) {
	due, _ := r.replicas[i].Due(r.now)
	for _, x := range due {
		for more := true; more; {
			reply, err := message.Reply{}, errors.New("unreachable")
			if to := slices.Index(r.Nodes, x.To); slices.Contains(reachable, to) {
				reply, err = r.replicas[to].Sync(r.Nodes[i].Key, x.Request, r.now), nil
			}
			more = r.replicas[i].Continue(x, reply, err, r.now)
		}
	}
	if w := r.replicas[i].Unsaved(); w != nil {
		r.replicas[i].Wrote(w, nil)
	}
	return len(due)
}

func (r *shard) store(i int, raw []byte) (message.Reply, replica.Mark) {
	return r.replicas[i].Store(&message.Store{Registration: raw}, r.now)
}

func (r *shard) lookup(i, home int) (records [][]byte, answered bool) {
	var found message.Found
	err := r.replicas[i].Lookup(&message.Lookup{Epoch: 1, RegionSecret: r.RegionSecret(1, home)}, r.now).Decode(&found)
	return found.Records, err == nil
}

func (r *shard) register(home int, sequence uint64) []byte {
	return r.Register(home, sequence, r.now.Time.Add(r.params.Lease))
}

func TestBadRegistrationsAreDeclined(t *testing.T) {
	r := newShard(t)
	altered := r.register(0, 1)
	altered[len(altered)-70]++
	selfMade, _ := record.ParseRegistration(r.register(0, 1))
	forger := record.NewSeed().Signer()
	selfMade.Grant.Relay = forger.Key()
	for name, raw := range map[string][]byte{
		"junk":       []byte("junk"),
		"altered":    altered,
		"not seated": selfMade.Sign(r.Network.ID(), forger),
		"expired":    r.Register(0, 1, r.now.Time),
		"too long":   r.Register(0, 1, r.now.Time.Add(2*r.params.Lease)),
		"last epoch": r.Register(0, 1, r.params.End(0)),
		"next epoch": r.Register(0, 1, r.params.End(1).Add(time.Minute)),
	} {
		if reply, _ := r.store(0, raw); reply.Status == message.OK {
			t.Errorf("%s: acknowledged", name)
		}
	}
	if records, answered := r.lookup(0, 0); !answered || len(records) > 0 {
		t.Errorf("answered %v with %d records", answered, len(records))
	}
	for _, epoch := range []uint32{0, 2} {
		if got := r.replicas[0].Lookup(&message.Lookup{Epoch: epoch, RegionSecret: r.RegionSecret(epoch, 0)}, r.now); got.Status != message.WrongEpoch {
			t.Errorf("a lookup for epoch %d: %+v", epoch, got)
		}
	}
	if got := r.replicas[0].Sync(forger.Key(), &replica.Sync{Epoch: 1}, r.now); got.Status != message.Refused {
		t.Errorf("an outsider's exchange: %+v", got)
	}
}

func TestAReplayDoesNotUndoAWithdrawal(t *testing.T) {
	r := newShard(t)
	withdrawal := r.Withdraw(0, 2, 1)
	r.store(0, withdrawal)
	var stored message.Stored
	if reply, _ := r.store(0, r.register(0, 1)); reply.Decode(&stored) != nil || !bytes.Equal(stored.Newer, withdrawal) {
		t.Errorf("got %+v, want the withdrawal as newer", reply)
	}
	if records, _ := r.lookup(0, 0); len(records) != 1 || !bytes.Equal(records[0], withdrawal) {
		t.Error("the withdrawal is not served")
	}
}

func TestAFailedWriteIsNotSavedUntilASnapshotIs(t *testing.T) {
	r := newShard(t)
	r.exchange(0)
	_, mark := r.store(0, r.register(0, 1))
	r.replicas[0].Wrote(r.replicas[0].Unsaved(), errors.New("disk full"))
	w := r.replicas[0].Unsaved()
	if r.replicas[0].Saved(mark) || w == nil {
		t.Fatalf("after a failure, saved = %v and the next write is %+v", r.replicas[0].Saved(mark), w)
	}
	if r.replicas[0].Wrote(w, nil); !r.replicas[0].Saved(mark) {
		t.Error("not saved")
	}
	again := replica.New(r.Network, r.Nodes[0].Key, record.VerifyRegistration)
	if again.Restore(w.Items, r.now) != 0 || again.Status(r.now).Registrations != 1 {
		t.Error("the snapshot does not restore")
	}
}

func TestCatchingUp(t *testing.T) {
	const homes = 70 // more than two steps can carry
	for name, test := range map[string]struct {
		alsoRestarted, reachable []int
		rebooted                 []int
		wait                     time.Duration
		ready                    bool
	}{
		"four others are too few":     {reachable: []int{1, 2, 3, 4}, wait: 9 * time.Minute},
		"five are enough":             {reachable: []int{1, 2, 3, 4, 5}, ready: true},
		"unless one lost its disk":    {alsoRestarted: []int{2}, reachable: []int{1, 2, 3, 4, 5}},
		"however long ago":            {alsoRestarted: []int{2}, reachable: []int{1, 2, 3, 4, 5}, wait: 9 * time.Minute},
		"and no sixth is heard":       {alsoRestarted: []int{2}, reachable: []int{1, 2, 3, 4, 5, 6}, ready: true},
		"or all have been heard":      {alsoRestarted: []int{2, 3, 4}, rebooted: []int{1, 5, 6, 7}, reachable: everyone, ready: true},
		"and four kept their disks":   {alsoRestarted: []int{2, 3, 4, 5}, rebooted: []int{1, 6, 7}, reachable: everyone},
		"four kept disks are too few": {rebooted: everyone[1:], reachable: []int{1, 2, 3, 4}, wait: 9 * time.Minute},
		"five kept disks are enough":  {rebooted: everyone[1:], reachable: []int{1, 2, 3, 4, 5}, ready: true},
	} {
		r := newShard(t)
		for home := range homes {
			r.store(1, r.register(home, 1))
		}
		for _, i := range test.rebooted {
			r.reboot(i)
		}
		for _, i := range append(test.alsoRestarted, 0) {
			r.restart(i)
		}
		r.exchange(0, test.reachable...)
		r.wait(test.wait)
		records, answered := r.lookup(0, homes-1)
		reply, _ := r.store(0, r.register(0, 2))
		if answered != test.ready || (reply.Status == message.OK) != test.ready || answered && len(records) != 1 {
			t.Errorf("%s: answered %v with %d records, and a store got %+v", name, answered, len(records), reply)
		}
	}
}

func TestALoneReplicaSitsOutOneLease(t *testing.T) {
	r := newShard(t)
	r.restart(0)
	r.wait(r.params.Lease + 3*r.params.Slack())
	if _, answered := r.lookup(0, 0); !answered {
		t.Error("still catching up")
	}
}

func TestALevelShardFallsSilent(t *testing.T) {
	r := newShard(t)
	r.store(0, r.register(0, 1))
	for second := range 20 {
		for range time.Second / replica.Tick {
			r.wait(replica.Tick)
			for i := range r.replicas {
				if r.exchange(i, everyone...) > 0 && second >= 10 {
					t.Fatalf("an exchange %d s after the last write", second)
				}
			}
		}
	}
	for i := range r.replicas {
		if records, _ := r.lookup(i, 0); len(records) != 1 {
			t.Errorf("replica %d was not repaired", i)
		}
	}
}

// FuzzPeerAndDisk offers the same bytes as a request, a reply and an item on disk.
func FuzzPeerAndDisk(f *testing.F) {
	r := newShard(f)
	genuine := r.register(0, 1)
	f.Add(wire.Marshal(&replica.Sync{Epoch: 1, Summaries: []replica.Summary{{}}}))
	f.Add(wire.Marshal(&replica.Synced{Records: [][]byte{genuine}}))
	f.Add(wire.Marshal(&replica.Synced{Records: slices.Repeat([][]byte{genuine}, 32)})) // a full batch, again and again
	f.Add(r.replicas[0].Unsaved().Items[0])
	f.Fuzz(func(t *testing.T, b []byte) {
		r.restart(0)
		if q := new(replica.Sync); wire.Unmarshal(b, q) == nil {
			r.replicas[0].Sync(r.Nodes[1].Key, q, r.now)
		}
		due, _ := r.replicas[0].Due(r.now)
		for r.replicas[0].Continue(due[0], message.Reply{Body: b}, nil, r.now) {
		}
		r.replicas[0].Restore([][]byte{b}, r.now)
		if n := r.replicas[0].Status(r.now).Registrations; n > 1 {
			t.Errorf("it holds %d registrations", n)
		}
	})
}
