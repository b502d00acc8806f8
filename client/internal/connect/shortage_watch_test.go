package connect

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
)

// Bug 5090.
func TestOnlyDropsOnTheWayOutCountAgainstAClientsEvidence(t *testing.T) {
	var w shortageWatch
	h := &host.Host{Meter: new(host.Meter)}
	w.watch(h, true)
	h.Meter.NoteDrops(host.Steady().Add(-time.Second), host.Steady(), 100)
	_, others := w.read()
	h.Meter.Unsent.Add(1)
	_, own := w.read()
	if _, again := w.read(); others || !own || again {
		t.Errorf("it counts another socket's drops: %v, an unsent datagram: %v, and that again: %v", others, own, again)
	}
}
