package replica_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/record"
)

var everyPeer = []int{0, 1, 2, 3, 4, 5, 6}

func (r *shard) saveEverywhere(raw []byte) {
	for i := range r.replicas {
		r.store(i, raw)
	}
}

// tick does what each node does now and then.
func (r *shard) tick() {
	epoch := r.params.EpochAt(r.now.Time)
	for i, rep := range r.replicas {
		rep.AddShard(r.Shard(epoch, 0), r.now)
		var past []uint32
		for _, shard := range rep.Shards() {
			if e := shard.Epoch().Number(); e+1 < epoch {
				past = append(past, e)
			}
		}
		rep.Retire(past, r.now)
		rep.Mend(r.now)
		r.exchange(i, everyPeer...)
	}
}

// pass lets some time go by, in which the nodes are in touch.
func (r *shard) pass(d time.Duration) {
	for range 30 {
		r.tick()
		r.wait(d / 30)
	}
	r.tick()
}

// rebootAll restarts every replica with its disk.
func (r *shard) rebootAll() {
	for i, old := range r.replicas {
		old.AddShard(r.Shard(1000+uint32(len(old.Shards())), 0), r.now) // so that there is something to write
		disk := old.Unsaved()
		r.replicas[i] = replica.New(r.Network, r.Nodes[i].Key, record.VerifyRegistration)
		r.replicas[i].Restore(disk.Items, r.now)
		r.replicas[i].KeptDisk(disk.Intact)
	}
}

// The relays of homes 0 and 1 are registered when the time jumps. The second leaves before it is set back.
func TestReplicasKeepTheEpochsThatAJumpSkips(t *testing.T) {
	for name, c := range map[string]struct {
		stay                    time.Duration
		rebootAhead, rebootBack bool
	}{
		"at once":                        {time.Minute, false, false},
		"with a restart":                 {time.Minute, false, true},
		"after an hour":                  {time.Hour, false, true},
		"with a restart ahead":           {time.Minute, true, false},
		"with a restart an hour further": {time.Hour, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newShard(t)
			for _, rep := range r.replicas {
				rep.KeptDisk(replica.Intact{}) // It has never lost one.
			}
			r.saveEverywhere(r.register(0, 1))
			r.saveEverywhere(r.register(1, 1))
			jump := 40 * r.params.Epoch
			r.now.Time = r.now.Time.Add(jump)
			if r.pass(c.stay); c.rebootAhead {
				r.rebootAll()
			}
			for _, rep := range r.replicas {
				rep.Retire([]uint32{0, 1, 2, 30}, r.now) // It drops a later epoch than those that it keeps.
			}
			if r.now.Time = r.now.Time.Add(-jump); c.rebootBack {
				r.rebootAll()
			}
			r.pass(30 * time.Second)
			if records, answered := r.lookup(0, 0); answered {
				t.Errorf("it answers with %d records from before the jump", len(records))
			}
			renewed := r.register(0, 2)
			r.saveEverywhere(renewed)
			if records, answered := r.lookup(0, 0); !answered || !slices.EqualFunc(records, [][]byte{renewed}, bytes.Equal) {
				t.Errorf("after a renewal: answered %v, with %d records", answered, len(records))
			}
			if records, answered := r.lookup(0, 1); answered {
				t.Errorf("it answers with %d records for a relay that may have left", len(records))
			}
			r.pass(r.params.Lease + 2*r.params.Slack())
			if records, answered := r.lookup(0, 1); !answered || len(records) > 0 {
				t.Errorf("after a lease: answered %v, with %d records", answered, len(records))
			}
		})
	}
}

func TestFewEpochsAreSetAsideAndNotForLong(t *testing.T) {
	r := newShard(t)
	r.wait(r.params.End(1).Sub(r.now.Time) - time.Minute)
	rep, room := r.replicas[0], int(r.params.Ahead)+2
	r.store(0, r.Register(0, 1, r.params.End(1)))
	if dropped := rep.Retire([]uint32{0, 1}, r.now); !slices.Equal(dropped, []uint32{1}) {
		t.Errorf("it dropped epochs %v, and only the second ran to its end", dropped)
	}
	past := []uint32{0}
	for epoch := uint32(2); epoch < 30; epoch++ {
		rep.AddShard(r.Shard(epoch, 0), r.now)
		past = append(past, epoch)
	}
	if rep.Retire(past, r.now); len(rep.Shards()) != room {
		t.Errorf("it keeps %d epochs", len(rep.Shards()))
	}
	r.wait(time.Duration(room+1) * r.params.Epoch)
	if rep.Retire(past, r.now); len(rep.Shards()) > 0 {
		t.Errorf("it still keeps %d epochs", len(rep.Shards()))
	}
}

// The time stays ahead for longer than it jumped, so it is set back into an epoch that ran to its end.
func TestLookupsGoOnInAnEpochThatWasLivedThrough(t *testing.T) {
	knownbug.Open(t, 362)
	r := newShard(t)
	r.wait(r.params.End(1).Sub(r.now.Time) - time.Minute)
	r.saveEverywhere(r.Register(0, 1, r.params.End(1)))
	r.pass(2 * r.params.Epoch)
	r.now.Time = r.params.Start(1).Add(time.Hour)
	r.tick()
	r.saveEverywhere(r.register(0, 2))
	r.pass(30 * time.Second)
	if _, answered := r.lookup(0, 0); !answered {
		t.Error("the lookup is refused")
	}
}

// The relay leaves at a time when it cannot withdraw in this epoch, so its lease here must not be served.
func TestNoLeaseOutlivesATimeThatWasSetBack(t *testing.T) {
	registered := func(t *testing.T) *shard {
		r := newShard(t)
		for _, rep := range r.replicas {
			rep.KeptDisk(replica.Intact{})
		}
		r.saveEverywhere(r.register(0, 1))
		if records, _ := r.lookup(0, 0); len(records) != 1 {
			panic("the relay is not registered")
		}
		return r
	}
	t.Run("written while the time was ahead", func(t *testing.T) {
		knownbug.Open(t, 371)
		r := registered(t)
		r.now.Time = r.params.Start(0).Add(time.Hour)
		r.pass(r.params.Epoch)
		if records, _ := r.lookup(0, 0); len(records) > 0 {
			t.Error("it serves a lease that was written an epoch ago")
		}
	})
	t.Run("from before a jump of one epoch, in the last lease", func(t *testing.T) {
		knownbug.Open(t, 371)
		r := registered(t)
		r.wait(r.params.End(1).Sub(r.now.Time) - r.params.Lease*8/10)
		r.saveEverywhere(r.Register(0, 2, r.params.End(1)))
		r.now.Time = r.now.Time.Add(r.params.Epoch)
		r.pass(time.Minute)
		r.now.Time = r.now.Time.Add(-r.params.Epoch)
		r.pass(30 * time.Second)
		if records, _ := r.lookup(0, 0); len(records) > 0 {
			t.Error("it serves a lease from before the jump")
		}
	})
	t.Run("from before a jump of one epoch", func(t *testing.T) {
		r := registered(t)
		r.now.Time = r.now.Time.Add(r.params.Epoch)
		r.pass(time.Minute)
		r.now.Time = r.now.Time.Add(-r.params.Epoch)
		r.pass(30 * time.Second)
		if records, _ := r.lookup(0, 0); len(records) > 0 {
			t.Error("it serves a lease from before the jump")
		}
	})
}
