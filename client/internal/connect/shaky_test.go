package connect_test

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// worsenLine makes each answer of a gateway's take so long, and each of a new connection's two round trips, as lost packets do.
func (w *world) worsenLine(answer, roundTrip time.Duration) {
	w.with(func() {
		w.roundTrip = roundTrip
		w.gateway = func(_ int, reply []byte) []byte {
			w.sleepUnlocked(answer)
			return reply
		}
	})
}

// timeLookup returns how long a lookup takes, which must find the relay.
func (w *world) timeLookup(s *connect.Client) time.Duration {
	w.t.Helper()
	began := time.Now()
	if l := w.lookup(s); len(l.Relays) != 1 {
		w.t.Fatalf("the lookup found no relay in %v: %v", time.Since(began), l.Err)
	}
	return time.Since(began)
}

func TestALookupIsInTimeWhenTheLineSuddenlySlows(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		s := w.open(w.knowingTheTime(0), 0)
		w.timeLookup(s)
		w.worsenLine(6*time.Second, 9*time.Second)
		if took := w.timeLookup(s); took > 30*time.Second {
			t.Errorf("the lookup took %v", took)
		}
	})
}

// The last run had the epoch's header and the shard. If the wallet kept neither, two more exchanges would come before the replicas'.
func TestAFirstLookupIsInTimeOnAVeryBadLine(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.knowingTheTime(0)
		last := w.open(d, 0)
		w.timeLookup(last)
		last.Close()
		w.worsenLine(7*time.Second, 5*time.Second)
		if took := w.timeLookup(w.open(d, 0)); took > 30*time.Second {
			t.Errorf("the lookup took %v", took)
		}
	})
}

// The last run was in another epoch, so the header and the shard must be fetched, one after the other.
func TestAnEpochsFirstLookupIsInTimeOnAVeryBadLine(t *testing.T) {
	knownbug.Open(t, 411, "the lookup took")
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.knowingTheTime(0)
		d.edit(t, func(saved *wallet.Wallet) { saved.Header, saved.Shard = nil, nil })
		w.worsenLine(7*time.Second, 5*time.Second)
		if took := w.timeLookup(w.open(d, 0)); took > 30*time.Second {
			t.Errorf("the lookup took %v", took)
		}
	})
}
