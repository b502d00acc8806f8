package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// It had signed a block, but not saved it. It can finish that only once it is sure, so nothing is lost while it waits.
func TestBugAMovedCouncilOfOneIsToldToRestore(t *testing.T) {
	c := started(t, 1)
	m := c.members[0]
	restsAbove := func(height int64) int64 {
		c.await("it rests", func() bool {
			own, rs := m.node().height.Load(), m.node().consensus.GetRoundState()
			return own > height && rs.Height == own+1 && rs.Step == cstypes.RoundStepNewRound
		})
		return m.node().height.Load()
	}
	c.advance(0, 2)
	var moved string
	var record signed
	c.await("a copy lacks just the last block", func() bool {
		height := restsAbove(0)
		if moved = c.copyDisk(0); m.node().signer.record().Height != height {
			return false
		}
		m.node().pool.add("", height, fmt.Append(nil, "junk ", height))
		restsAbove(height)
		record = m.node().signer.record()
		return record.Height == height+1
	})
	c.stop(0)
	data, err := json.Marshal(record)
	if err := errors.Join(err, os.WriteFile(filepath.Join(moved, "test", signedFile), data, 0o600)); err != nil {
		t.Fatal(err)
	}

	c.setDisk(0, moved)
	c.outside.Store(new(errors.New("this is a copy")))
	c.start(0)
	l := m.ledger.Load()
	c.await("it waits to be told", func() bool { return l.Status().Unsure != nil })
	if e := m.node(); e.height.Load() >= e.signedUpTo {
		t.Fatal("the test has left no block unfinished")
	}
	for end := time.Now().Add(patience + 2*time.Second); time.Now().Before(end); time.Sleep(stepInterval) {
		if s := l.Status(); s.WentBack || s.Ready {
			t.Fatalf("it no longer says that it waits: %+v", s)
		}
	}
	c.outside.Store(nil)
	c.agree(0)
}

func TestACouncilOfOneTellsOfALossOnceItIsSure(t *testing.T) {
	c := started(t, 1)
	c.advance(0, 5)
	c.stop(0)
	c.damage(0, "*.log", zeroed)
	c.outside.Store(new(errors.New("not heard")))
	c.start(0)
	l := c.members[0].ledger.Load()
	c.await("it waits to be told", func() bool { return l.Status().Unsure != nil })
	c.outside.Store(nil)
	c.await("it says that it has gone back", func() bool {
		s := l.Status()
		if s.Ready {
			t.Fatal("it answers")
		}
		return s.WentBack
	})
}
