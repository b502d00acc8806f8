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
	"example.com/hopscotch/internal/seating"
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

// unchecked returns the moves of a proposed bundle whose signatures the member would verify.
func (d *desk) unchecked(bundle []message.ShortMove) []message.ShortMove {
	var left state.Entry
	for _, raw := range d.Complete([][]byte{wire.Marshal(&state.Entry{Bundle: bundle})}, time.Second, nil) {
		_ = wire.Unmarshal(raw, &left)
	}
	return left.Bundle
}

// passes reports whether the member would vote for a block whose proposer gives it some proofs.
func (d *desk) passes(proofs [][]byte, block ...[]byte) bool {
	return state.VerifyAll(d.network, d.Complete(block, 0, func([]int) [][]byte { return proofs }))
}

func TestABareBundlePassesOnlyIfEachMoveWasSentOrIsProved(t *testing.T) {
	withDesk(t, 3, func(d *desk) {
		list := d.moves(3)
		var calls []call
		for i := range list {
			calls = append(calls, d.submit(i, &list[i]))
		}
		block, proofs := d.Propose(1<<20, true)
		if len(block) != 1 || len(block[0]) > 3*(shortestMove-signatureSize)+3 || state.Verify(d.network, block[0]) == nil {
			t.Fatal("the bundle is not bare, or passes by itself")
		}
		if !d.passes(nil, block...) {
			t.Error("a member that was sent all needs a proof")
		}
		other := &desk{Queue: New(d.cfg), t: t, network: d.network}
		other.submit(0, &list[0])
		if !other.passes(proofs, block...) {
			t.Error("one that was not refuses the proof")
		}
		proof := proofs[0]
		for _, bad := range [][][]byte{nil, {nil}, {proof[:len(proof)-2]}, {proof[signatureSize:]}} {
			if other.passes(bad, block...) {
				t.Errorf("it takes %x for a proof", bad)
			}
		}
		for i := range block[0] {
			block[0][i] ^= 1
			if d.passes(proofs, block...) || d.passes(nil, block...) {
				t.Errorf("byte %d can be changed", i)
			}
			block[0][i] ^= 1
		}
		d.block(block...)
		d.want("after the block", calls[2], Moved)
	})
}

func TestBundlesAreSignedWhileAMemberMayBeUnableToReadBareOnes(t *testing.T) {
	withDesk(t, 1, func(d *desk) {
		d.cfg.Rules = func() seating.Rules { return seating.Revision4Rules }
		d.submit(0, d.move(0, 0))
		if block, _ := d.Propose(1<<20, true); len(block) != 1 || state.Verify(d.network, block[0]) != nil {
			t.Error("it is not")
		}
	})
}

func TestOnlyWhoeverProposesAMoveVerifiesIt(t *testing.T) {
	withDesk(t, 3, func(d *desk) {
		batches, list := d.countBatches(), d.moves(3)
		d.submit(0, new(list[0]))
		d.submit(1, new(list[1]))
		time.Sleep(time.Second)
		if left := d.unchecked(list); len(left) != 1 || left[0].From != keyOf("client", 2) || batches.Load() != 0 {
			t.Errorf("it has verified %d batches, and would verify %d moves more", batches.Load(), len(left))
		}
		d.proposal()
		if _, proposed := d.proposal(); len(proposed) != 2 || batches.Load() != 1 {
			t.Errorf("it proposes %d, after %d batches", len(proposed), batches.Load())
		}
	})
}

func TestAMemberOpensWhatWaitsBeforeItVerifiesABlock(t *testing.T) {
	const clients, idle = 200, idleLooks * lookEvery
	for name, tc := range map[string]struct {
		gap         time.Duration // between the moves that it opens
		least, most time.Duration
		left        int
	}{
		"it has them":      {0, 0, 0, 0},
		"they are coming":  {waitEach / 2, idle, clients*waitEach/2 + lookEvery, 0},
		"it was sent none": {time.Hour, idle, idle, clients},
		"they trickle":     {2 * lookEvery, clients * waitEach, idle + clients*waitEach, clients},
	} {
		t.Run(name, func(t *testing.T) {
			withDesk(t, clients, func(d *desk) {
				list, done := d.moves(clients), make(chan struct{})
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
				if left, took := len(d.unchecked(list)), time.Since(began); took < tc.least || took > tc.most || left > tc.left {
					t.Errorf("after %v it would verify %d", took, left)
				}
			})
		})
	}
}
