package testbed_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed"
)

func TestAPortalKeepsGrantsThatItCannotRead(t *testing.T) {
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.Portals[0]
		p.Stop()
		unreadable := filepath.Join(p.Dir(), "data", "grants", record.Key{1}.String())
		os.MkdirAll(unreadable, 0o700)
		p.Start()
		time.Sleep(time.Second)
		if _, err := os.Stat(unreadable); err != nil {
			t.Error(err)
		}
	})
}
