package machine_test

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
)

// A sound relay has no room for 50 s, and no member vouches for that. A hostile relay could look the same for ever.
func TestBugAWaitThatNoMemberConfirmsCostsAVoucher(t *testing.T) {
	for name, fault := range map[string]string{"no member answers": "council mute\n", "the relay is at its own cap": ""} {
		t.Run(name, func(t *testing.T) {
			knownbug.Open(t, 44)
			play(t, "relay full\n"+fault+"open\nrun 50s\nset A works\nrun 30s\nwant online\nwant paid 0\n")
		})
	}
}
