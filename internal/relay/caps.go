package relay

import (
	"errors"
	"math"

	"example.com/hopscotch/internal/limit/quota"
)

// Caps limit what a volunteer gives. Zero means no limit. Bytes are those that the relay sends
// to clients, and for them to its portal, with their padding. About as many come in.
type Caps struct {
	Rate         int64 // bytes a second
	MonthlyBytes int64 // in a calendar month, UTC
	Clients      int   // at once
}

// DefaultCaps are for a volunteer who sets none. They suit a home line or the cheapest rented
// server, and bear 465 users.
var DefaultCaps = Caps{Rate: 5e6, MonthlyBytes: 500e9}

const (
	// What one user needs on average. The council is told how many users the caps allow.
	userRate  = 8 << 10
	userDaily = 256 << 20 // a little over half an hour at 1 Mbit/s
	// A relay takes on only as many as it can carry for lastingDays. In Varnia that is most of a relay's life.
	lastingDays = 4
)

func (c Caps) validate() error {
	switch {
	case c.Rate < 0 || c.MonthlyBytes < 0 || c.Clients < 0:
		return errors.New("a cap cannot be negative: 0 means no limit")
	case c.Rate > 0 && c.Rate < 2*quota.MaxPiece:
		return errors.New("the cap on rate is too low to be of use: allow at least 32 KiB a second")
	}
	return nil
}

// users returns the most users that the caps can bear, or 0 for no limit.
func (c Caps) users() uint32 {
	if c == (Caps{}) {
		return 0
	}
	users := int64(math.MaxUint32)
	for _, limit := range [][2]int64{{int64(c.Clients), 1}, {c.Rate, userRate}, {c.MonthlyBytes, userDaily * lastingDays}} {
		if limit[0] > 0 {
			users = min(users, max(limit[0]/limit[1], 1))
		}
	}
	return uint32(users)
}
