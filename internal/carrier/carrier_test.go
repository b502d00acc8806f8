package carrier

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func id(n int) (id FlightID) {
	binary.BigEndian.PutUint64(id[:], uint64(n))
	return id
}

func TestNoFlightIsAdmittedTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			filter := newFilter(time.Now)
			var timestamps []time.Time
			admitted := map[int]bool{}
			send := func(n int) {
				if filter.Admit(id(n), timestamps[n]) {
					if admitted[n] {
						t.Fatalf("flight %d was admitted twice", n)
					}
					admitted[n] = true
				}
			}
			t.Repeat(map[string]func(*rapid.T){
				"wait": func(t *rapid.T) { time.Sleep(time.Duration(rapid.IntRange(1, 90).Draw(t, "seconds")) * time.Second) },
				"restart": func(*rapid.T) {
					time.Sleep(time.Millisecond)
					filter = newFilter(time.Now)
				},
				"dial": func(t *rapid.T) {
					skew := time.Duration(rapid.IntRange(-100, 100).Draw(t, "skew")) * time.Second
					timestamps = append(timestamps, time.Now().Add(skew))
					send(len(timestamps) - 1)
					if skew == 0 && !admitted[len(timestamps)-1] {
						t.Fatal("a new flight with the right time was refused")
					}
				},
				"replay all": func(*rapid.T) {
					for n := range timestamps {
						send(n)
					}
				},
			})
		})
	})
}

func TestAFlightFromTheFutureIsNotAdmittedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter, timestamp := newFilter(time.Now), time.Now().Add(time.Minute)
		early := filter.Admit(id(1), timestamp)
		time.Sleep(time.Hour)
		if early || filter.Admit(id(1), timestamp) {
			t.Error("it was admitted")
		}
	})
}

func TestAFullFilterRefusesWhatItForgot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter, timestamp := newFilter(time.Now), time.Now()
		filter.Admit(id(0), timestamp)
		time.Sleep(time.Second)
		// A holder of the secret must not be able to shut others out with these.
		for n := range 2 * replayMemory {
			filter.Admit(id(1+n), timestamp.Add(time.Hour))
		}
		if len(filter.seen) > replayMemory || filter.Admit(id(0), timestamp) {
			t.Error("the filter grew, or admitted a replay")
		}
		if !filter.Admit(id(-1), time.Now()) {
			t.Error("a new flight was refused")
		}
	})
}

func TestAListenerThatLearnsTheTimeLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, known := time.Now(), false
		time.Sleep(time.Second)
		filter := newFilter(func() time.Time {
			if !known {
				return time.Time{}
			}
			return time.Now()
		})
		if filter.Admit(id(1), time.Now()) || filter.Admit(id(2), time.Time{}) {
			t.Error("a flight was admitted while the time was unknown")
		}
		known = true
		if filter.Admit(id(3), before) || !filter.Admit(id(4), time.Now()) {
			t.Error("the start was not reckoned from the true time")
		}
	})
}

// filtered is a carrier that is only a replay filter.
type filtered struct {
	Carrier
	filter *ReplayFilter
}

func (c filtered) Dial(ctx context.Context, _ Sockets, flight Flight) (net.Conn, error) {
	if !c.filter.Admit(NewFlightID(), flight.Timestamp) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, _ := net.Pipe()
	return conn, nil
}

func TestWhichClocksGetThrough(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		name               string
		uptime, seen, skew time.Duration
		want               string
	}{
		{"a fresh lookup, of a relay just started", 5 * time.Second, time.Second, 0, "at once"},
		{"a relay known since yesterday", 2 * day, day, 0, "at once"},
		{"and a clock a little fast", 2 * day, day, 50 * time.Second, "at once"},
		{"and a clock years slow", 2 * day, day, -10000 * day, "at once"},
		{"and a clock years fast", 2 * day, day, 10000 * day, "later"},
		{"a relay that has restarted since", time.Hour, day, 0, "at once"},
		{"and a clock half an hour slow", time.Hour, day, -time.Hour / 2, "at once"},
		{"and a clock a day fast", time.Hour, day, day, "never"},
		{"and a clock two hours slow", time.Hour, day, -2 * time.Hour, "never"},
		{"a relay that restarted a moment ago", time.Second, day, 0, "later"},
	} {
		synctest.Test(t, func(t *testing.T) {
			relay := filtered{filter: newFilter(time.Now)}
			time.Sleep(c.uptime)
			began := time.Now()
			dialer := Dialer{Now: func() time.Time { return time.Now().Add(c.skew) }}
			err := context.DeadlineExceeded
			for dialer.Attempt = 1; dialer.Attempt <= 3 && err != nil; dialer.Attempt++ {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, err = dialer.Dial(ctx, relay, Route{Seen: began.Add(-c.seen)}, nil)
				cancel()
			}
			got := "later"
			if errors.Is(err, context.DeadlineExceeded) {
				got = "never"
			} else if time.Since(began) == 0 {
				got = "at once"
			}
			if got != c.want {
				t.Errorf("%s: %s, not %s", c.name, got, c.want)
			}
		})
	}
}

func TestNoSizeIsCommonToManyRelays(t *testing.T) {
	const relays = 2000
	for _, side := range []Side{Dialing, Listening} {
		counts := map[[2]int]int{}
		for n := range relays {
			sizer := Shape(id(n)).Sizer(side)
			for packet := range 20 {
				key := [2]int{packet, sizer.Next(56)}
				if counts[key]++; counts[key] > relays/50 {
					t.Fatalf("packet %d often has %d bytes", key[0], key[1])
				}
			}
		}
	}
}

func TestAFloodPushesOutItsOwn(t *testing.T) {
	l := NewListener(nil, NewKey([32]byte{}), func() error { return nil })
	defer l.Close()
	slow, done := l.TrackPending(&net.TCPAddr{IP: net.IP{192, 0, 2, 1}})
	first, _ := l.TrackPending(&net.TCPAddr{IP: net.IP{198, 51, 100, 0}})
	for n := range 10 * l.maxPending {
		l.TrackPending(&net.TCPAddr{IP: net.IP{198, 51, byte(100 + n%8), byte(n)}})
	}
	if slow.Err() != nil || first.Err() == nil || l.pending.Len() != l.maxPending {
		t.Error("the slow client was dropped, or the flood was not")
	}
	done()
	done()
	if l.pending.Len() != l.maxPending-1 || len(l.byNetwork) != 8 {
		t.Error("the client is still counted")
	}
}

func newFilter(now func() time.Time) *ReplayFilter { return ListenConfig{Now: now}.NewReplayFilter() }
