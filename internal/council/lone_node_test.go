package council

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// As on a standalone server, a node costs no more than a client.
func TestStrangersCannotOutvoteALoneServersNode(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		p := testParams()
		p.MinNodes, p.Epoch, p.Lease, p.NodeProbation = 1, 20*time.Second, 10*time.Second, 1
		w := newWorld(t, 1, p)
		w.node(0, "10.0.0.1:1") // the owner's
		w.found(1, 0, nil)
		for i := range 2 {
			seed, join, _ := w.node(20+i, fmt.Sprintf("10.%d.0.1:1", 90+i))
			w.expect(w.members[0], w.signed(seed, join), message.Refused)
		}
		time.Sleep(8 * p.Epoch)
		var d placement.Directory
		w.get(w.members[0], &control.AskDirectory{Epoch: w.epoch()}, &d)
		if len(d.Nodes) > 2 {
			t.Errorf("strangers have two of %d replicas", len(d.Nodes))
		}

		seed, join, _ := w.node(1, "10.0.0.1:2") // The owner's has lost its key.
		w.admit(seed, join)
	})
}
