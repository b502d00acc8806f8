package connect_test

import (
	"context"
	"errors"
	"testing"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

// A restore may have voided it.
func TestNoSpareIsGivenWhileTheCouncilCannotConfirmIt(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, d := newWorld(t), &disk{err: errors.New("the disk is full")}
		s := w.open(d, 0)
		w.dial(s)
		s.Invite(w.context(), 1) // It earns one, and cannot give it.
		d.Lock()
		d.err = nil
		d.Unlock()
		w.with(func() { w.gateway = func(int, []byte) []byte { return nil } })
		if _, err := s.Invite(w.context(), 1); err == nil || errors.Is(err, context.DeadlineExceeded) || s.Status().Spares != 1 {
			t.Errorf("got %v, and %+v", err, s.Status())
		}
	})
}
