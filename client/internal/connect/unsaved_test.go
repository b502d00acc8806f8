package connect_test

import (
	"errors"
	"testing"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// Bug 4736.
func TestAHomeThatWasBoughtOnAFailingDiskOutlastsACrash(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.blockedWith(nil)
		d.err = errors.New("the disk is read-only")
		s := w.open(d, 0)
		w.dial(s)
		s.Close()
		w.wantHomes(2)

		w.with(func() { w.member = amending(func(s *message.Standing) { s.Left = true }) })
		w.dial(w.openConfig(connect.Config{PuzzleCap: 1}, &disk{saved: d.saved}, 0))
		w.wantHomes(2)
	})
}
