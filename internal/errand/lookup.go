package errand

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/lookup"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// lookupDeadlines are how long the gateway waits for replicas in each round.
// The first is short because the replicas not yet asked are a better bet than
// a slow one; the last is long enough for a row that is only far away.
var lookupDeadlines = []time.Duration{400 * time.Millisecond, time.Second, 2 * time.Second}

// lastLinger keeps a liar's quick answer from ending the last round.
const lastLinger = 250 * time.Millisecond

// epochGuesses bounds how often one lookup changes its mind about the epoch.
const epochGuesses = 4

// Looked is the outcome of a lookup. Its entries have verified even if it failed.
type Looked struct {
	lookup.Result
	Row   *keyspace.Row // nil if it got no further than asking for that
	Bytes int           // posted to and received from gateways, for the replicas
}

// Lookup finds the registrations of the home that has the secret. Unless a
// majority answered and there are some, it also returns an error.
// Early, if not nil, is given the entries as they verify.
func (r *Runner) Lookup(ctx context.Context, secret record.Seed, early func([]*record.Entry)) (looked Looked, err error) {
	params, epoch := r.network.Params(), r.Epoch()
	for range epochGuesses {
		if looked, err = r.LookupIn(ctx, epoch, secret, early); err == nil || ctx.Err() != nil {
			break
		}
		said, _ := r.gateways.rumours()
		switch asked := epoch; {
		case looked.Stale:
			if epoch = params.EpochAt(looked.Time); epoch == asked {
				epoch++ // it is about to end
			}
		case looked.Time.IsZero() && !said.IsZero() && params.EpochAt(said) != asked:
			epoch = params.EpochAt(said)
		default:
			return looked, err
		}
	}
	return looked, err
}

// LookupIn is Lookup for one given epoch.
func (r *Runner) LookupIn(ctx context.Context, epoch uint32, secret record.Seed, early func([]*record.Entry)) (Looked, error) {
	row, err := r.Row(ctx, epoch, secret)
	if err != nil {
		return Looked{}, err
	}
	looked := Looked{Row: row}
	tally := lookup.New(r.network, row, row.Epoch().Pass(secret), rand.Perm(len(row.Replicas())))
	tally.Recall(r.lastFound())
	defer func() { r.setFound(looked.Entries) }()
	carried := false
	for i, deadline := range lookupDeadlines {
		asks, want := tally.Next()
		if len(asks) == 0 {
			break
		}
		if i > 0 {
			r.gateways.swap()
		}
		b := &round{batch: message.Batch{Epoch: epoch, Want: uint8(want), Deadline: deadline}}
		if i == len(lookupDeadlines)-1 {
			b.batch.Linger = lastLinger
		}
		for _, ask := range asks {
			b.add(r.network.ID(), row.Replicas()[ask.Replica], &ask.Request)
		}
		err = r.send(ctx, b, min(deadline, lookupDeadlines[1])/2, func(a answer) {
			if a.genuine {
				tally.Add(asks[a.parcel], a.reply, a.sent, a.received)
			} else {
				tally.Busy(asks[a.parcel], a.reply.RetryAfter)
			}
		})
		looked.Result, looked.Bytes = tally.Result(time.Now(), r.guess()), looked.Bytes+b.size
		if !looked.Time.IsZero() {
			r.setTime(lookup.Agreement{Median: looked.Time, Latest: looked.Latest})
		}
		if early != nil && len(looked.Entries) > 0 {
			early(looked.Entries)
		}
		// Gateways that shed or are out of reach will do no better with another round.
		if carried = b.carried; looked.Done() || !carried || ctx.Err() != nil {
			break
		}
	}

	switch {
	case looked.Majority && len(looked.Entries) > 0:
		return looked, nil
	case ctx.Err() != nil:
		return looked, ctx.Err()
	case looked.Majority:
		return looked, &RetryError{looked.RetryAfter, NoRelay}
	case !carried:
		return looked, err
	}
	// A record that did not verify may be signed by a council not yet heard of.
	r.Refresh(ctx)
	return looked, &RetryError{looked.RetryAfter, NoQuorum}
}

func (r *Runner) lastFound() []*record.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.found
}

func (r *Runner) setFound(entries []*record.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.found = slices.Clone(entries)
}

func (r *Runner) setTime(agreed lookup.Agreement) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clock.Set(agreed.Median)
	r.doubt = agreed.Latest.Sub(agreed.Median)
}

// Latest returns the time by which to judge leases. The clock itself will not
// do: a gateway that sits on the answers which set it can put it back.
func (r *Runner) Latest() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.clock.Now().Add(r.doubt)
}

// guess stands in for Latest when no majority has just spoken. Taking the later
// of two times can hide a live entry, but not pass a dead one.
func (r *Runner) guess() time.Time {
	now := r.Latest()
	if said, _ := r.gateways.rumours(); said.After(now) {
		return said
	}
	return now
}

// Entries verifies registrations that came with the council's answers, and
// returns those that are live and for the home that has the secret.
func (r *Runner) Entries(ctx context.Context, secret record.Seed, records [][]byte) (*keyspace.Epoch, []*record.Entry) {
	if len(records) == 0 {
		return nil, nil
	}
	epoch, err := r.Header(ctx, r.Epoch())
	if err != nil {
		return nil, nil
	}
	return epoch, lookup.Merge(r.network, epoch.Number(), epoch.Pass(secret).Region(), records, r.Latest())
}
