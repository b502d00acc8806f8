package hostile

import (
	"context"
	"testing"

	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/server/puzzlecheck"
)

// If the stamp changed and the censor did not, its junk would be refused for nothing.
func TestJunkIsStamped(t *testing.T) {
	seed, easy := []byte("seed"), puzzle.Price{MemoryKiB: 4096, Effort: 1}
	// At an effort of 1 any nonce is right, so only the stamp can be wrong.
	if err := puzzlecheck.NewQueue(1, 0).Verify(context.Background(), 0, seed, easy, stampedJunk(seed, easy)); err != nil {
		t.Error(err)
	}
}
