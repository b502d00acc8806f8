package host

import "context"

// Finish runs a call that must not be interrupted, and yet returns when ctx ends. The call then finishes
// in the background, and what it made is given to discard. The capacity of slots bounds the calls under way.
func Finish[T any](ctx context.Context, slots chan struct{}, call func() (T, error), discard func(T)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var made T
	done := make(chan error)
	go func() {
		defer func() { <-slots }()
		var err error
		made, err = call()
		select {
		case done <- err:
		case <-ctx.Done():
			if err == nil {
				discard(made)
			}
		}
	}()
	select {
	case err := <-done:
		return made, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
