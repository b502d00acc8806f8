package discover

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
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

// A search is a lookup in one epoch.
type search struct {
	Looked
	epoch uint32
	tally *lookup.Tally // nil without a Row
	err   error         // why the replicas could not be asked
}

// Lookup finds the registrations of the home that has the secret. Unless a
// majority answered and there are some, it also returns an error.
// Early, if not nil, is given the candidates as they verify.
func (r *Runner) Lookup(ctx context.Context, secret record.Seed, early func([]*record.Entry)) (Looked, error) {
	// The council is asked the time at most once, and only if it is needed.
	var asking sync.WaitGroup
	defer asking.Wait()
	timeCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	told := sync.OnceValue(func() bool { return r.AskTime(timeCtx) })
	if !r.clock.IsSet() {
		asking.Go(func() { told() })
	}

	s := r.search(ctx, r.Epoch(), secret, early)
	for range epochGuesses - 1 {
		if s.Majority || ctx.Err() != nil {
			break
		}
		next, again := r.whereNext(s, told)
		if !again {
			break
		}
		s = r.search(ctx, next, secret, early)
	}
	s.Unsure = s.Unsure && !told()

	switch {
	case s.Majority && len(s.Entries) > 0:
		return s.Looked, nil
	case ctx.Err() != nil:
		return s.Looked, ctx.Err()
	case s.Majority:
		return s.Looked, &RetryError{s.RetryAfter, NoRelay}
	case s.err != nil:
		return s.Looked, s.err
	case s.Unsure:
		return s.Looked, &RetryError{s.RetryAfter, NoTime}
	}
	// A record that did not verify may be signed by a council not yet heard of.
	r.Refresh(ctx)
	return s.Looked, &RetryError{s.RetryAfter, NoQuorum}
}

// whereNext says in which epoch to search after s has failed, if it is worth doing.
// Calling told asks the council the time, once, and reports whether it answered.
// It may change s, since knowing the time can turn its answers into a majority.
func (r *Runner) whereNext(s *search, told func() bool) (epoch uint32, again bool) {
	rumoured := r.rumouredEpoch(s)
	if !r.clock.IsSet() && rumoured != s.epoch {
		return rumoured, true // there may be a relay to dial before the council has answered
	}
	// An epoch that has no directory may be one that has yet to come.
	s.Unsure = s.Unsure || s.Row == nil && rumoured != s.epoch
	if !s.Unsure {
		return r.epochToAsk(), r.epochToAsk() != s.epoch
	}
	epoch = rumoured
	if told() {
		epoch = r.epochToAsk()
	}
	// Knowing the time may show that the search counted a replica that it should not have.
	wasDone := s.Done()
	r.judge(s)
	stoppedEarly := wasDone && !s.Done()
	return epoch, !s.Majority && (epoch != s.epoch || stoppedEarly)
}

// epochToAsk returns the present epoch, or the next if that may be about to begin.
func (r *Runner) epochToAsk() uint32 {
	return r.network.Params().EpochAt(r.clock.Span().Latest.Add(lookup.Margin))
}

// rumouredEpoch returns the present epoch by the replicas' word, or else a gateway's.
func (r *Runner) rumouredEpoch(s *search) uint32 {
	said := s.Rumour
	if said.IsZero() {
		said, _ = r.gateways.rumours()
	}
	if said.IsZero() {
		return s.epoch
	}
	return r.network.Params().EpochAt(said)
}

func (r *Runner) search(ctx context.Context, epoch uint32, secret record.Seed, early func([]*record.Entry)) *search {
	s := &search{epoch: epoch}
	if s.Row, s.err = r.Row(ctx, epoch, secret); s.err != nil {
		s.Row, s.Unsure = nil, !r.clock.IsSet()
		return s
	}
	replicas := s.Row.Replicas()
	s.tally = lookup.New(r.network, s.Row, s.Row.Epoch().Pass(secret), rand.Perm(len(replicas)))
	s.tally.Recall(r.lastFound())
	for i, deadline := range lookupDeadlines {
		asks, want := s.tally.Next()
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
			b.add(r.network.ID(), replicas[ask.Replica], &ask.Request)
		}
		err := r.send(ctx, b, timing{usual: min(deadline, lookupDeadlines[1]) / 2, most: deadline}, func(a answer) {
			if a.genuine {
				s.tally.Add(asks[a.parcel], a.reply, a.sent, a.received)
			} else {
				s.tally.Busy(asks[a.parcel], a.reply.RetryAfter)
			}
		}, func() bool { return true })
		s.Bytes += b.size
		r.judge(s)
		if early != nil && len(s.Candidates) > 0 {
			early(s.Candidates)
		}
		// Gateways that shed or are out of reach will do no better with another round.
		if !b.carried {
			s.err = err
		}
		if s.Done() || s.err != nil || ctx.Err() != nil {
			break
		}
	}
	r.setFound(s.Candidates)
	return s
}

// judge sums a search up by what is now known of the time.
func (r *Runner) judge(s *search) {
	if s.tally != nil {
		s.Result = s.tally.Result(host.Steady(), r.clock.Span())
	}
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
	return epoch, lookup.Merge(r.network, epoch.Number(), epoch.Pass(secret).Region(), records, r.clock.Span())
}
