package connect

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
)

func TestThoseWhomOneLifelineFailsSpreadOverTheRest(t *testing.T) {
	const lifelines, people = 10, 9000
	listed := make([]record.Lifeline, lifelines)
	for i := range listed {
		listed[i].Key[0] = byte(i)
	}
	var turned [lifelines][lifelines]int // by first choice, and second
	for i := range people {
		held := &pass.Held{Secret: record.Seed{byte(i), byte(i >> 8)}}
		order := inOrderOf(held, listed)
		if !slices.Equal(order, inOrderOf(held, listed)) {
			t.Fatal("a pass does not keep its order")
		}
		turned[order[0].Key[0]][order[1].Key[0]]++
	}
	const even = people / lifelines / (lifelines - 1)
	for first, seconds := range turned {
		for second, n := range seconds {
			if first != second && (n < even/2 || n > even*3/2) {
				t.Errorf("%d go from lifeline %d to %d, want about %d", n, first, second, even)
			}
		}
	}
}
