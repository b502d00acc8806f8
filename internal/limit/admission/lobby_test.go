package admission

import (
	"context"
	"testing"
	"testing/synctest"

	"example.com/hopscotch/internal/limit/quota"
)

func TestAFullLobbyRefusesTheGreedyAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places, extra = 4, 3
		l, refused := NewLobby(places, 1), make(chan string, places*processors+extra+1)
		l.gate.starters = processors // so no job gets a turn
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		come := func(owner string) {
			go func() {
				if !l.Admit(ctx, quota.Owner{owner}, true) {
					refused <- owner
				}
			}()
			synctest.Wait()
		}
		for range places*processors + extra {
			come("greedy")
		}
		if come("modest"); len(refused) != extra+1 {
			t.Fatalf("%d were refused, want %d", len(refused), extra+1)
		}
		for range extra + 1 {
			if <-refused == "modest" {
				t.Error("one owner keeps another out")
			}
		}
	})
}
