package carrier

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timebound"
)

func TestADialerThatWasToldTheTimeGetsThroughAtOnce(t *testing.T) {
	const leeway, never = 2 * time.Second, 0
	for name, c := range map[string]struct {
		uptime, behind time.Duration // of the listener
		seenAgo, doubt time.Duration // of the dialer
		attempt        int           // the first that is answered
	}{
		"a restart a moment ago":          {uptime: 100 * time.Millisecond, seenAgo: time.Hour, doubt: 50 * time.Millisecond, attempt: 1},
		"a restart, and a new record":     {uptime: time.Second, seenAgo: time.Second / 2, doubt: time.Minute, attempt: 1},
		"a listener a little behind":      {uptime: time.Second, behind: leeway, seenAgo: time.Hour, attempt: 1},
		"a record from the future":        {uptime: time.Second, seenAgo: -time.Hour, attempt: 1},
		"a listener far behind":           {uptime: time.Hour, behind: time.Minute, seenAgo: 2 * time.Minute, attempt: 3},
		"far behind, and restarted since": {uptime: time.Second, behind: time.Minute, seenAgo: time.Hour, attempt: never},
	} {
		synctest.Test(t, func(t *testing.T) {
			filter := ListenConfig{Now: func() time.Time { return time.Now().Add(-c.behind) }, Leeway: leeway}.NewReplayFilter()
			time.Sleep(c.uptime)
			now := time.Now()
			d := Dialer{
				Now:  func() time.Time { return now.AddDate(3, 0, 0) },
				Span: func() timebound.Span { return timebound.Span{Earliest: now.Add(-c.doubt), Latest: now.Add(c.doubt)} },
			}
			got := never
			for d.Attempt = 6; d.Attempt > 0; d.Attempt-- {
				if filter.Admit(NewFlightID(), d.Timestamp(now.Add(-c.seenAgo))) {
					got = d.Attempt
				}
			}
			if got != c.attempt {
				t.Errorf("%s: attempt %d is the first to be answered, want %d", name, got, c.attempt)
			}
		})
	}
}

func TestLeewayOpensNoFlightToAReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := ListenConfig{Now: time.Now, Leeway: 2 * time.Second}
		filter, id, ahead := cfg.NewReplayFilter(), NewFlightID(), time.Now().Add(cfg.Leeway)
		if !filter.Admit(id, ahead) || filter.Admit(id, ahead) || filter.Admit(NewFlightID(), ahead.Add(1)) {
			t.Error("a timestamp within the leeway is answered once, and one beyond it never")
		}
		time.Sleep(cfg.Leeway + 1)
		if cfg.NewReplayFilter().Admit(id, ahead) {
			t.Error("it was answered again after a restart")
		}
	})
}

// The relay was last seen a day ago. Attempts are 5 s apart, as a client's are.
func TestAWrongClockFindsARestartedListener(t *testing.T) {
	const day = 24 * time.Hour
	for _, uptime := range []time.Duration{20 * time.Hour, 3 * time.Hour, 10 * time.Minute} {
		for _, skew := range []time.Duration{-9000 * day, -day / 2, -4 * time.Hour, 10 * time.Minute, 3 * time.Hour, day, 9000 * day} {
			synctest.Test(t, func(t *testing.T) {
				filter := newFilter(time.Now)
				time.Sleep(uptime)
				began, d := time.Now(), Dialer{Now: func() time.Time { return time.Now().Add(skew) }}
				for d.Attempt = 1; !filter.Admit(NewFlightID(), d.Timestamp(began.Add(-day))); d.Attempt++ {
					if time.Sleep(5 * time.Second); time.Since(began) > 2*time.Hour {
						t.Fatalf("up for %v, with a clock %v out: it is not reached", uptime, skew)
					}
				}
				t.Logf("up for %v, with a clock %v out: %v", uptime, skew, time.Since(began))
			})
		}
	}
}

// Only timestamps of the last ten minutes will do, and the dialer knows only that they lie after yesterday.
// So no search is sure to be quick, which is bug 78.
func TestALostDateFindsAJustRestartedListenerWithinTwoHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := newFilter(time.Now)
		time.Sleep(10 * time.Minute)
		began, d := time.Now(), Dialer{Now: func() time.Time { return time.Unix(0, 0) }}
		for d.Attempt = 1; !filter.Admit(NewFlightID(), d.Timestamp(began.Add(-24*time.Hour))); d.Attempt++ {
			if time.Sleep(5 * time.Second); time.Since(began) > 2*time.Hour {
				t.Fatal("it is not reached")
			}
		}
	})
}

func TestALostDateFindsAJustRestartedListenerPromptly(t *testing.T) {
	knownbug.Open(t, 78, "it is not reached within a minute")
	synctest.Test(t, func(t *testing.T) {
		filter := newFilter(time.Now)
		time.Sleep(10 * time.Minute)
		began, d := time.Now(), Dialer{Now: func() time.Time { return time.Unix(0, 0) }}
		for d.Attempt = 1; !filter.Admit(NewFlightID(), d.Timestamp(began.Add(-24*time.Hour))); d.Attempt++ {
			if time.Sleep(5 * time.Second); time.Since(began) > time.Minute {
				t.Fatal("it is not reached within a minute")
			}
		}
	})
}

func sleepsUnawares(t *testing.T, timestamp func(Dialer, time.Time) time.Time) {
	for _, slept := range []time.Duration{5 * time.Minute, time.Hour, 30 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			filter := newFilter(time.Now)
			time.Sleep(2 * time.Minute)
			d := Dialer{Span: func() timebound.Span {
				return timebound.Span{Earliest: time.Now().Add(-slept), Latest: time.Now().Add(time.Second)}
			}}
			for d.Attempt = 1; !filter.Admit(NewFlightID(), timestamp(d, time.Now().Add(-2*slept))); d.Attempt++ {
				if d.Attempt == 2*Timestamps {
					t.Fatalf("after %v it is not reached", slept)
				}
			}
		})
	}
}

// Bug 4732.
func TestADialerThatHasSleptUnawaresFindsARestartedListener(t *testing.T) {
	sleepsUnawares(t, Dialer.timestampOnceConnected)
}

func TestSoItDoesOverUDP(t *testing.T) {
	knownbug.Open(t, 4732, "it is not reached")
	sleepsUnawares(t, Dialer.Timestamp)
}

// Bug 5036: a datagram that the listener never gets can be replayed once its date has come.
func TestNoDatagramIsDatedAheadByADialerThatWasToldTheTime(t *testing.T) {
	now := time.Now()
	d := Dialer{Span: func() timebound.Span { return timebound.Span{Earliest: now, Latest: now.Add(time.Hour)} }}
	for d.Attempt = 1; d.Attempt < 20; d.Attempt++ {
		if timestamp := d.Timestamp(now.Add(-time.Hour)); timestamp.After(now) {
			t.Fatalf("attempt %d is %v ahead", d.Attempt, timestamp.Sub(now))
		}
	}
}

func TestNorByOneThatWasNot(t *testing.T) {
	knownbug.Open(t, 5036, "ahead")
	now := time.Now()
	if timestamp := (Dialer{Now: func() time.Time { return now.Add(time.Hour) }}).Timestamp(now.Add(-time.Hour)); timestamp.After(now) {
		t.Errorf("its first is %v ahead", timestamp.Sub(now))
	}
}
