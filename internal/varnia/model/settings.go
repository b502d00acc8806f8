package model

import (
	"errors"
	"time"

	"example.com/hopscotch/internal/seating"
)

// checkSettings reports what is wrong with tuned settings, if anything.
func checkSettings(set seating.Settings) error {
	for _, b := range []seating.Budget{set.Refills, set.DoubtfulRefills, set.PortalRefills} {
		if b.Burst < 1 || b.Rate < 1 || b.Per < time.Millisecond {
			return errors.New("seating: give every budget a burst, a rate and a period")
		}
	}
	switch {
	case set.Epoch < time.Second:
		return errors.New("seating: use an epoch of at least a second")
	case set.Ahead < 1 || set.Absence < set.Ahead+2:
		return errors.New("seating: plan at least one epoch ahead, and remember gone relays two epochs longer")
	case set.Reserve < 0 || set.Reserve >= seating.Whole:
		return errors.New("seating: keep the reserve below the whole")
	case set.PerPrefix < 1 || set.PerWidePrefix < 1 || set.Width < 1 || set.MinHome < 1 || set.Identities < 1:
		return errors.New("seating: limits on relays, homes and identities must be positive")
	case set.Orphan < 1 || min(set.Idle, set.Spent) < 1 || set.Forget < max(set.Idle, set.Spent) || min(set.Grace, set.Warmup) < time.Millisecond:
		return errors.New("seating: periods must be positive, and Forget at least Idle and Spent")
	}
	return nil
}
