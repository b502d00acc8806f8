package council

import (
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func TestOnlyAFewPortalsAreHurriedForEachCheckpoint(t *testing.T) {
	var c couriers
	for height := range int64(3) {
		for range 2 { // One whose answer was lost is hurried again.
			for turn := range 160 {
				if hurried := c.take(record.Key{byte(turn + 10*int(height))}, height, 5); hurried != (turn < 5) {
					t.Fatalf("at height %d, the portal in turn %d: hurried is %v", height, turn, hurried)
				}
			}
		}
	}
}
