package admission

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestEachJobIsRunOrRefusedOnce(t *testing.T) {
	var g Gate
	outcomes := make([]atomic.Int32, 8*maxWaiting)
	var askers sync.WaitGroup
	for asker := range 8 {
		askers.Go(func() {
			for i := range maxWaiting {
				count := func() { outcomes[asker*maxWaiting+i].Add(1) }
				g.Submit(Priority{Known: asker%2 == 0}, count, count)
			}
		})
	}
	askers.Wait()
	g.Wait()
	for i := range outcomes {
		if n := outcomes[i].Load(); n != 1 {
			t.Fatalf("job %d had %d outcomes", i, n)
		}
	}
}

func TestAJobThatBlocksHoldsUpNoOther(t *testing.T) {
	var g Gate
	defer g.Wait()
	release := make(chan struct{})
	defer close(release)
	for range maxPassed {
		g.Submit(Priority{}, func() { <-release }, func() {})
		if !g.Admit(t.Context(), Priority{}) {
			t.Fatal("refused by an idle gate")
		}
	}
}
