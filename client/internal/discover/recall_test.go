package discover

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestARecalledDirectoryIsVerified(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorldInMemory(t, 4, 1)
		header, forged := w.table.Header(), w.table.Header()
		proof, _ := w.table.Proof(0)
		forged.Beacon[0]++
		w.client.Recall(&forged, &proof)
		if h, _ := w.client.Directory(); h != nil {
			t.Error("it took a forged header")
		}
		proof.Replicas = proof.Replicas[1:]
		w.client.Recall(&header, &proof)
		if h, p := w.client.Directory(); h == nil || p != nil {
			t.Errorf("of a true header and a forged shard, it took %v and %v", h, p)
		}
	})
}

// The directory on the disk is one that a restore has since replaced.
func TestARecalledDirectoryNeverShowsThatThereIsNoRelay(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorldInMemory(t, 4, 1)
		lost := w.Table(0, record.Replicas-2)
		proof, _ := lost.Proof(0)
		w.client.clock.Set(time.Now())
		w.client.Recall(new(lost.Header()), &proof)
		if _, p := w.client.Directory(); p == nil {
			t.Fatal("it recalled nothing")
		}
		r, err := w.client.Lookup(t.Context(), &wallet.Identity{Home: recordtest.Home(home)}, nil)
		if !r.Majority || !r.Shard.Epoch().Header().Same(w.table.Header()) {
			t.Errorf("it did not go by the present directory: %v", err)
		}
	})
}
