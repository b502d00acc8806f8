package state

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

// What is left of bug 13. The censor's nodes are not on the list, and it hides those that are from the council.
func TestBugHidingAShortListSeatsUnlistedNodes(t *testing.T) {
	for _, listed := range []int{2 * record.Replicas, record.Replicas} {
		x := newTable(t)
		for _, n := range x.nodes {
			x.dropNode(n)
		}
		honest := x.admit("honest", listed, scattered(20))
		for _, n := range x.nodes {
			n.Listed, n.Proven = true, 0
		}
		strangers := x.admit("censor", 3, scattered(120))
		x.setUp(false, honest)
		nodes := x.directoryNodes()
		if seated := slices.DeleteFunc(slices.Clone(nodes), func(p record.Peer) bool { return !slices.Contains(strangers, p) }); len(seated) > 0 {
			t.Errorf("with a list of %d, nodes that have only just come have %d of %d places", listed, len(seated), len(nodes))
		}
	}
}
