package connect

import (
	"testing"
	"testing/synctest"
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

// A relay on UDP is judged by the time that is free of starvation, so none must seem so between stalls, or while the meter is new.
func TestAProcessThatLosesAQuarterOfItsTimeIsStarvedThroughout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w shortageWatch
		h := &host.Host{Meter: new(host.Meter)}
		w.watch(h, true)
		for tenth := range 100 {
			began := host.Steady()
			if time.Sleep(100 * time.Millisecond); tenth%4 == 0 {
				h.Meter.NoteStall(began, host.Steady())
			}
			if starved, dropping := w.read(); !starved && tenth >= 4 || dropping {
				t.Fatalf("after %d tenths of a second, starved: %v, dropping: %v", tenth+1, starved, dropping)
			}
		}
		h.Meter.NoteDrops(host.Steady().Add(-time.Second), host.Steady(), 1)
		if _, dropping := w.read(); !dropping {
			t.Error("what the machine drops while the process is starved does not count")
		}
	})
}
