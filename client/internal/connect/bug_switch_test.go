package connect_test

import (
	"errors"
	"testing"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/internal/proto/record"
)

// privateLink returns a link that leads to the relays of a home.
func (w *world) privateLink(id uint64) connect.Config {
	link := &record.PrivateLink{Link: w.council.Link(), Secret: home(id).Secret, Key: w.council.HomeKey(id)}
	return connect.Config{Link: &link.Link, Private: link}
}

func TestBugLookupIgnoresAPrivateLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	d := w.restarted()
	w.with(func() { w.seat(9) })
	s := w.openConfig(w.privateLink(9), d, 0)
	if l := w.lookup(s); l.Err != nil || l.Relays[0].Grant().Relay != w.relays[9][0].Registration.Grant.Relay || !s.Status().Private {
		t.Errorf("got %+v, with status %+v", l, s.Status())
	}
	if l := w.lookup(w.openConfig(w.privateLink(9), new(disk), 0)); !errors.Is(l.Err, connect.ErrNoIdentity) {
		t.Errorf("before the network is known: got %+v", l)
	}
}
