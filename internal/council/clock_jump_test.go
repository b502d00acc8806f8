package council

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// reboot takes from a stopped member the time that it saved, which is of no use once its machine has restarted.
func (m *testMember) reboot(t *testing.T) {
	if err := os.RemoveAll(filepath.Join(m.dir, clockFile)); err != nil {
		t.Fatal(err)
	}
}

// A council of one, as in "hopscotchd standalone", starts once while its wall clock is far ahead. The
// clock is put right within seconds. Epochs are 2 s here, so an hour stands for 15 months.
func TestIdentitiesSurviveAStartWithAWrongClock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		wrong  time.Duration
		reboot bool // Without one the member still has its own time, and does not jump.
	}{"control: the clock is right": {}, "the clock is ahead": {wrong: time.Hour}, "and the time jumps": {time.Hour, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				p := testParams()
				p.Epoch, p.Lease = 2*time.Second, time.Second
				w := newWorld(t, 1, p)
				w.found(7, 40, clients(100))
				m := w.members[0]
				checkIn := func(client int) (reply message.Reply) {
					w.await("the member takes the request's epoch", func() bool {
						q := &message.HomeRequest{Epoch: p.EpochAt(w.ask(m, &message.Ping{}).Time), ReplyKey: replyBox.Key()}
						q.Sign(w.network.ID(), seedOf("client", client).Signer(), nil)
						reply = w.ask(m, q)
						return reply.Status != message.WrongEpoch
					})
					return reply
				}
				for client := range 10 {
					if reply := checkIn(client); reply.Status != message.OK {
						t.Fatal(reply.Reason)
					}
				}

				for _, skew := range []time.Duration{c.wrong, 0} {
					m.stop()
					m.skew.Store(int64(skew))
					jumps := c.reboot && skew > 0
					if jumps {
						m.reboot(t)
					}
					w.start(m)
					if jumps {
						w.await("the time has jumped", func() bool { return time.Until(w.ask(m, &message.Ping{}).Time) > skew/2 })
						checkIn(10)
					}
					time.Sleep(2 * time.Second)
				}
				time.Sleep(5 * p.Epoch)
				forgotten := 0
				for client := range 10 {
					if checkIn(client).Status == message.Unknown {
						forgotten++
					}
				}
				if forgotten > 0 {
					t.Errorf("%d of 10 identities that checked in 7 epochs ago are forgotten, and the network's time stays %v ahead",
						forgotten, time.Until(w.ask(m, &message.Ping{}).Time).Round(time.Minute))
				}
			})
		})
	}
}

// Some members' machines were paused for 90 s, and their wall clocks have been stepped. So all the wall
// clocks are right, and so is the network's time at the other members, who are enough to include an honest
// one. That does not look like a jump of the wall clocks, yet those members give up the right time.
func TestAPausedMajorityDoesNotPutTheTimeBack(t *testing.T) {
	const members, pause, slack = 7, 90 * time.Second, 2 * time.Second
	for _, paused := range []int{3, 4} { // the first is the control
		t.Run(fmt.Sprint(paused, " of 7"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var clocks []*clock
				for i := range members {
					clocks = append(clocks, clockOffBy(0))
					if clocks[i].Set(time.Now()); i < paused {
						clocks[i].Shift(-pause)
					}
				}
				keepInStep(clocks, members, clockInterval, 10*time.Minute)
				if behind := time.Since(clocks[members-1].Now()); behind > slack {
					t.Errorf("ten minutes later, a member that was never paused is %v behind", behind.Round(time.Second))
				}
			})
		})
	}
}

// A council reboots, and its wall clock has stood still meanwhile. The portals ran on, and their polls have the right time.
func TestAWallClockThatHidesAStopDoesNotPutTheTimeBack(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const away = 5 * time.Second
		p := testParams()
		p.Lease = 10 * time.Second
		w := newWorld(t, 1, p)
		w.found(7, 40, clients(1))
		m := w.members[0]
		m.stop()
		time.Sleep(away)
		m.reboot(t)
		m.skew.Store(int64(-away))
		w.start(m)
		w.await("the member answers", func() bool { return w.ask(m, w.homeRequest(seedOf("client", 0), nil, nil)).Status == message.OK })
		asked := time.Now()
		if behind := asked.Sub(w.ask(m, &message.Ping{}).Time); behind > p.Slack() {
			t.Errorf("the network's time is %v behind, so leases outlive their end by that much", behind.Round(time.Second))
		}
	})
}

// As above, but the portal stopped too, so it has no time to give. Nothing tells this from a shorter stop.
func TestAStopThatNoPortalSawDoesNotPutTheTimeBack(t *testing.T) {
	knownbug.Open(t, 24, "so leases outlive their end")
	synctest.Test(t, func(t *testing.T) {
		roster, c := rosterWithPortals(1, 1), clockOffBy(-59*time.Minute)
		c.hear(roster.Portals[0].Key, time.Time{}, roster)
		c.adjust(nil, roster, time.Now().Add(-time.Hour))
		if given := c.confirmed(); !given.IsZero() && time.Since(given) > roster.Params.Slack() {
			t.Errorf("the network's time is %v behind, so leases outlive their end by that much", time.Since(given))
		}
	})
}

// The time is ahead of the wall clock and of the portals', and an operator restores without asking for it to be set back.
func TestARestoreKeepsTheTime(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const ahead = time.Hour
		w := newWorld(t, 1, testParams())
		w.found(7, 40, clients(1))
		m := w.members[0]
		isAhead := func() bool { return time.Until(w.ask(m, &message.Ping{}).Time) > ahead/2 }
		w.handBack(map[uint16][]byte{})
		w.stopAll()
		backup := w.backUp(m)
		m.reboot(t)
		m.skew.Store(int64(ahead))
		w.start(m)
		w.await("the time is ahead", isAhead)
		m.skew.Store(0)
		w.declare(backup, m)
		w.awaitEra(m, 1)
		w.await("the member gives the time that it had", isAhead)
	})
}
