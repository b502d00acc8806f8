package machine_test

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/internal/knownbug"
)

// The line is down, but seemed to work as the search began, as it does behind a proxy that says "succeeded" before
// it dials. When it returns, a complaint may get through before a dial does.
func TestBugDialsInAnOutageProveABlock(t *testing.T) {
	for outage := 15 * time.Second; outage < 70*time.Second; outage += 700 * time.Millisecond {
		for relay, want := range map[string]int{works: 0, blocked: 1} {
			w := newWorld(1)
			w.command(t, "relay", []string{works})
			w.command(t, "watched", []string{"A"})
			w.launch()
			w.run(20 * time.Second)
			w.offline = true
			w.set(w.relays[0], relay)
			w.run(time.Second)
			w.hear()
			w.stepTunnel()
			w.run(outage)
			w.offline = false
			if w.run(25 * time.Second); w.paid != want || !w.online() {
				t.Errorf("after %v, with a relay that is %q: paid %d, online %v", outage, relay, w.paid, w.online())
			}
		}
	}
}

// Earlier trouble has started the deadline, and the present connection is too young to have ended it. Then the line fails.
func TestBugAnOutageRunsOutAnEarlierDeadline(t *testing.T) {
	t.Run("a long one", func(t *testing.T) { outagesAtTheDeadline(t, 14*time.Second, 50*time.Second) })
	t.Run("a short one", func(t *testing.T) {
		knownbug.Open(t, 301)
		outagesAtTheDeadline(t, 3*time.Second, 14*time.Second)
	})
}

func outagesAtTheDeadline(t *testing.T, shortest, longest time.Duration) {
	for outage := shortest; outage < longest; outage += 700 * time.Millisecond {
		w := newWorld(1)
		w.command(t, "relay", []string{freezes})
		w.launch()
		w.run(30 * time.Second)
		w.set(w.relays[0], works)
		w.run(3 * time.Second)
		w.onAction = func(a machine.Action) {
			if _, ok := a.(machine.Move); ok {
				t.Errorf("with an outage of %v, it asked to move", outage)
			}
		}
		w.offline = true
		w.run(outage)
		w.offline = false
		w.hear() // A gateway is heard before the relay.
		w.stepTunnel()
		if w.run(20 * time.Second); !w.online() {
			t.Errorf("after %v it is offline", outage)
		}
	}
}

// All of the relay's users dial as their line returns, so it is slow to answer.
func TestBugAfterAnOutageABusyRelayOnUDPSeemsBlocked(t *testing.T) {
	for _, outage := range []string{"4s", "5s", "6s", "7s", "8s"} {
		play(t, "relay works udp\nwatched A\nopen\nrun 20s\nline down\nset A blocked\nrun "+outage+
			"\nline up\nrun 2s\nset A works\nrun 10s\nwant paid 0\nwant online\n")
	}
}
