package seating

import (
	"os"
	"testing"
)

// The file was written at commit 2c2c532b. Two people had left the first home: one move was excused, and one had yet to count.
func TestASnapshotInTheFirstFormatOpensWhole(t *testing.T) {
	n := &network{t: t}
	snapshot, err := os.ReadFile("testdata/format1.snapshot")
	n.must(err)
	for range 2 {
		n.State, err = Restore(testSettings(), snapshot)
		n.must(err)
		snapshot = n.Snapshot()
	}
	want := Counts{Relays: [...]int{InReserve: 1, Serving: 11, Gone: 0}, Identities: 102, Users: 100, Homes: 11, Credit: [...]int{15, 15, 16, 16, 16}}
	home := n.homeOf(key('i', 0))
	if got := n.Counts(); got != want || home != 22754058129375233 || n.expect(home, Seated, "at first").Key != key('r', 8) {
		t.Errorf("home %d, and %+v", home, got)
	}
	if !n.homes.get(home).needsPort {
		t.Error("its clients never said that they can punch a hole")
	}
	n.kill(home)
	n.expect(home, Seated, "after a death")
}
