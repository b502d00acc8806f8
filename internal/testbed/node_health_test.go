package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
)

func TestANodeThatNobodyReachesIsUnhealthyWhileTheCouncilIsAway(t *testing.T) {
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		node := w.Nodes[0]
		time.Sleep(time.Minute)
		well := node.Health()
		w.Members.Stop()
		w.CutOff(node)
		if time.Sleep(3 * time.Minute); node.Health() == well {
			t.Errorf("it still says that it is well: %q", well)
		}
		if other := w.Nodes[1].Health(); other != well {
			t.Errorf("a node that its peers reach says %q", other)
		}
	})
}
