package live

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/varnia/founding"
	"example.com/hopscotch/internal/varnia/scenario"
)

func TestAMemberThatCannotRunEndsTheWarmUpAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &founding.World{Plan: planWith(t, ""), Start: time.Now().Add(time.Minute), Warmup: time.Minute}
		c, err := newCountry(setup{Out: t.TempDir(), State: t.TempDir()}, w, "test")
		if err != nil {
			t.Fatal(err)
		}
		defer c.history.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ctx, c.abandon = context.WithCancelCause(ctx)
		refusal := errors.New("its settings are wrong")
		c.live(ctx, w.Members(scenario.Relay)[0], &routine{run: func(context.Context) error { return refusal }})
		if cause := context.Cause(ctx); !errors.Is(cause, errCannotRun) || !errors.Is(cause, refusal) {
			t.Fatal(cause)
		}
	})
}
