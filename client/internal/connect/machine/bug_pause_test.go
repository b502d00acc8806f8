package machine_test

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/tunnel"
)

// pause stops the client, whose timers then fire before it reads what has arrived.
func (w *world) pause(d time.Duration) {
	w.now = w.now.Add(d)
	for i := range w.queue {
		w.queue[i].at = w.queue[i].at.Add(d)
	}
	if w.conn != nil {
		w.conn.State, w.conn.Owed = tunnel.Late, w.conn.Owed+d
	}
	w.stepTunnel()
}

func TestBugAPauseAfterABlipCostsAVoucher(t *testing.T) {
	for _, state := range []string{works, swallows} {
		for _, pause := range []time.Duration{5 * time.Second, 45 * time.Second, time.Hour} {
			for at := time.Duration(0); at < 8*time.Second; at += 100 * time.Millisecond {
				w := newWorld(1)
				r := w.seat(kinds.TCP)
				w.saved.Relays = []wallet.Relay{r.Relay}
				w.launch()
				w.run(3 * time.Second)
				w.conn = nil // the blip
				w.step(machine.Tunnel{Answered: true, Delivered: 2000})
				w.run(at)
				w.set(r, state)
				w.pause(pause)
				w.run(time.Minute)
				if (w.paid == 0) != (state == works) || !w.online() {
					t.Fatalf("paused for %v, %v after the blip, on a relay that %s: paid %d, online %v", pause, at, state, w.paid, w.online())
				}
			}
		}
	}
}
