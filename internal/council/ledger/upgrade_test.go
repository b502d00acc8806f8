package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// laggard returns a council that has passed an entry, and some more, while its old member 3 was away.
func laggard(t *testing.T, entry string) (*council, *member) {
	c := newCouncil(t, 4)
	c.every = 1000
	c.members[3].old = true
	c.start(c.all()...)
	c.agree(c.all()...)
	c.stop(3)
	c.decide(0, entry)
	c.advance(0, 2*maxLag)
	return c, c.members[3]
}

func (c *council) awaitFailures(m *member, n int) {
	for range n {
		last := m.ledger.Load().stopped.Load()
		c.await("its ledger stops", func() bool { return m.ledger.Load().stopped.Load() != last })
	}
}

func TestAMemberWhoseStateDivergesStops(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c, m := laggard(t, "new rules")
		c.start(3)
		c.awaitFailures(m, 2)
		if _, err := os.Stat(filepath.Join(m.dir, "test", damagedDir)); err == nil || m.ledger.Load().Ready() {
			t.Error("it answers, or set its blocks aside")
		}
		c.honest()
	})
}

func TestAMemberThatIsTooOldAppliesNoLaterBlock(t *testing.T) {
	t.Parallel()
	tier.Slow(t) // on the real clock, since CometBFT leaves goroutines behind when a replay fails
	c, m := laggard(t, "amendment")
	m.tooOld = func() error {
		if m.machine.Load().holds("amendment") {
			return errors.New("it needs a newer version")
		}
		return nil
	}
	c.start(3)
	c.await("it has the amendment", func() bool { return m.machine.Load().holds("amendment") })
	c.await("it stops, or goes on", func() bool { return m.ledger.Load().stopped.Load() != nil || m.ledger.Load().Ready() })
	c.stop(3)
	if entries := m.machine.Load().entries(); entries[len(entries)-1] != "amendment" {
		t.Fatalf("it went on to %q", entries[len(entries)-1])
	}
	for range 3 { // From now on it meets the block in a replay.
		c.start(3)
		c.await("it stops", func() bool { return m.ledger.Load().stopped.Load() != nil })
		why := m.ledger.Load().Status().Why
		if _, err := os.Stat(filepath.Join(m.dir, "test", damagedDir)); err == nil || why == nil || why.Error() != "it needs a newer version" {
			t.Fatalf("it blames its disk: %v", why)
		}
		c.stop(3)
	}
	m.tooOld = nil
	c.start(3)
	c.agree(c.all()...)
	c.honest()
}
