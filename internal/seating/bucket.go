package seating

// A bucket tracks the use of a Budget. It holds what is owed rather than what
// is left, so it starts full, and the budget may grow or shrink with the network.
type bucket struct {
	debt int64 // a token adds the budget's period in milliseconds
	at   int64 // when debt was last brought up to date
}

func (k bucket) owed(b Budget, now int64) int64 {
	if now-k.at > k.debt/b.Rate {
		return 0
	}
	return k.debt - (now-k.at)*b.Rate
}

// left returns how many tokens can be taken now.
func (k bucket) left(b Budget, now int64) int64 {
	per := b.Per.Milliseconds()
	return max(0, b.Burst*per-k.owed(b, now)) / per
}

// take spends one token.
func (k *bucket) take(b Budget, now int64) {
	k.debt, k.at = max(0, k.owed(b, now)+b.Per.Milliseconds()), now
}

// repay gives back one of so many parts of a token, rounded up.
func (k *bucket) repay(parts int, b Budget, now int64) {
	part := (b.Per.Milliseconds() + int64(parts) - 1) / int64(parts)
	k.debt, k.at = max(0, k.owed(b, now)-part), now
}
