package discover

import (
	"context"
	"time"
)

// lookupLimit is P1's.
const lookupLimit = 30 * time.Second

type dueKey struct{}

// Awaited returns the context of a lookup that somebody is waiting for. All of its steps share one deadline, by which
// they leave a slow tunnel, and they turn to every gateway before giving up. It does not end then, since a late answer beats none.
func Awaited(ctx context.Context) context.Context {
	return context.WithValue(ctx, dueKey{}, time.Now().Add(lookupLimit))
}

// dueOf returns that deadline, or zero.
func dueOf(ctx context.Context) time.Time {
	due, _ := ctx.Value(dueKey{}).(time.Time)
	return due
}
