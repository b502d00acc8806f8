package directory

import "time"

// Prune does what Run would do at now, by the steady clock.
func (k *DraftKeeper) Prune(now time.Time) { k.prune(now) }
