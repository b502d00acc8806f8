package directory

import (
	"context"
	"net/netip"
	"strconv"
	"time"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	maxWaiting = 256 // requests, for one Budget
	maxWait    = 4 * time.Second
)

// A Budget bounds the sending of whole directories. When it is short, callers take turns by
// network, address and connection, so a flood uses up only its own share. It is safe for concurrent use.
type Budget struct {
	rate    *quota.Rate
	waiting *quota.Pool
}

// NewBudget returns a Budget of so many units a second. It saves up quota.MaxPiece of them.
func NewBudget(perSecond int64) *Budget {
	return &Budget{quota.NewRate(perSecond), quota.NewPool(maxWaiting)}
}

// Take waits for a caller's turn to spend some units, and reports whether it came.
func (b *Budget) Take(ctx context.Context, from netip.AddrPort, units int) bool {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	caller := append(quota.ByAddress(from.Addr()), strconv.Itoa(int(from.Port())))
	place := b.waiting.Take(caller, cancel)
	if place == nil {
		return false
	}
	defer place.Close()
	return b.rate.Wait(ctx, caller, units) == nil
}
