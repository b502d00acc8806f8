package portal

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// The two waits together outlasted the patience of a dead relay's clients.
func TestAHungDiskIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, thaw := new(portal), make(chan struct{})
		p.diskFails(time.Now())
		p.disk.Try(func() error { <-thaw; return nil })
		if !p.diskFails(time.Now()) {
			t.Error("relays are kept though a write has hung")
		}
		close(thaw)
		synctest.Wait()
		if p.diskFails(time.Now()) {
			t.Error("relays are shed though the write has ended")
		}
		if p.disk.Note("grants", errors.New("full")); p.diskFails(time.Now()) {
			t.Error("relays are shed for a passing fault")
		}
	})
}
