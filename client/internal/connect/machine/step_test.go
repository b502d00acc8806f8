package machine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host/line"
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
