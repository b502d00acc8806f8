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

// A driver that is held up between reading the clock and reading the line sees bytes
// from the future. No dial begun now would then count as evidence, so none would be enough.
func TestALineReadAfterTheClockStartsOnlyAFewDials(t *testing.T) {
	began := time.Now()
	m := machine.New(true, wallet.Paths{Relays: []wallet.Relay{{}}}, rand.Int64N)
	now := machine.Now{Time: began, Date: began, Line: line.Reading{RTT: 50 * time.Millisecond}}
	m.Step(now, machine.Tunnel{})
	now.Time, now.Line.Heard = began.Add(time.Second), began.Add(2*time.Second)
	if actions, _ := m.Step(now, machine.Tunnel{}); len(actions) > 10 {
		t.Errorf("it took %d actions", len(actions))
	}
}

// The tunnel would allow this connection many seconds for an answer, because its handshake was slow.
func TestALateConnectionGetsNoLongerThanTheMinute(t *testing.T) {
	began := time.Now()
	m := machine.New(true, wallet.Paths{Relays: []wallet.Relay{{}}}, rand.Int64N)
	step := func(at time.Duration, e machine.Event) []machine.Action {
		now := began.Add(at)
		actions, _ := m.Step(machine.Now{Time: now, Date: now, Line: line.Reading{RTT: 100 * time.Millisecond, Heard: now}, Voucher: true}, e)
		return actions
	}
	dial := step(0, machine.Tunnel{})[0].(machine.Dial)
	step(39*time.Second, machine.Reached{ID: dial.ID, Stage: tunnel.ReachedPortal})
	step(53*time.Second, machine.Tunnel{State: tunnel.Up, Answered: true})
	actions := step(56*time.Second, machine.Tunnel{State: tunnel.Up, Answered: true, Owed: 3 * time.Second})
	if !slices.ContainsFunc(actions, func(a machine.Action) bool { _, moves := a.(machine.Move); return moves }) {
		t.Errorf("it stays, and does %v", actions)
	}
}
