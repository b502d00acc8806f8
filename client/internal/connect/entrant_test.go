package connect

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/line"
	"example.com/hopscotch/internal/tunnel"
)

const testRTT = 100 * time.Millisecond

// play runs an entrant's dials for a while on a line that is known to be up. Each
// dial is given to answer as it begins. It returns when the relay was first unreachable.
func play(e *entrant, length time.Duration, answer func(*dial)) (unreachable time.Duration) {
	began := time.Now()
	for ; time.Since(began) < length; time.Sleep(time.Millisecond) {
		t := &moment{line.Reading{RTT: testRTT}, line.NewAlarm(time.Second), began}
		for range e.dialsDue(began, t) {
			d := &dial{began: time.Now(), advanced: time.Now(), cancel: func() {}}
			e.add(d)
			answer(d)
		}
		if unreachable == 0 && e.unreachable(began, t) {
			unreachable = time.Since(began)
		}
	}
	return unreachable
}

func TestSilenceIsProofAfterTwoRoundTripsAndFourDials(t *testing.T) {
	for _, beyond := range []time.Duration{0, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			e, rtt := &entrant{relay: wallet.Relay{Beyond: beyond}}, testRTT+beyond
			at := play(e, 9*rtt/4, func(*dial) {})
			if at < 2*rtt || e.started != proofDials {
				t.Errorf("%v beyond the gateway: unreachable after %v and %d dials", beyond, at, e.started)
			}
		})
	}
}

func TestAnyAnswerIsNoProofOfABlock(t *testing.T) {
	for name, answer := range map[string]func(*entrant, *dial){
		"a refusal": func(_ *entrant, d *dial) { d.failed = true },
		"one handshake": func(e *entrant, d *dial) {
			if e.started == proofDials {
				e.advance(d, tunnel.ReachedAddress, time.Now())
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := new(entrant)
			if at := play(e, 5*time.Second, func(d *dial) { answer(e, d) }); at != 0 {
				t.Errorf("%s: unreachable after %v", name, at)
			}
		})
	}
}

func TestASilentRelayIsDialledEverMoreRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := new(entrant)
		if play(e, time.Minute, func(*dial) {}); e.started > 40 || len(e.dials) > proofDials+1 {
			t.Errorf("%d dials in a minute, of which %d are open", e.started, len(e.dials))
		}
	})
}

// On so slow a line the next dial is due before the last is overdue.
func TestARelayThatForwardsNothingIsFoundSilentOnAnyLine(t *testing.T) {
	for _, rtt := range []time.Duration{testRTT, time.Second, 3 * time.Second, 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			e, began := new(entrant), time.Now()
			for silent := false; time.Since(began) < 40*rtt; time.Sleep(rtt / 50) {
				now := &moment{line.Reading{RTT: rtt}, line.NewAlarm(time.Second), began}
				for range e.dialsDue(began, now) {
					e.add(&dial{began: time.Now(), advanced: time.Now(), cancel: func() {}})
				}
				for _, d := range e.dials {
					if d.stage == tunnel.ReachedNothing && time.Since(d.began) >= rtt {
						e.advance(d, tunnel.ReachedAddress, time.Now())
					}
				}
				due := time.Since(began) > 6*rtt+2*portalLeg
				if silent = len(e.dials) > 0 && e.silent(began, now); due && !silent {
					t.Fatalf("at a round trip of %v, not silent after %v", rtt, time.Since(began))
				}
			}
		})
	}
}
