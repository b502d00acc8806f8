package machine_test

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
)

// Other programs fill a slow uplink, so that a round trip takes 8 s and the relay's datagrams
// are lost. A gateway's TCP still gets through. Until it has paid, the client sees what it does in the control.
func TestBugAFullUplinkCostsAVoucher(t *testing.T) {
	const starved = "relay works udp\nopen\nrun 1m\nrtt 8s\nset A blocked\nrun 70s\n"
	t.Run("control, the relay is blocked", func(t *testing.T) {
		play(t, starved+"rtt 160ms\nrun 1m\nwant paid 1\nwant online\n")
	})
	t.Run("the queue drains", func(t *testing.T) {
		knownbug.Open(t, 281)
		play(t, starved+"rtt 160ms\nset A works\nrun 1m\nwant paid 0\n")
	})
}
