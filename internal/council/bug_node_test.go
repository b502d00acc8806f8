package council

import (
	"testing"

	"example.com/hopscotch/internal/proto/message/control"
)

func TestBugANodeIsNotToldThatItsAddressHasStoppedWorking(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, testParams())
	w.found(7, 40, nil)
	const addr = "10.9.0.1:1"
	seed, join, stop := w.node(20, addr)
	w.admit(seed, join)
	told := func(unreachable bool) func() bool {
		return func() bool {
			var joined control.Joined
			w.get(w.members[0], w.signed(seed, &control.Join{Node: join.Node}), &joined)
			return joined.Unreachable == unreachable
		}
	}
	w.await("it is told that it is reached", told(false))
	stop()
	w.await("it is told that it is not", told(true))
	w.node(20, addr)
	w.await("it is told that it is reached again", told(false))
}
