package discover

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
)

func TestAnOutageOfTheCouncilShowsAClientToFewGateways(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 1412, "gateways saw its address")
	w, tunnel := newWorld(t, 4, 7), new(narrowTunnel)
	tunnel.down.Store(true)
	dialled := w.connectedBy(t, tunnel)
	w.tamper = func(_ int, outcomes []message.Outcome) { clear(outcomes) }
	for range 10 {
		w.client.askTime(t.Context())
		shown := 0
		for range dialled.Range {
			shown++
		}
		if shown > 2*guards {
			t.Fatalf("%d of 7 gateways saw its address", shown)
		}
	}
}
