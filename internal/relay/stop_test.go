package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/uplink"
)

func TestADiskThatHangsDoesNotHoldUpAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := loadRelay(Config{Dir: t.TempDir(), Listen: ":443", Host: memnet.New(time.Millisecond).Host("192.0.2.1"), Link: uplink.Link{Enrollers: []string{"192.0.2.2:443"}}})
		if err != nil {
			t.Fatal(err)
		}
		thaw, hung := make(chan struct{}), false
		defer close(thaw)
		r.Hooks.Status = func(s Status) {
			if s.State == Stopped {
				hung = r.saved.disk.Try(func() error { <-thaw; return nil }) != nil
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		asked, _ := ctx.Deadline()
		if err := r.run(ctx); err != nil || !hung || time.Since(asked) >= 5*time.Second {
			t.Errorf("it stopped after %v, with %v; the disk hung: %t", time.Since(asked), err, hung)
		}
	})
}
