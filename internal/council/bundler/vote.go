package bundler

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// A member waits for the moves that it lacks until none has come in some looks. In all it waits
	// no longer than a starved one would take to verify them, so that to have them trickle in gains an attacker nothing.
	idleLooks, lookEvery = 3, 5 * time.Millisecond
	waitEach             = 200 * time.Microsecond
)

// A gap is a proposed bundle with moves that this member has not been sent.
type gap struct {
	state.Entry
	place   int
	lacking []int // of the bundle
}

// Complete returns what is left to verify of a proposed block. Of a bundle that is only the moves which this member has not been sent,
// with the signatures that fetch gives for bare ones.
func (q *Queue) Complete(entries [][]byte, patience time.Duration, fetch func(places []int) (proofs [][]byte)) (left [][]byte) {
	var gaps []*gap
	for i, raw := range entries {
		g := &gap{place: i}
		if !state.IsBundle(raw) || wire.Unmarshal(raw, &g.Entry) != nil {
			left = append(left, raw)
			continue
		}
		for i := range g.Bundle {
			g.lacking = append(g.lacking, i)
		}
		gaps = append(gaps, g)
	}
	q.await(gaps, patience)
	gaps = slices.DeleteFunc(gaps, func(g *gap) bool { return len(g.lacking) == 0 })
	sign(slices.DeleteFunc(slices.Clone(gaps), func(g *gap) bool { return !g.Bare }), fetch)
	for _, g := range gaps {
		var unknown state.Entry
		for _, i := range g.lacking {
			unknown.Bundle = append(unknown.Bundle, g.Bundle[i])
		}
		left = append(left, wire.Marshal(&unknown))
	}
	return left
}

// await returns once the gaps are filled, or have stopped filling. A member that is short of processors
// has yet to open many moves. It must do so anyway, and to verify them first would triple its work.
func (q *Queue) await(gaps []*gap, patience time.Duration) {
	lacking := q.narrow(gaps)
	until := time.Now().Add(min(idleLooks*lookEvery+time.Duration(lacking)*waitEach, patience))
	for idle := 0; lacking > 0 && idle < idleLooks && time.Now().Before(until); idle++ {
		q.cfg.View(func(*state.State) {}) // None is taken while the last block is being applied.
		time.Sleep(max(lookEvery, time.Duration(lacking)*pausePerMove))
		if now := q.narrow(gaps); now < lacking {
			lacking, idle = now, -1
		}
	}
}

// narrow strikes out the moves that this member has been sent. It knows who sent those, and a signature could show no more.
func (q *Queue) narrow(gaps []*gap) (lacking int) {
	for _, g := range gaps {
		q.mu.RLock()
		g.lacking = slices.DeleteFunc(g.lacking, func(i int) bool {
			h := q.held[nameOf(&g.Bundle[i])]
			return h != nil && h.stage < inBlock && h.is(g.Bundle[i])
		})
		q.mu.RUnlock()
		lacking += len(g.lacking)
	}
	return lacking
}

// sign gives bare bundles their signatures, as far as those can be had.
func sign(bare []*gap, fetch func([]int) [][]byte) {
	if len(bare) == 0 {
		return
	}
	var places []int
	for _, g := range bare {
		places = append(places, g.place)
	}
	for i, proof := range fetch(places) {
		for j := range bare[i].Bundle {
			proof = proof[copy(bare[i].Bundle[j].Signature[:], proof):]
		}
	}
}
