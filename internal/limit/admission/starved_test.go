package admission

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/limit/quota"
)

// The server has ten turns a second, and three times as many people come. Each gives up after a time, and does not say so.
func starve(t *testing.T, patience time.Duration) {
	const turns = 1200
	var s server
	wasted := 0
	for turn := range turns {
		var crowd []Priority
		for i := range 3 {
			crowd = append(crowd, Priority{Owner: quota.Owner{fmt.Sprint(turn, i)}})
		}
		if s.tick(crowd...); s.now.Sub(s.served[turn].arrived) > patience {
			wasted++
		}
		s.now = s.now.Add(99 * time.Millisecond)
	}
	if wasted > 0 || s.longest > patience {
		t.Errorf("%d turns of %d were wasted, and some had no hint for %v", wasted, turns, s.longest)
	}
}

// A client waits that long for a handshake.
func TestAStarvedServerSpendsNoTurnOnThoseWhoHaveGivenUp(t *testing.T) {
	starve(t, 8*time.Second)
}

// A gateway withdraws a lookup once it has stopped waiting. The server has ten turns a second, and three times as many people come.
func TestAStarvedNodeSpendsNoTurnOnLookupsThatAreOver(t *testing.T) {
	const turns, patience = 1200, 400 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		g := Gate{starters: math.MaxInt} // Only the test takes turns.
		var served, wasted, refused atomic.Int32
		for turn := range turns {
			for i := range 3 {
				came := time.Now()
				time.AfterFunc(patience, g.Submit(Priority{Owner: quota.Owner{fmt.Sprint(turn, i)}}, func() {
					if served.Add(1); time.Since(came) > patience {
						wasted.Add(1)
					}
				}, func() { refused.Add(1) }))
			}
			g.startNext()
			time.Sleep(100 * time.Millisecond)
			synctest.Wait()
		}
		time.Sleep(2 * patience)
		if wasted.Load() > 0 || served.Load() != turns || refused.Load() != 2*turns {
			t.Errorf("of %d turns %d were used and %d wasted, and %d were refused", turns, served.Load(), wasted.Load(), refused.Load())
		}
	})
}

func TestAJobThatNobodyAwaitsTakesNoTurn(t *testing.T) {
	g := Gate{starters: processors} // as if each were waiting for a processor
	ctx, giveUp := context.WithCancel(t.Context())
	giveUp()
	for range 100 {
		g.Admit(ctx, Priority{Owner: quota.Owner{"gone"}})
	}
	if g.queue.len() > 0 || g.queue.unknown.owners.Rotate() != nil {
		t.Errorf("%d are still waiting", g.queue.len())
	}
}
