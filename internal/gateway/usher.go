package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/rpc"
)

const (
	usherTick = 250 * time.Millisecond
	// usherSettle is how long a cut takes to show, since follow-ups are still to come.
	usherSettle = time.Second
	// A member that is further behind than maxCouncilLag, or that takes longer
	// than lagTimeout to say, is strained.
	maxCouncilLag = 100 * time.Millisecond
	lagTimeout    = time.Second
	// councilFloor is the batches a second that always go through.
	councilFloor = 8
	// followUps is how many more batches an admitted one earns its connection:
	// a redemption after a check, and one retry.
	followUps = 2
	usherHint = 2 * time.Second // up to three times this
)

// An usher keeps the gateway from sending the council more than it can decide.
//
// Members cannot do this for themselves. Opening a parcel is half their work,
// and if each refused parcels unopened, few clients would reach a threshold. A
// gateway can refuse whole batches, and finish with those who are half way.
type usher struct {
	network         *record.Network
	client          *rpc.Client
	limiter         *rate.Limiter
	asked, admitted atomic.Int64
}

// A standing is the follow-ups that a connection has left.
type standing struct{ atomic.Int32 }

type standingKey struct{}

func newUsher(network *record.Network, client *rpc.Client) *usher {
	return &usher{network: network, client: client, limiter: rate.NewLimiter(rate.Inf, councilFloor)}
}

// admit reports whether a batch may go on, and otherwise for how long not.
func (u *usher) admit(ctx context.Context, b *message.Batch) (time.Duration, bool) {
	forCouncil := slices.ContainsFunc(b.Parcels, func(p message.Addressed) bool {
		_, member := u.network.Roster().MemberByKey(p.To)
		return member
	})
	if !forCouncil || u.let(ctx.Value(standingKey{}).(*standing)) {
		return 0, true
	}
	return usherHint + rand.N(2*usherHint), false
}

func (u *usher) let(left *standing) bool {
	if n := left.Load(); n > 0 && left.CompareAndSwap(n, n-1) {
		return true
	}
	if u.asked.Add(1); !u.limiter.Allow() {
		return false
	}
	u.admitted.Add(1)
	left.Store(followUps)
	return true
}

func (u *usher) run(ctx context.Context) {
	for last, cut := time.Now(), (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(usherTick):
		}
		elapsed := time.Since(last).Seconds()
		last = time.Now()
		demand, flow := float64(u.asked.Swap(0))/elapsed, float64(u.admitted.Swap(0))/elapsed
		strained := demand > councilFloor && u.strained(ctx)
		if strained && time.Since(cut) < usherSettle {
			continue
		}
		if u.adjust(strained, demand, flow); strained {
			cut = time.Now()
		}
	}
}

// adjust sets the rate, given the batches a second that came and that went on.
func (u *usher) adjust(strained bool, demand, flow float64) {
	limit := float64(u.limiter.Limit())
	switch {
	case strained:
		limit = max(0.7*min(limit, flow), councilFloor)
	case limit > 4*max(demand, councilFloor):
		u.limiter.SetLimit(rate.Inf)
		return
	default:
		limit *= 1.05
	}
	u.limiter.SetLimit(rate.Limit(limit))
	u.limiter.SetBurst(int(limit*usherTick.Seconds()) + 1)
}

// strained reports whether fewer than a threshold of members are keeping up. So
// a minority that lies can neither close the door nor hold it open.
func (u *usher) strained(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	members, threshold := u.client.Council(), int(u.network.Roster().Threshold)
	calm, behind := 0, 0
	for a := range u.client.AskAll(ctx, members, &message.AskLag{}) {
		var lag message.Lag
		if a.Err == nil && a.Reply.Decode(&lag) == nil && lag.Behind <= maxCouncilLag {
			calm++
		} else {
			behind++
		}
		if calm == threshold || behind > len(members)-threshold {
			break
		}
	}
	return calm < threshold
}
