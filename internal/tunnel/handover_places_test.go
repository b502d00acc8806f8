package tunnel_test

import (
	"testing"
	"time"
)

func TestAHandoverNeedsNoneOfItsSessionsPlaces(t *testing.T) {
	m := newMesh(t, 2)
	c, _ := m.start()
	for range 255 {
		if !echoes(must(c.Open(m.ctx, m.echo)), random(10)) {
			t.Fatal("no echo")
		}
	}
	m.move(c, 1)
	other := must(c.Open(m.ctx, m.echo))
	if !echoes(other, random(10)) {
		t.Fatal("no echo")
	}
	m.move(c, 0)
	if other.SetReadDeadline(time.Now().Add(2 * time.Second)); !echoes(other, random(10)) {
		t.Error("the connection at the other portal stands still")
	}
}
