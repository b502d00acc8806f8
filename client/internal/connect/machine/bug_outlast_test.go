package machine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/tunnel"
)

// The first dial gets through when TCP repeats it, and for a moment the meter takes all that time for the round trip.
func TestBugADialThatOutlastsADropHidesIt(t *testing.T) {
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

func TestBugEveryOtherDropGoesUnseen(t *testing.T) {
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
