package council

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// Members help portals to tag addresses, which they do not see. A stolen portal
// could tag guesses, and compare them with the tags that a member keeps. So each
// portal gets enough for its volunteers, and far too few to try every address.
const (
	tagBurst = 8192             // a whole portal's relays
	tagEvery = 30 * time.Second // enough for a third of them to be replaced each day
)

func (m *member) tag(_ context.Context, _ uint16, req *message.RawRequest) message.Reply {
	var q control.AskTag
	portal, err := m.fromPortal(req, &q)
	if err != nil {
		return m.failed(err)
	}
	var share *blssign.Share
	var part control.TagPart
	m.machine.view(func(s *state.State) { share, part.Sharing = s.TagKey().Share(m.Seed), s.TagKey().Sharing() })
	if share == nil {
		return message.Later(time.Second, "this member has no share of the key yet")
	}
	if !m.tagBudgets.spend(portal.Key, q.Blinded, time.Now()) {
		return message.Later(tagEvery, "this portal has had too many addresses tagged")
	}
	part.Value = share.SignBlinded(q.Blinded)
	return message.Answer(&part)
}

// tagBudgets limits the points that are evaluated for each portal that has been
// listed. The zero tagBudgets is ready to use.
type tagBudgets struct {
	mu       sync.Mutex
	byPortal map[record.Key]*rate.Limiter
	paid     recent[bls.Signature]
}

// spend reports whether a portal may have a point evaluated. A repeat reveals
// nothing and is free, or a hostile member could use up a portal's budget at the
// others by replaying its request.
func (b *tagBudgets) spend(portal record.Key, point bls.Signature, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.paid.since(point, time.Time{}) {
		return true
	}
	if b.byPortal == nil {
		b.byPortal = map[record.Key]*rate.Limiter{}
	}
	if b.byPortal[portal] == nil {
		b.byPortal[portal] = rate.NewLimiter(rate.Every(tagEvery), tagBurst)
	}
	if !b.byPortal[portal].AllowN(now, 1) {
		return false
	}
	b.paid.note(point, now)
	return true
}
