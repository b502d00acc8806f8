package machine_test

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
)

// The line freezes every relay, so no move helps. Until it has moved, the client sees what it does in the control.
func TestBugAFrozenLineCostsOneVoucher(t *testing.T) {
	t.Run("control, only this relay freezes", func(t *testing.T) {
		play(t, "relay freezes\nopen\nrun 1m\nwant paid 1\nwant online\n")
	})
	t.Run("the line does", func(t *testing.T) {
		knownbug.Open(t, 162)
		play(t, "relay freezes\nnext freezes\nopen\nrun 6m\nwant paid 0\n")
	})
}
