package portal_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
)

func (w *world) lastAnswer() (last control.ResponsiveRelay) {
	w.council.locked(func() {
		if n := len(w.council.responsive); n > 0 {
			last = w.council.responsive[n-1]
		}
	})
	return last
}

func TestARelayIsResponsiveOnlyWhileItIsWatchedAndAnswers(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(10 * time.Second)
		complained := time.Now().Truncate(time.Millisecond)
		w.council.askProbe(w.portals[0].key, r.key)
		time.Sleep(10 * time.Second)
		if a := w.lastAnswer(); a.Since.Before(complained) || a.Since.Sub(complained) > time.Second || time.Since(a.Heard) > 300*time.Millisecond {
			w.Errorf("after a complaint at %v and ten good seconds, it is %+v", complained, a)
		}

		w.setCut(func(from, to netip.Addr) bool { return from == r.ip || to == r.ip })
		time.Sleep(500 * time.Millisecond)
		back := time.Now().Truncate(time.Millisecond)
		w.setCut(nil)
		time.Sleep(10 * time.Second)
		if a := w.lastAnswer(); a.Since.Before(back) || a.Heard.Before(a.Since) {
			w.Errorf("after an outage that ended at %v, it is %+v", back, a)
		}

		time.Sleep(2 * time.Minute)
		if a := w.lastAnswer(); time.Since(a.Heard) < time.Minute {
			w.Error("the watch did not end")
		}
		w.nobodyGone()
	})
}

func TestOneMemberCannotHaveEveryRelayPinged(t *testing.T) {
	inWorld(t, func(w *world) {
		serving, reserve := w.serve(w.newRelay(1), 7), w.enrol(w.newRelay(2))[0]
		liars := uint16(1)
		w.council.locked(func() {
			w.council.lie = func(member uint16, c *control.Changes) {
				if member <= liars {
					c.Asked = append(c.Asked, serving.key, reserve.key)
				}
			}
		})
		time.Sleep(10 * time.Second)
		if n := len(w.council.reported(alive)); n > 0 {
			w.Errorf("on one member's word, relays were pinged %d times", n)
		}
		w.council.locked(func() { liars++ })
		w.await("a watch on the word of two", 2*time.Second, func() bool { return len(w.council.reported(alive)) > 0 })
	})
}
