package council

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func rosterWithPortals(members, portals int) *record.Roster {
	roster := &record.Roster{Params: record.Params{Lease: 20 * time.Second}, Members: make([]record.Member, members), Threshold: record.Threshold(members)}
	for i := range portals {
		roster.Portals = append(roster.Portals, record.Portal{Key: record.Key{byte(i)}})
	}
	return roster
}

// The whole council was paused, and none of its clocks shows that.
func TestPortalsShowAPauseThatTheCouncilsClocksHide(t *testing.T) {
	for _, members := range []int{1, 4, 7} {
		synctest.Test(t, func(t *testing.T) {
			roster, wrong := rosterWithPortals(members, 2), -time.Hour
			clocks := clocksOffBy(members, &wrong)
			for _, c := range clocks {
				c.Shift(wrong)
			}
			for _, c := range clocks[:roster.HonestAmong()] { // The rest follow these.
				c.hear(roster.Portals[0].Key, time.Now().Add(1000*time.Hour), roster) // a liar
				c.hear(roster.Portals[1].Key, time.Now(), roster)
			}
			keepInStep(clocks, members, clockInterval, time.Second)
			tell(t, clocks, 0)
			wrong = 0 // That the wall clocks are set afterwards is no second pause.
			keepInStep(clocks, members, clockInterval, time.Minute)
			tell(t, clocks, 0)
		})
	}
}

// The member has lost so much time that it takes the portals' polls for untimely.
func TestAMemberFarBehindHearsItsPortals(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const lost = time.Hour
		w := newWorld(t, 1, testParams())
		w.found(7, 40, clients(1))
		m := w.members[0]
		m.stop()
		w.unwatched = true
		w.start(m)
		w.await("the member has the portals' time", func() bool {
			for i := range w.network.Roster().Portals {
				now := time.Now().Add(lost)
				w.askOnce(m, control.Sign(w.network.Recipient(m.Key), seedOf("portal", i).Signer(), now, &control.Poll{Reached: now}))
			}
			return time.Until(w.ask(m, &message.Ping{}).Time) > lost/2
		})
	})
}

func TestOnlyAllPortalsMoveTheTimeAndOnlySoFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster, clocks := rosterWithPortals(1, 2), clocksOffBy(1, new(time.Duration))
		c, liar, other := clocks[0], roster.Portals[0].Key, roster.Portals[1].Key
		lie := func() time.Time { return c.Now().Add(50 * time.Hour) }
		c.hear(liar, lie(), roster)
		for _, said := range []time.Time{{}, time.Now().Add(-time.Hour), time.Now()} {
			c.hear(other, said, roster)
			tell(t, clocks, 0)
		}
		for range 10 {
			c.hear(liar, lie(), roster)
			c.hear(other, lie(), roster)
		}
		tell(t, clocks, farLeap)
	})
}

// The time is ahead of the wall clocks. After a pause they are stepped one at a time, and one of them is slower than the rest.
func TestAPauseShowsInLeadsThatShrinkOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 5 * time.Minute
		wrong := []time.Duration{-2 * time.Hour, -time.Hour, -time.Hour, -time.Hour}
		var clocks []*clock
		for i := range wrong {
			wrong[i] -= pause
			clocks = append(clocks, clocksOffBy(1, &wrong[i])...)
			clocks[i].Shift(-pause)
		}
		for i := range wrong {
			keepInStep(clocks, 4, clockInterval, 10*time.Second)
			wrong[i] += pause
		}
		keepInStep(clocks, 4, clockInterval, shortDoubt+time.Second)
		tell(t, clocks, 0)
	})
}

func TestAReadingWithoutALeadKeepsItsBytes(t *testing.T) {
	for lead, size := range map[time.Duration]int{0: 16, time.Hour: 24} {
		var got reading
		if data := wire.Marshal(&reading{Lead: lead}); len(data) != size || wire.Unmarshal(data, &got) != nil || got.Lead != lead {
			t.Errorf("a lead of %v takes %d bytes, and is read as %v", lead, len(data), got.Lead)
		}
	}
}

// The wall clocks step back a minute. That is followed only if it undoes a step that the time took with them.
func TestTheTimeCreepsBackOnlyByWhatItGained(t *testing.T) {
	for first, left := range map[time.Duration]time.Duration{0: 0, 10 * time.Second: -10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			wrong := first
			clocks := clocksOffBy(1, &wrong)
			keepInStep(clocks, 1, clockInterval, shortDoubt)
			tell(t, clocks, first)
			wrong -= time.Minute
			keepInStep(clocks, 1, clockInterval, 30*time.Minute)
			tell(t, clocks, first+left)
		})
	}
}

// The only portal lies to a few members at a time, whom the rest follow. Then they restart one by one, as for backups.
func TestALyingPortalMovesTheTimeOnlyWithinALimit(t *testing.T) {
	for _, members := range []int{1, 4, 7} {
		synctest.Test(t, func(t *testing.T) {
			roster, clocks := rosterWithPortals(members, 1), clocksOffBy(members, new(time.Duration))
			for round := range 12 {
				for i := range roster.HonestAmong() {
					c := clocks[(round*roster.HonestAmong()+i)%members]
					c.hear(roster.Portals[0].Key, c.Now().Add(1000*time.Hour), roster)
				}
				keepInStep(clocks, members, clockInterval, time.Second)
				old := clocks[round%members]
				started := &clock{Clock: old.Clock, host: old.host}
				started.lead.Store(old.lead.Load())
				started.gained.Store(old.gained.Load())
				clocks[round%members] = started
			}
			tell(t, clocks, farLeap)
		})
	}
}

// A machine has lost its date in a reboot. That is no reason to disbelieve the portals.
func TestPortalsGiveTheTimeToAMemberWithoutADate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster, clocks := rosterWithPortals(1, 1), clocksOffBy(1, new(-20*365*24*time.Hour))
		clocks[0].Shift(-time.Hour)
		clocks[0].hear(roster.Portals[0].Key, time.Now(), roster)
		tell(t, clocks, 0)
	})
}
