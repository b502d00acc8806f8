// Package lookup decides whom to ask for a region's registrations, and what to
// believe of their answers. It has no network, disk or clock: times are passed in.
//
// It trusts no replica alone. Registrations carry their own proof; that there
// are no others, what time it is, and how long to wait all take a majority.
package lookup

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

const (
	// fullCopies is how many replicas of a round send records rather than
	// digests. A first round has one replica to spare, so one of two must answer.
	fullCopies = 2

	// margin is how long an entry must still have to run, so that it is also
	// unexpired by the time that the caller sees it.
	margin = 250 * time.Millisecond

	// DefaultHint is the wait when no majority has asked for another.
	DefaultHint = time.Second
	// MaxHint is the longest that a lookup can be put off, so that with jitter
	// it is still back within the 30 s of P1.
	MaxHint = 15 * time.Second
)

// A Tally is one lookup in progress.
type Tally struct {
	network *record.Network
	row     *keyspace.Row
	pass    keyspace.Pass
	order   []int

	replicas []replica
	pile     *pile
	rounds   int
}

type replica struct {
	witness  *Witness      // set once it has replied at all
	holds    []record.Hash // what it said that it has
	answered bool          // it said what it has
	done     bool          // asking it again cannot help
	hint     time.Duration
}

// New begins a lookup. Order is a random permutation of the row's replicas,
// which spreads the load.
func New(n *record.Network, row *keyspace.Row, pass keyspace.Pass, order []int) *Tally {
	return &Tally{
		network: n, row: row, pass: pass, order: order,
		replicas: make([]replica, len(row.Replicas())),
		pile:     newPile(n, row.Epoch().Number(), pass.Region()),
	}
}

// Recall spares the tally checking the signatures of entries again, should a
// replica send them. It does not make them part of the result.
func (t *Tally) Recall(entries []*record.Entry) { t.pile.known = entries }

// An Ask is a request to send to one of the row's replicas.
type Ask struct {
	Replica int
	Request message.Lookup
}

// Next returns the next round of requests, and how many answers are worth
// waiting for. It returns none once there is nobody left to ask.
func (t *Tally) Next() (asks []Ask, want int) {
	t.rounds++
	first := t.rounds == 1
	for _, i := range t.order {
		r := &t.replicas[i]
		if r.done || t.counts(r) || first && len(asks) > t.row.Majority() {
			continue
		}
		// One that named a record nobody has sent must now show it, and
		// after two rounds there is no time left for naming first.
		full := r.answered || t.rounds > 2 || len(t.pile.genuine) == 0 && len(asks) < fullCopies
		asks = append(asks, Ask{i, message.Lookup{Epoch: t.row.Epoch().Number(), Pass: t.pass, Full: full}})
	}
	want = t.row.Majority()
	for i := range t.replicas {
		if t.counts(&t.replicas[i]) {
			want--
		}
	}
	if want <= 0 { // a majority has nothing to show, so hear the rest
		want = len(asks)
	}
	return asks, min(want, len(asks))
}

// counts reports whether r answered, and every record that it named has been verified.
func (t *Tally) counts(r *replica) bool {
	return r.answered && !slices.ContainsFunc(r.holds, func(h record.Hash) bool { return !t.pile.genuine[h] })
}

// Add takes the reply to an ask, with the local times at which that was sent
// and this came back.
func (t *Tally) Add(ask Ask, reply message.Reply, sent, received time.Time) {
	r := &t.replicas[ask.Replica]
	if r.done {
		return
	}
	r.witness = &Witness{reply.Time, sent, received}
	var found message.Found
	if reply.Decode(&found) != nil {
		r.done = true
		if reply.Status == message.Retry {
			r.hint = max(reply.RetryAfter, time.Millisecond)
		}
		return
	}
	r.answered, r.done, r.holds = true, ask.Request.Full, found.Digests
	for _, raw := range found.Records {
		r.holds = append(r.holds, t.pile.add(raw))
	}
}

// Busy notes a carrier's word that a replica shed an ask. It bears only on the hint.
func (t *Tally) Busy(ask Ask, hint time.Duration) { t.replicas[ask.Replica].hint = hint }

// A Result is what a lookup has established so far.
type Result struct {
	// Entries are verified, unexpired and not withdrawn, the newest relay first.
	Entries []*record.Entry
	// Majority says that Entries holds every registration that was saved.
	Majority bool
	// Time is the network's, if a majority agreed on it, and otherwise zero.
	// Latest is the most that it can be.
	Time, Latest time.Time
	// Stale says that a majority's time is in another epoch than the one asked for.
	Stale bool
	// RetryAfter is how long to wait if this result will not do.
	RetryAfter time.Duration
}

// Done reports whether more answers to this tally could add nothing.
func (r Result) Done() bool { return r.Stale || r.Majority && len(r.Entries) > 0 }

// Result sums up the answers at the local time now. Believed is the caller's
// own idea of the network's time, which is used only if no majority agrees on one.
func (t *Tally) Result(now, believed time.Time) Result {
	var heard, counted []Witness
	var hints []time.Duration
	for i := range t.replicas {
		r := &t.replicas[i]
		if r.witness != nil {
			heard = append(heard, *r.witness)
		}
		if t.counts(r) {
			counted = append(counted, *r.witness)
		}
		if r.hint > 0 {
			hints = append(hints, r.hint)
		}
	}

	params, epoch, majority := t.network.Params(), t.row.Epoch().Number(), t.row.Majority()
	result := Result{RetryAfter: min(Hint(hints, majority), MaxHint)}
	// A replica whose clock is wrong may have dropped live records, so it does not count.
	agreed, ok := Agree(counted, majority, params.Slack(), now)
	if result.Majority = ok; !ok {
		agreed, ok = Agree(heard, majority, params.Slack(), now)
	}
	if ok {
		result.Time, result.Latest, believed = agreed.Median, agreed.Latest, agreed.Latest.Add(margin)
		result.Stale = !believed.Before(params.End(epoch)) || !params.Current(epoch, believed)
	} else if some, ok := Agree(heard, 1, params.Slack(), now); ok && some.Latest.After(believed) {
		believed = some.Latest
	}
	if result.Stale {
		result.Majority = false
		return result
	}
	result.Entries = t.pile.live(believed)
	// Slow answers leave the time in doubt. An entry that may or may not have
	// expired is not returned, and so the result cannot claim to be whole.
	result.Majority = result.Majority && len(t.pile.live(result.Time)) == len(result.Entries)
	return result
}

// Hint returns the longest wait that at least quorum of the hints ask for.
func Hint(hints []time.Duration, quorum int) time.Duration {
	if len(hints) < quorum {
		return DefaultHint
	}
	return slices.Sorted(slices.Values(hints))[len(hints)-quorum]
}
