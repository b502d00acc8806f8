package relay

import (
	"context"
	"hash/maphash"
	"net/netip"
	"sync/atomic"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	// An address has one part in rationParts of the month at full speed, and at least leastRation.
	rationParts, leastRation = 10, 2 << 30
	// overRate is the bytes a second that it has from then on: enough for messages, calls and pages.
	overRate = 32 << 10
	// Addresses are counted in so few slots that a slot stands for a million of them, and names nobody.
	rationSlots = 4096
)

// rations keep one heavy user from spending the month of a whole home. They are never saved.
// A nil one limits nobody. It is safe for concurrent use.
type rations struct {
	each int64
	seed maphash.Seed
	used [rationSlots]atomic.Int64
	over [rationSlots]atomic.Pointer[quota.Rate]
}

func newRations(monthly int64) *rations {
	if monthly == 0 {
		return nil
	}
	return &rations{each: max(monthly/rationParts, leastRation), seed: maphash.MakeSeed()}
}

// wait counts a turn, and slows it if its address has had its ration. Handshakes and
// leastShare are spared, or the client would take its relay for blocked, and pay.
func (r *rations) wait(ctx context.Context, t turn) error {
	if r == nil || t.handshake {
		return nil
	}
	address := t.client[quota.Levels-1]
	slot := maphash.String(r.seed, address) % rationSlots
	if r.used[slot].Add(int64(t.bytes)) <= r.each || mayBeProxy(address) {
		return nil
	}
	r.over[slot].CompareAndSwap(nil, quota.NewRate(overRate))
	r.over[slot].Load().WaitUntil(ctx, t.client, t.bytes, t.due)
	return ctx.Err()
}

// mayBeProxy reports whether an address is on the volunteer's own network, and so may stand for all users.
func mayBeProxy(address string) bool {
	prefix, _ := netip.ParsePrefix(address)
	return !prefix.Addr().IsGlobalUnicast() || prefix.Addr().IsPrivate()
}

// renew begins a month.
func (r *rations) renew() {
	for slot := 0; r != nil && slot < rationSlots; slot++ {
		r.used[slot].Store(0)
	}
}
