package live

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/history"
)

func TestOnlyRunsOfLostProbesAreFailures(t *testing.T) {
	zero := time.Unix(1000, 0)
	// One probe a second, from 7 s before time zero. An x was never echoed.
	for probes, want := range map[string]string{
		".....................": "",
		"xxxxxxx..............": "",
		"........xxxxx.xxxxx..": "",
		".........xxxxxx......": "1-8",
		"..............xxxxxxx": "6-15",
	} {
		var sent []time.Time
		var echoed []bool
		for i, fate := range probes {
			sent, echoed = append(sent, zero.Add(time.Duration(i-7)*time.Second)), append(echoed, fate == '.')
		}
		got := ""
		for _, f := range failures(sent, echoed, zero, sent[len(sent)-1]) {
			got += fmt.Sprint(f.From.Sub(zero).Seconds(), "-", f.Until.Sub(zero).Seconds())
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", probes, got, want)
		}
	}
}

func TestAMachineThatRejoinsDatesNoFailureBeforeItsFirstProbe(t *testing.T) {
	zero := time.Unix(1000, 0)
	var sent []time.Time
	for i := range 10 {
		sent = append(sent, zero.Add(time.Minute+time.Duration(i)*time.Second))
	}
	if got := failures(sent, make([]bool, len(sent)), zero, sent[9]); len(got) != 1 || !got[0].From.Equal(sent[0]) {
		t.Errorf("got %v, want one failure from %v", got, sent[0])
	}
}

func TestTheQuickestEchoMeasuresTheClock(t *testing.T) {
	const ahead, ms = 40 * time.Millisecond, time.Millisecond
	first, other := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")
	var logged []history.Clock
	l := &linkMonitor{
		first: first, measured: func(e history.Clock) { logged = append(logged, e) },
		echoed: map[netip.AddrPort][]bool{first: make([]bool, echoesPerClock), other: make([]bool, echoesPerClock)},
	}
	for i := range uint32(echoesPerClock) {
		sent, there, back := time.Unix(int64(i), 0), 300*ms, 5*ms
		if i == 4 {
			there, back = 2*ms, ms
		}
		l.sent = append(l.sent, sent)
		l.heard(other, i, sent, sent)
		l.heard(first, i, sent.Add(there-ahead), sent.Add(there+back))
	}
	if len(logged) != 1 || logged[0].Least != ahead-2*ms || logged[0].Most != ahead+ms {
		t.Errorf("the clock is %v ahead, but this was logged: %+v", ahead, logged)
	}
}

func TestSlowEchoesAreWaitedOutButHideNoJumpAndNoLastingDoubt(t *testing.T) {
	const ms, slow = time.Millisecond, 2 * time.Second
	type spell struct {
		echoes      int
		trip, ahead time.Duration
	}
	calm := spell{echoesPerClock, 2 * ms, 0}
	for name, c := range map[string]struct {
		spells []spell
		want   string
	}{
		"a full machine":       {[]spell{calm, {40, slow, 0}, {1, 4 * ms, 0}}, "[-1ms 1ms][-2ms 2ms]"},
		"full for good":        {[]spell{calm, {mostEchoes, slow, 0}}, "[-1ms 1ms][-1s 1s]"},
		"full to the end":      {[]spell{calm, {40, slow, 0}}, "[-1ms 1ms][-1s 1s]"},
		"a jump, and one back": {[]spell{calm, {echoesPerClock, slow, 3 * time.Second}, calm}, "[-1ms 1ms][2s 4s][-1ms 1ms]"},
	} {
		first, got := netip.MustParseAddrPort("192.0.2.1:1"), ""
		l := &linkMonitor{
			first: first, measured: func(e history.Clock) { got += fmt.Sprint([]time.Duration{e.Least, e.Most}) },
			echoed: map[netip.AddrPort][]bool{first: make([]bool, 2*mostEchoes)},
		}
		for _, s := range c.spells {
			for range s.echoes {
				sent := time.Unix(int64(len(l.sent)), 0)
				l.sent = append(l.sent, sent)
				l.heard(first, uint32(len(l.sent)-1), sent.Add(s.trip/2-s.ahead), sent.Add(s.trip))
			}
		}
		l.logClock() // as at the end of a run
		if got != c.want {
			t.Errorf("%s: %s was logged, want %s", name, got, c.want)
		}
	}
}
