package machine_test

import (
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
)

// A restore has undone the seating of a client's relay, so its portal says that it is not in service. The council
// says that the home is vacant, or has forgotten the client. The lines are those of the trial found-920428860.
func TestARelayThatARestoreUnseatedIsLeftPromptly(t *testing.T) {
	t.Parallel()
	for _, council := range []string{"vacant", forgot} {
		for _, known := range []bool{true, false} { // If not, the replicas or the council's last word lead to it.
			for seed := range uint64(300) {
				w := newWorld(seed)
				w.rtt, w.loss, w.council = 1337*time.Millisecond+w.upTo(time.Second), 0.031, council
				w.fresh = []string{dead, unseated}
				w.saved.Relays = append(w.saved.Relays, w.seat(kinds.TCP).Relay)
				if successor := w.seat(kinds.TCP); known {
					w.saved.Relays = append(w.saved.Relays, successor.Relay)
				}
				for w.launch(); !w.online(); w.run(100 * time.Millisecond) {
					if w.now.Sub(epoch) > time.Minute {
						t.Fatalf("seed %d, round trip %v: it is not back after a minute\n%s", seed, w.rtt, strings.Join(w.log, "\n"))
					}
				}
			}
		}
	}
}

// The home is vacant at first, and then gets a successor. The old relay goes on saying that it is not in service.
func TestAnOldWordThatTheHomeIsVacantSpendsNoVoucher(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		w := newWorld(seed)
		w.rtt, w.councilDelay, w.council = 100*time.Millisecond+w.upTo(2*time.Second), w.upTo(time.Second), "vacant"
		w.fresh = []string{unseated}
		w.saved.Relays = append(w.saved.Relays, w.seat(kinds.TCP).Relay)
		w.launch()
		w.run(9 * time.Second)
		w.council = honest
		w.seat(kinds.TCP)
		if w.run(30 * time.Second); w.paid > 0 || !w.online() {
			t.Fatalf("seed %d: it paid %d\n%s", seed, w.paid, strings.Join(w.log, "\n"))
		}
	}
}
