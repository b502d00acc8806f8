package quota

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// The naive twin of a node's children is a slice, in the order of their turns.
func TestChildrenKeepTheirNamesAndTheirTurns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var root Node[int]
		var twin []*Node[int]
		t.Repeat(map[string]func(*rapid.T){
			"find": func(t *rapid.T) {
				name := rapid.SampledFrom([]string{"a", "b", "c", "d"}).Draw(t, "name")
				found := root.Find(Owner{name})
				if i := slices.IndexFunc(twin, func(n *Node[int]) bool { return n.Name == name }); i < 0 {
					twin = append(twin, found)
				} else if twin[i] != found {
					t.Fatalf("there are two called %s", name)
				}
			},
			"add a leaf": func(*rapid.T) { twin = append(twin, root.AddLeaf()) },
			"prune": func(t *rapid.T) {
				if len(twin) > 0 {
					i := rapid.IntRange(0, len(twin)-1).Draw(t, "which")
					twin[i].Prune()
					twin[i].Prune()
					twin = slices.Delete(twin, i, i+1)
				}
			},
			"rotate": func(t *rapid.T) {
				var want *Node[int]
				if len(twin) > 0 {
					want, twin = twin[0], append(twin[1:], twin[0])
				}
				if root.Rotate() != want {
					t.Fatal("a child had another's turn")
				}
			},
			"": func(t *rapid.T) {
				if root.Len() != len(twin) {
					t.Fatalf("it has %d children, and not %d", root.Len(), len(twin))
				}
			},
		})
	})
}
