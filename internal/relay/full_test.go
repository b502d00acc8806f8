package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// A friend's connection dies silently, so nothing gives its place back until the portal gives up on it.
func TestADeadConnectionDoesNotKeepItsOwnerOut(t *testing.T) {
	comesBack := func(t *testing.T, places int) (admitted bool) {
		synctest.Test(t, func(*testing.T) {
			m := newMeter(Caps{Clients: places}, new(store), time.Now, nil)
			m.clients.Take(ownerOf("10.0.0.1:1"), func() {})
			m.clients.Take(ownerOf("20.0.0.1:1"), func() {})
			for end := time.Now().Add(time.Minute); !admitted && time.Now().Before(end); time.Sleep(5 * time.Second) {
				admitted = m.admit("10.0.0.1:2")
			}
		})
		return admitted
	}
	t.Run("control, a place to spare", func(t *testing.T) {
		if !comesBack(t, 3) {
			t.Error("it has had no room for a minute")
		}
	})
	t.Run("the relay is full", func(t *testing.T) {
		knownbug.Open(t, 367, "it has had no room for a minute")
		if !comesBack(t, 2) {
			t.Error("it has had no room for a minute")
		}
	})
}
