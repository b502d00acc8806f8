package releases

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/server/frontdoor"
)

const (
	// requestCost is the bytes that cost as much as a request does, at a CDN.
	requestCost = 12e3
	// maxRate is in bytes a second. It is a fifth of what a wave takes of a gateway's line.
	maxRate = 4e6
	// So few requests wait for their turn, and so briefly, that they take few of a CDN's connections.
	maxWaiting, maxWait = 4, 2 * time.Second
	// standAside is for how long nothing is served, once the server has had to turn anyone away.
	standAside = 10 * time.Second
	// Budgets count in units of so many bytes, so that a request is one turn of a quota.Rate.
	unit = 16
)

// A budget bounds what strangers can make a server spend on releases. When it is short, their networks take turns.
type budget struct {
	bill, line *quota.Rate // the first is nil if nothing may be spent
	waiting    *quota.Pool
	shed       atomic.Pointer[time.Time]
}

// newBudget saves up an eighth of the day's, and spreads the rest evenly. So a flood does not end updates for the day.
func newBudget(daily int64) *budget {
	b := &budget{line: quota.NewRate(maxRate / unit), waiting: quota.NewPool(maxWaiting)}
	if daily > 0 {
		b.bill = quota.NewRateWithBurst(max(1, (daily-daily/8)/(24*60*60)/unit), daily/8/unit)
	}
	b.shed.Store(new(time.Time))
	return b
}

// take waits for an owner's turn to be sent some bytes, and reports whether it came.
func (b *budget) take(ctx context.Context, owner quota.Owner, bytes int) bool {
	if b.bill == nil || time.Since(*b.shed.Load()) < standAside {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	place := b.waiting.Take(owner, cancel)
	if place == nil {
		return false
	}
	defer place.Close()
	return b.line.Wait(ctx, owner, bytes/unit+1) == nil && b.bill.Wait(ctx, owner, (bytes+requestCost)/unit+1) == nil
}

// AtDoor returns a gateway's or a lifeline's door, which now also answers each [release.Ask].
func (s *Store) AtDoor(door frontdoor.Config) frontdoor.Config {
	if s.budget.bill == nil {
		s.declare(nil)
	}
	parse, onShed, self := door.Parse, door.OnShed, door.Seed.Signer().Key()
	sent := door.Metrics.Counter(door.Role+"_release_bytes_total", "Bytes of releases that it has sent.")
	refused := door.Metrics.Counter(door.Role+"_release_refusals_total", "Requests for a release that found its budget short, or the server busy.")
	door.OnShed = func() {
		s.budget.shed.Store(new(time.Now()))
		onShed()
	}
	door.Parse = func(body []byte) (frontdoor.Job, error) {
		a, ok := release.Parse(body)
		if !ok {
			return parse(body)
		}
		admits := func(ctx context.Context, size int) bool {
			server, listed := signerOf(s.network.Load(), self, a, body)
			return listed && s.servers.take(ctx, quota.Owner{string(server[:])}, size) || s.budget.take(ctx, frontdoor.OwnerOf(ctx), size)
		}
		return func(ctx context.Context) []byte {
			size := 0
			held, err := s.release()
			if held != nil {
				size = s.shelf.Size(a)
			}
			if err == errUnread || size > 0 && !admits(ctx, size) {
				refused.Inc()
				return []byte{release.Busy}
			}
			a.Length = uint32(size)
			piece := s.shelf.Piece(a)
			if len(piece) < size { // A failed read must not pass for the file's end.
				return []byte{release.Busy}
			}
			sent.Add(int64(size))
			return append([]byte{release.Served}, piece...)
		}, nil
	}
	return door
}
