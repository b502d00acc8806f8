package sharedkey

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"example.com/hopscotch/internal/proto/wire"
)

// Members keep only their seeds, so whatever does the arithmetic must draw the same keys and polynomials
// from them as the released programs do. The sum was recorded with those programs' arithmetic.
func TestSeedsGiveTheKeysThatTheyAlwaysHave(t *testing.T) {
	c := newCouncil(t, 1, 2, 3, 4)
	c.finish(1, 2, 3, 4)
	sum := sha256.New()
	sum.Write(wire.Marshal(new(c.Sharing())))
	for _, id := range span(1, 4) {
		sum.Write(wire.Marshal(new(ShareKey(seedOf(id)))))
		sum.Write(wire.Marshal(new(c.Share(seedOf(id)).Sign(nil))))
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)); got != "5101d11ca7be35fca57842aaf7cff90a9974464b307320af7200b6cd44abdc81" {
		t.Errorf("the sum is %s", got)
	}
}
