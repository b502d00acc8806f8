package scribe

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/history"
)

// A Client logs for one client. Lookup and HomeRequest are for clienttest.Audit.
type Client struct {
	Log    *history.Writer
	Who    history.Member
	Stalls *Stalls
}

// Lookup logs a lookup that has just ended.
func (c Client) Lookup(l clienttest.Lookup) { c.Log.Log(c.event(l)) }

// Greedy logs relays that a Sybil opened without the client's checks.
func (c Client) Greedy(l clienttest.Lookup) {
	e := c.event(l)
	e.Greedy = true
	c.Log.Log(e)
}

func (c Client) event(l clienttest.Lookup) history.Lookup {
	now := time.Now()
	e := history.Lookup{
		Client: c.Who, Start: now.Add(-l.Took), End: now,
		Identity: keyOf(l.Identity), Home: l.Identity.Home.ID, Secret: c.Log.Intern(l.Identity.Home.Secret[:]),
		Council: l.Council, Complete: l.Majority, Bytes: l.Bytes, Judged: l.Judged, Stalled: c.stalled(l, now),
		Abandoned: errors.Is(l.Err, context.Canceled) || errors.Is(l.Err, context.DeadlineExceeded),
	}
	if len(l.Relays) > 0 && !l.Latest.IsZero() {
		e.Rechecked, e.Behind = l.Rechecked, max(0, now.Round(0).Sub(l.Latest).Truncate(time.Millisecond))
	}
	if l.Epoch != nil {
		e.Epoch, e.Header = uint64(l.Epoch.Number()), c.Log.Intern(wire.Marshal(new(l.Epoch.Header())))
	}
	if l.Shard != nil {
		e.Shard = c.Log.Intern(wire.Marshal(new(l.Shard.Proof())))
	}
	for _, r := range l.Relays {
		e.Found = append(e.Found, history.Found{Record: c.Log.Intern(r.Bytes()), Addr: r.Contact().Addr})
	}
	if l.Err != nil {
		e.Err = l.Err.Error()
	}
	if retry, ok := errors.AsType[*clienttest.RetryError](l.Err); ok {
		e.Retry = retry.After
	}
	return e
}

func (c Client) stalled(l clienttest.Lookup, now time.Time) time.Duration {
	if l.Judged.IsZero() {
		return 0
	}
	return c.Stalls.Between(l.Judged, now)
}

// HomeRequest logs a redemption or a check-in that has just ended. One that failed
// is logged too if it was a move, since the council may have acted on it.
func (c Client) HomeRequest(homeRequest clienttest.HomeOutcome) {
	now := time.Now()
	e := history.Redeemed{Client: c.Who, Start: now.Add(-homeRequest.Took), End: now, Identity: history.KeyOf(homeRequest.Key[:])}
	if homeRequest.Voucher != nil {
		e.Voucher = c.Log.Intern(wire.Marshal(homeRequest.Voucher))
	}
	if homeRequest.From != nil {
		e.From, e.Evidence = keyOf(homeRequest.From), homeRequest.Evidence
	}
	switch {
	case homeRequest.Err == nil:
		e.Home, e.Secret = homeRequest.Identity.Home.ID, c.Log.Intern(homeRequest.Identity.Home.Secret[:])
	case homeRequest.From != nil, errors.Is(homeRequest.Err, clienttest.ErrUnknown), errors.Is(homeRequest.Err, clienttest.ErrRefused):
		e.Unknown, e.Unheard = true, !clienttest.Declined(homeRequest.Err)
	default:
		return
	}
	c.Log.Log(e)
}

func keyOf(id *clienttest.Identity) history.Key { return history.KeyOf(new(id.Seed.Signer().Key())[:]) }
