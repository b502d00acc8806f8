package portal_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// TestAStreamOutlivesAMoveToAnotherPortal has each of the two faults alone.
func TestARestartedPortalHandsOverWithoutTheCouncil(t *testing.T) {
	inWorld(t, func(w *world) {
		err := w.moveBetweenPortals(func() {
			w.stopCouncil()
			w.portals[1].crash()
			w.portals[1].start()
			time.Sleep(20 * time.Second)
		})
		if err != nil {
			w.Error(err)
		}
	})
}

// Each case leaves the portals one way to find each other. The test's stream begins at the first, and moves to the second.
func TestPortalsFindEachOtherWithoutTheCouncil(t *testing.T) {
	for name, c := range map[string]struct{ restart, forget, siblings [2]bool }{
		"by their disks":                 {restart: [2]bool{true, true}},
		"by the second's word":           {restart: [2]bool{true, true}, forget: [2]bool{true, false}},
		"by the first's, which stays up": {restart: [2]bool{false, true}, forget: [2]bool{false, true}},
		"by the first's --sibling":       {restart: [2]bool{true, true}, forget: [2]bool{true, true}, siblings: [2]bool{true, false}},
		"by the second's --sibling":      {restart: [2]bool{true, true}, forget: [2]bool{true, true}, siblings: [2]bool{false, true}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				first, second := w.serveAtEachPortal()
				time.Sleep(3 * time.Second)
				w.stopCouncil()
				first.crash() // or they would fail over
				second.crash()
				for i, p := range w.portals {
					if c.restart[i] {
						p.crash()
					}
				}
				for i, p := range w.portals {
					if !c.restart[i] {
						continue
					}
					if c.forget[i] {
						os.WriteFile(filepath.Join(p.Dir, "data", "enrollers"), []byte("damaged"), 0o600)
					}
					if !c.siblings[i] {
						p.Siblings = nil
					}
					p.start()
				}
				time.Sleep(time.Second)
				first.start()
				second.start()
				time.Sleep(20 * time.Second)
				if err := w.moveBetween(first, second, func() {}); err != nil {
					w.Error(err)
				}
			})
		})
	}
}

// Both enrollers move while the council is down, so what each portal has saved of the other is stale.
func TestSavedEnrollersLeaveASiblingOn(t *testing.T) {
	inWorld(t, func(w *world) {
		first, second := w.serveAtEachPortal()
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		first.crash() // or they would fail over
		second.crash()
		for _, p := range w.portals {
			p.crash()
			p.Enroller = netip.AddrPortFrom(p.ip, 8444).String()
		}
		for i, p := range w.portals {
			p.Siblings = []string{w.portals[1-i].Enroller}
			[]*testRelay{first, second}[i].Link.Enrollers = []string{p.Enroller}
			p.start()
		}
		time.Sleep(time.Second)
		first.start()
		second.start()
		time.Sleep(20 * time.Second)
		if err := w.moveBetween(first, second, func() {}); err != nil {
			w.Error(err)
		}
	})
}
