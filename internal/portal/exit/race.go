package exit

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// maxRunning bounds one race's attempts at once. The oldest makes way once it has had fairChance.
	maxRunning = 4
	fairChance = 2 * time.Second
	// maxSpare bounds the sockets of all races beyond their first, since no client is charged for those.
	maxSpare = 256
)

// A race tries candidates until one works, as RFC 8305 does addresses. A dead one costs a gap, and not a timeout.
type race[C, R any] struct {
	gap     time.Duration
	spare   chan struct{} // holds one for each spare socket in use
	try     func(context.Context, C) (R, error)
	discard func(R) // for a result that came second
}

// run takes lists of candidates as they arrive, and draws from them in turn. It returns the first success,
// or else the first failure once arrivals is closed. If there was no candidate, tried is false.
func (r race[C, R]) run(ctx context.Context, arrivals <-chan []C) (won R, tried bool, failure error) {
	type attempt struct {
		began  time.Time
		stop   func()
		result R
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lists [][]C
	var running []*attempt
	var due time.Time
	ended, places := make(chan *attempt), 1
	defer func() {
		for range places - 1 {
			<-r.spare
		}
	}()
	for arrivals != nil || len(lists)+len(running) > 0 {
		var next <-chan time.Time
		if len(lists) > 0 {
			next = time.After(time.Until(due))
		}
		select {
		case <-ctx.Done():
			return won, true, ctx.Err()
		case list, open := <-arrivals:
			if !open {
				arrivals = nil
			} else if len(list) > 0 {
				lists = slices.Insert(lists, 0, list)
			}
		case a := <-ended:
			if a.err == nil {
				return a.result, true, nil
			}
			if i := slices.Index(running, a); i >= 0 {
				running, failure, due = slices.Delete(running, i, i+1), cmp.Or(failure, a.err), time.Time{}
			}
		case <-next:
			if len(running) == places && places < maxRunning && r.takeSpare() {
				places++
			}
			if len(running) == places {
				if due = running[0].began.Add(fairChance); time.Now().Before(due) {
					continue
				}
				running[0].stop()
				running = running[1:]
			}
			candidate, rest := lists[0][0], lists[0][1:]
			if lists = lists[1:]; len(rest) > 0 {
				lists = append(lists, rest)
			}
			trying, stop := context.WithCancel(ctx)
			a := &attempt{began: time.Now(), stop: stop}
			running, due = append(running, a), a.began.Add(r.gap)
			go func() {
				a.result, a.err = r.try(trying, candidate)
				select {
				case ended <- a:
				case <-ctx.Done():
					if a.err == nil && r.discard != nil {
						r.discard(a.result)
					}
				}
			}()
		}
	}
	return won, failure != nil, failure
}

func (r race[C, R]) takeSpare() bool {
	select {
	case r.spare <- struct{}{}:
		return true
	default:
		return false
	}
}

// only returns the arrivals of a race whose candidates are all known.
func only[C any](list []C) <-chan []C {
	arrivals := make(chan []C, 1)
	arrivals <- list
	close(arrivals)
	return arrivals
}
