package table

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func collect(r *Rows[int]) (rows []row[int]) {
	for key, v := range r.All() {
		rows = append(rows, row[int]{key, v})
	}
	return rows
}

// The twin is a slice and a map. Frozen rows are read while the table changes, for the race detector.
func TestATableAndItsFrozenRowsMatchANaiveTwin(t *testing.T) {
	var table Table[int]
	var twin []row[int]
	var readers sync.WaitGroup
	defer readers.Wait()
	ended := make(chan struct{})
	defer close(ended)
	positions, rng := map[Key]int{}, rand.New(rand.NewPCG(1, 2))
	for step := range 200_000 {
		key := Key{byte(rng.IntN(256)), byte(rng.IntN(64))}
		i, present := positions[key]
		if table.Has(key) != present || present && table.Get(key) != twin[i].value || !present && table.Edit(key) != nil {
			t.Fatalf("step %d: the table has %v, %d", step, table.Has(key), table.Get(key))
		}
		switch shrinking := step/50_000%2 == 1; {
		case !present && !shrinking:
			table.Add(key, step)
			positions[key], twin = len(twin), append(twin, row[int]{key, step})
		case !present:
		case rng.IntN(3) == 0:
			table.Remove(key)
			last := twin[len(twin)-1]
			twin[i], positions[last.key] = last, i
			twin = twin[:len(twin)-1]
			delete(positions, key)
		default:
			*table.Edit(key), twin[i].value = step, step
		}
		if step%5000 == 0 {
			frozen, want := table.Freeze(), slices.Clone(twin)
			readers.Go(func() {
				during := collect(frozen)
				if <-ended; !slices.Equal(during, want) || !slices.Equal(collect(frozen), want) {
					t.Errorf("the rows frozen at step %d are not those of that moment", step)
				}
			})
		}
	}
}
