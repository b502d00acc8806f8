package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 1420.
func TestALongOutageNeedsNoOperator(t *testing.T) {
	tier.Slow(t)
	for away, wait := range map[time.Duration]time.Duration{nettime.MaxAbsence + time.Hour: time.Minute, 30 * day: 9 * time.Minute, 365 * day: 2 * time.Hour} {
		for _, members := range sizes {
			w := running(t, members, 0)
			w.reboot(away)
			w.wait(wait / 2)
			w.wantState(nettime.Held)
			w.wait(wait / 2)
			w.want(0)
			w.wantNeverWrong()
		}
	}
}

func TestOperatorsCanShortenTheWaitAfterALongOutage(t *testing.T) {
	w := running(t, 4, 0)
	w.reboot(365 * day)
	w.run(time.Minute)
	w.confirm(w.members[:3]...)
	w.run(time.Second)
	w.want(0)
}

// A machine that has lost its date may start in any year.
func TestWildClocksAreNotSoonTakenForAnOutage(t *testing.T) {
	w := running(t, 1, 0)
	w.reboot(time.Minute)
	for range 2 { // The wait begins again if they are mended for a moment, as by a time server that comes and goes.
		w.setWalls(60 * 365 * day)
		w.wait(time.Hour)
		w.wantState(nettime.Held)
		if left := w.members[0].Waiting(); left < 4*day {
			t.Errorf("it would follow them in %v", left)
		}
		w.setWalls(-day)
		w.run(time.Second)
	}
	w.setWalls(0)
	w.run(time.Second)
	w.want(0)
	w.wantNeverWrong()
}

// Bug 4704.
func TestOneWrongClockStopsNoCouncilAfterEveryServerHasRebooted(t *testing.T) {
	for wrong, want := range map[time.Duration]struct{ wait, ahead time.Duration }{
		-400 * day:       {nettime.MaxStep + time.Minute, 0},
		-2 * time.Minute: {time.Minute, 0},
		2 * time.Minute:  {time.Minute, 2 * time.Minute},
		400 * day:        {nettime.MaxStep + time.Minute, 0},
	} {
		w := running(t, 4, 0)
		w.reboot(time.Minute)
		w.members = w.members[:3]
		w.members[0].wrong = wrong
		w.wait(want.wait)
		w.wantWithin(want.ahead, slack)
	}
}

func TestALiarAndASlowClockProlongNoLeaseFromBeforeAReboot(t *testing.T) {
	for _, slow := range []time.Duration{time.Minute, nettime.MaxStep + 50*time.Second, time.Hour} {
		w := running(t, 4, 0)
		expires := w.now.Add(lease)
		w.reboot(time.Minute)
		w.members = w.members[:3]
		w.members[0].wrong, w.members[1].wrong = -slow, -slow
		for began := w.now; w.members[2].State() != nettime.Keeping && w.now.Sub(began) < 2*time.Hour; {
			w.wait(time.Second)
		}
		if w.members[2].At(w.now).Before(expires) {
			t.Errorf("two clocks that are %v slow have prolonged a lease", slow)
		}
	}
}

// Bug 5522. Nor do half of them, if as many others are heard.
func TestNoMinorityOfFastClocksSetsTheTimeAfterEveryServerHasRebooted(t *testing.T) {
	tier.Slow(t)
	for members := 2; members <= 7; members++ {
		for fast := 1; 2*fast <= members; fast++ {
			for up := fast; up <= members; up++ {
				if 2*fast == members && up < members {
					continue
				}
				w := running(t, members, 0)
				w.reboot(time.Minute)
				w.members = w.members[:up]
				for _, m := range w.members[:fast] {
					m.wrong = 2 * day
				}
				w.wait(nettime.MaxStep + 2*time.Minute)
				w.wantNeverWrong()
			}
		}
	}
}
