package relay

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

func TestAHeavyUserSlowsNoOtherAddress(t *testing.T) {
	knownbug.Open(t, 1462, "was slowed")
	synctest.Test(t, func(t *testing.T) {
		r, began := newRations(1), time.Now()
		r.wait(t.Context(), turn{client: ownerOf("192.0.2.1:1"), bytes: leastRation / 2})
		r.wait(t.Context(), turn{client: ownerOf("192.0.2.1:1"), bytes: leastRation / 2})
		for i := range 32 * rationSlots {
			addr := fmt.Sprintf("11.%d.%d.%d:1", i>>16, byte(i>>8), byte(i))
			for range 8 {
				r.wait(t.Context(), turn{client: ownerOf(addr), bytes: overRate / 2, due: began.Add(time.Hour)})
			}
			if time.Since(began) > 0 {
				t.Fatal(addr, "was slowed")
			}
		}
	})
}
