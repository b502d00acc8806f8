package council

import (
	"testing"

	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestFoundingOutlastsAMuteGateway(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		p := testParams()
		p.MinNodes, p.Lease = 1, p.Epoch // far longer than the test waits
		w := newWorldOf(t, 4, 2, p, absentGateway)
		mute := must(w.listen(absentGateway.DialAddr()))
		defer mute.Close()
		w.start(w.members[:4]...)
		seed, join, _ := w.node(0, "10.0.0.1:1")
		w.admit(seed, join)
		w.directory(w.members[0], 0)
		w.directory(w.members[0], p.Ahead)
	})
}
