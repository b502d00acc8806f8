package machine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/tunnel"
)

// The first dial gets through when TCP repeats it, and for a moment the meter takes all that time for the round trip.
func TestADropIsSeenThoughADialOutlastsIt(t *testing.T) {
	began, rtt := time.Now(), 100*time.Millisecond
	m := machine.New(true, wallet.Paths{Relays: []wallet.Relay{{}}}, rand.Int64N)
	step := func(second int, rtt time.Duration, e machine.Event) []machine.Action {
		now := began.Add(time.Duration(second) * time.Second)
		actions, _ := m.Step(machine.Now{Time: now, Date: now, Line: line.Reading{RTT: rtt, Heard: now}, Voucher: true}, e)
		return actions
	}
	up := machine.Tunnel{State: tunnel.Up, Answered: true, Delivered: 50 << 10}
	late := machine.Tunnel{State: tunnel.Late, Answered: true, Delivered: 50 << 10}
	dial := step(0, rtt, machine.Tunnel{})[0].(machine.Dial)
	step(0, rtt, machine.Reached{ID: dial.ID, Stage: tunnel.ReachedPortal})
	step(19, rtt, up)

	dial = step(20, rtt, late)[0].(machine.Dial)
	step(22, 2*time.Second, machine.Reached{ID: dial.ID, Stage: tunnel.ReachedAddress})
	step(22, rtt, machine.Reached{ID: dial.ID, Stage: tunnel.ReachedPortal})
	step(35, rtt, up)

	isMove := func(a machine.Action) bool { _, moves := a.(machine.Move); return moves }
	second := 35
	for second < 100 && !slices.ContainsFunc(step(second, rtt, late), isMove) {
		second++
	}
	if failed := 2 + second - 35; failed < 39 || failed > 41 {
		t.Errorf("it left after %d s of failure", failed)
	}
}

// After a dial that outlasted one drop the tunnel is so patient that the next is over when it dials.
func (w *world) dropUnseen(silent, working time.Duration) {
	usual := w.patience
	w.patience, w.conn.frozen = silent, true
	w.run(silent + time.Second)
	w.patience = usual
	w.run(working - time.Second)
}

func TestEveryDropIsSeen(t *testing.T) {
	w := droppingOut(t)
	for range 10 {
		w.dropOut(1, 5*time.Second, 9*time.Second)
		w.dropUnseen(5*time.Second, 12*time.Second)
	}
	if w.paid > 0 {
		t.Errorf("it paid at %v", w.lastPaid.Sub(epoch))
	}
}

// However patient the tunnel is with them, and whether or not one real break came first.
func TestFreezesAreNotTakenForUnseenDrops(t *testing.T) {
	for breaks, within := range []time.Duration{time.Minute, 80 * time.Second} {
		for _, idle := range []time.Duration{3, 6, 10} {
			w := droppingOut(t)
			w.dropOut(breaks, 3*time.Second, idle*time.Second)
			w.patience = 4 * time.Second
			w.idleThenFreeze(idle*time.Second, 0)
			if after := w.lastPaid.Sub(epoch) - 20*time.Second; w.paid == 0 || after > within {
				t.Errorf("after %d breaks, idle for %d s at a time: paid %d, after %v", breaks, idle, w.paid, after)
			}
		}
	}
}

// droppingOut returns a client that has been on line for 20 s, with a council that never calls a relay blocked.
func droppingOut(t *testing.T) *world {
	w := newWorld(1)
	w.patience = 700 * time.Millisecond
	w.command(t, "relay", []string{works})
	w.command(t, "council", []string{"alive"})
	w.launch()
	w.run(20 * time.Second)
	return w
}

// dropOut has the first relay fall silent and come back, so many times or until the client has paid.
func (w *world) dropOut(times int, silent, working time.Duration) {
	for ; times > 0 && w.paid == 0; times-- {
		w.set(w.relays[0], away)
		w.run(silent)
		w.set(w.relays[0], works)
		w.run(working)
	}
}

func TestShortSpellsAddUp(t *testing.T) {
	for silent, working := range map[time.Duration]time.Duration{1: 4, 2: 5, 4: 6, 8: 11, 12: 13, 16: 14} {
		w := droppingOut(t)
		if w.dropOut(30, silent*time.Second, working*time.Second); w.paid > 0 {
			t.Errorf("with drops of %d s, %d s apart, it paid at %v", silent, working, w.lastPaid.Sub(epoch))
		}
	}
}

// However much a relay has carried in spells, and wherever in its deadline it stops.
func TestSpellsAreNotSavedUp(t *testing.T) {
	for _, trick := range []string{away, swallows, empty, freezes, fickle, full} {
		for spells := range 8 {
			w := droppingOut(t)
			w.dropOut(spells, 2*time.Second, 12*time.Second)
			w.set(w.relays[0], trick)
			if w.run(50 * time.Second); w.paid != 1 {
				t.Errorf("after %d spells the relay is %q for 50 s, and it has paid %d", spells, trick, w.paid)
			}
		}
	}
}

func TestARelayThatIsMostlySilentIsLeft(t *testing.T) {
	for silent, working := range map[time.Duration]time.Duration{1: 1, 4: 2, 19: 5, 29: 10} {
		w := droppingOut(t)
		if w.dropOut(30, silent*time.Second, working*time.Second); w.paid == 0 || w.lastPaid.Sub(epoch) > 80*time.Second {
			t.Errorf("with drops of %d s, %d s apart: paid %d, at %v", silent, working, w.paid, w.lastPaid.Sub(epoch))
		}
	}
}

// Each drop is over before the last ping, and each spell is too short to count.
func TestALineThatIsNeverUpForLongCostsNoVoucher(t *testing.T) {
	knownbug.Open(t, 301, "it paid at")
	w := droppingOut(t)
	for range 30 {
		w.offline = true
		w.run(1200 * time.Millisecond)
		w.offline = false
		w.run(1800 * time.Millisecond)
	}
	if w.paid > 0 {
		t.Errorf("it paid at %v", w.lastPaid.Sub(epoch))
	}
}

// The proxy says "succeeded" at once, even while the relay's port is silent.
func TestARelaysDropsAreSeenThroughAnEarlyProxy(t *testing.T) {
	knownbug.Open(t, 301, "it paid at")
	for silent, working := range map[time.Duration]time.Duration{4: 11, 8: 11, 12: 13} {
		w := droppingOut(t)
		w.earlyProxy = true
		if w.dropOut(15, silent*time.Second, working*time.Second); w.paid > 0 {
			t.Errorf("with drops of %d s, %d s apart, it paid at %v", silent, working, w.lastPaid.Sub(epoch))
		}
	}
}

// The line is down for longer than pings may excuse a relay, and then comes and goes.
func TestALongOutageLeavesThePingsExcuses(t *testing.T) {
	for outage := 3 * time.Second; outage < 12*time.Second; outage += 700 * time.Millisecond {
		w := newWorld(1)
		w.patience = 700 * time.Millisecond
		w.command(t, "relay", []string{works})
		w.launch()
		w.run(20 * time.Second)
		drop := func(period time.Duration) {
			w.offline = true
			w.run(period)
			w.offline = false
			w.run(9 * time.Second)
		}
		drop(5 * time.Second)
		drop(310 * time.Second)
		for range 12 {
			drop(outage)
		}
		if w.paid > 0 || !w.online() {
			t.Errorf("with outages of %v: paid %d, online %v", outage, w.paid, w.online())
		}
	}
}

// The line drops out for seconds, for longer in all than pings may excuse a relay.
func TestALineThatDropsOutForLongCostsNoVoucher(t *testing.T) {
	for outage := 3 * time.Second; outage < 8*time.Second; outage += 700 * time.Millisecond {
		w := newWorld(1)
		w.patience = 700 * time.Millisecond
		w.command(t, "relay", []string{works})
		w.launch()
		w.run(20 * time.Second)
		for range 40 {
			w.offline = true
			w.run(outage)
			w.offline = false
			w.run(9 * time.Second)
		}
		if w.paid > 0 {
			t.Errorf("with outages of %v it paid %d", outage, w.paid)
		}
	}
}

// The line works throughout. The relay carries pages between its drops, and the council never says that it is blocked.
func TestARelayThatKeepsDroppingOutCostsNoVoucher(t *testing.T) {
	t.Run("30 s apart", func(t *testing.T) { relayDrops(t, 30*time.Second) })
	t.Run("11 s apart", func(t *testing.T) { relayDrops(t, 11*time.Second) })
}

func relayDrops(t *testing.T, apart time.Duration) {
	w := newWorld(1)
	w.patience = 700 * time.Millisecond
	w.command(t, "relay", []string{works})
	w.command(t, "council", []string{"alive"})
	w.launch()
	w.run(20 * time.Second)
	for range 8 {
		w.set(w.relays[0], away)
		w.run(4 * time.Second)
		w.set(w.relays[0], works)
		w.run(apart)
	}
	if w.paid > 0 {
		t.Errorf("it paid at %v", w.lastPaid.Sub(epoch))
	}
}
