package drain

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestADrainEndsWithItsCommandUnlessThatKeepsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		var draining atomic.Bool
		go Watch(t.Context(), dir, draining.Store, func() Left { return Left{} })
		expect := func(when string, err error, want bool) {
			t.Helper()
			time.Sleep(2 * Every)
			if synctest.Wait(); err != nil || draining.Load() != want {
				t.Fatalf("%s, draining is %v: %v", when, draining.Load(), err)
			}
		}
		expect("at first", nil, false)
		keep, err := Hold(dir)
		expect("with no wish", err, false)
		expect("while the command waits", Begin(dir), true)
		expect("once it has succeeded", keep(), true)
		expect("once one has died", os.WriteFile(holdFile(dir), nil, 0o600), false)
	})
}
