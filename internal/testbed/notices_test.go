package testbed_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 4368. One that is slow is told too. Any that has a notice passes it on, so all would have to lose their disks.
func TestEveryReplicaIsToldOfAReplacementAtOnce(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		w.Delay(400*time.Millisecond, w.Nodes[0])
		key, epochs := w.People[0].Wallet().Relays[0].Key, int(w.Network().Params().Ahead)+1
		expectSuccessor(w, w.People[0])
		time.Sleep(10 * time.Second)
		w.Nodes.Stop()
		for _, node := range w.Nodes {
			logs, _ := filepath.Glob(filepath.Join(node.Dir(), "data", "notices.*"))
			saved := 0
			for _, log := range logs {
				file, err := os.ReadFile(log)
				check(w, err)
				saved += bytes.Count(file, key[:])
			}
			if saved < epochs {
				t.Errorf("%s has notices for %d epochs of %d", node, saved, epochs)
			}
		}
	})
}
