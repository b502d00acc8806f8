package relay

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThePlaceThatComesFreeGoesToTheDoorway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps, friend, stranger := newPlaces(1), ownerOf("10.0.0.1:1"), ownerOf("20.0.0.1:1")
		evicted := func() { t.Error("a connection was ended") }
		old := ps.take(friend, evicted)
		if ps.hasRoom(friend) {
			t.Error("a public relay has a doorway")
		}
		ps.hasDoorway = true
		next := ps.take(friend, evicted)
		if ps.hasRoom(friend) || ps.take(friend, evicted) != nil {
			t.Error("the doorway holds two")
		}
		old.leave()
		if ps.take(stranger, evicted) != nil || !next.allow(1<<20) {
			t.Error("it did not get the place")
		}
		time.Sleep(2 * doorwayTime)
		if next.leave(); ps.pool.Held() != 0 || len(ps.held) != 0 {
			t.Errorf("still held: %d, by %v", ps.pool.Held(), ps.held)
		}
	})
}
