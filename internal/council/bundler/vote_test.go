package bundler

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// countBatches counts those that the member verifies from now on.
func (d *desk) countBatches() *atomic.Int64 {
	batches := new(atomic.Int64)
	d.cfg.Network = func() *record.Network {
		batches.Add(1)
		return d.network
	}
	return batches
}

func (d *desk) moves(clients int) (list []message.ShortMove) {
	for i := range clients {
		list = append(list, *d.move(i, 0))
	}
	return list
}

func TestOnlyWhoeverProposesAMoveVerifiesIt(t *testing.T) {
	withDesk(t, 3, func(d *desk) {
		batches, list := d.countBatches(), d.moves(3)
		d.submit(0, new(list[0]))
		d.submit(1, new(list[1]))
		time.Sleep(time.Second)
		if left := d.Unchecked(list); len(left) != 1 || left[0].From != keyOf("client", 2) || batches.Load() != 0 {
			t.Errorf("it has verified %d batches, and would verify %d moves more", batches.Load(), len(left))
		}
		d.proposal()
		if _, proposed := d.proposal(); len(proposed) != 2 || batches.Load() != 1 {
			t.Errorf("it proposes %d, after %d batches", len(proposed), batches.Load())
		}
	})
}

func TestAMemberOpensWhatWaitsBeforeItVerifiesABlock(t *testing.T) {
	const clients, idle, patience = 200, idleLooks * lookEvery, time.Second
	for name, tc := range map[string]struct {
		gap         time.Duration // between the moves that it opens
		least, most time.Duration
		left        int
	}{
		"it has them":      {0, 0, 0, 0},
		"they are coming":  {time.Millisecond, idle, clients * time.Millisecond, fewLacking},
		"it was sent none": {time.Hour, idle, idle, clients},
		"they trickle":     {2 * lookEvery, patience, patience, clients},
	} {
		t.Run(name, func(t *testing.T) {
			withDesk(t, clients, func(d *desk) {
				list, done := d.moves(clients), make(chan struct{})
				block := [][]byte{wire.Marshal(&state.Entry{Bundle: list})}
				defer close(done)
				go func() {
					for i, m := range d.moves(clients) {
						select {
						case <-time.After(tc.gap):
							d.submit(i, &m)
						case <-done:
							return
						}
					}
				}()
				synctest.Wait()
				began := time.Now()
				d.Await(block, patience)
				if took, left := time.Since(began), len(d.Unchecked(list)); took < tc.least || took > tc.most || left > tc.left {
					t.Errorf("after %v it would verify %d", took, left)
				}
			})
		})
	}
}
