package directory

// Prune does what Run does after each round.
func (k *DraftKeeper) Prune() { k.prune() }
