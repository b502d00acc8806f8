// Package lookup is the client's side of a lookup: it chooses which of a shard's replicas
// to ask for a region's registrations, and verifies and merges their replies. It has no
// network, disk or clock: times are passed in.
//
// It trusts no single replica. Each registration is verified by its signatures, and it
// takes a majority to show that there are no others, or to set a retry hint. The caller supplies
// the time. A majority of replicas can put a lease in doubt, but not prolong it.
package lookup

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// Margin is how long an entry must still have to run, so that it is also
	// unexpired by the time that the caller sees it.
	Margin = 250 * time.Millisecond

	// DefaultHint is the wait when no majority has asked for another.
	DefaultHint = time.Second
	// MinHint keeps a caller that obeys hints from spinning, whoever chose them.
	MinHint = 250 * time.Millisecond
	// MaxHint is the longest that a lookup can be put off, so that with jitter
	// it is still back within the 30 s of P1.
	MaxHint = 15 * time.Second
)

// A Tally is one lookup in progress.
type Tally struct {
	network  *record.Network
	shard    *keyspace.Shard
	order    []int
	replicas []replica
	results  *results
	begun    bool
}

type replica struct {
	sample *timebound.Sample // nil until it has replied
	counts bool              // it sent what it has, and all of that verified
	hint   time.Duration
	hold   time.Duration // what it said was left of that, with its hint
}

// New begins a lookup. Order is a random permutation of the shard's replicas,
// which spreads the load.
func New(n *record.Network, shard *keyspace.Shard, regionSecret keyspace.RegionSecret, order []int) *Tally {
	return &Tally{
		network: n, shard: shard, order: order,
		replicas: make([]replica, len(shard.Replicas())),
		results:  newResults(n, shard.Epoch().Number(), regionSecret.Region()),
	}
}

// Next returns which of the shard's replicas to ask next, and how many answers are worth
// waiting for: at first a majority and one more, and then all who have not replied.
func (t *Tally) Next() (replicas []int, want int) {
	want = t.shard.Majority()
	for _, i := range t.order {
		if t.replicas[i].counts {
			want--
		}
		hasRoom := t.begun || len(replicas) <= t.shard.Majority()
		if t.replicas[i].sample == nil && hasRoom {
			replicas = append(replicas, i)
		}
	}
	t.begun = true
	if want <= 0 { // They have found nothing, so wait for all the rest.
		want = len(replicas)
	}
	return replicas, min(want, len(replicas))
}

// Add takes a replica's reply, with the steady clock's readings when the request
// was sent and this came back. It reports whether that is the replica's first.
func (t *Tally) Add(replica int, reply message.Reply, sent, received time.Time) bool {
	r := &t.replicas[replica]
	if r.sample != nil {
		return false
	}
	r.sample = &timebound.Sample{Said: timebound.Exactly(reply.Time), Sent: sent, Received: received}
	if reply.Status == message.Retry {
		r.hint = max(reply.RetryAfter, time.Millisecond)
	}
	// A replica that is catching up does not count, but its records verify by themselves.
	var found message.Held
	if wire.UnmarshalPrefix(reply.Body, &found) == nil {
		r.counts = t.results.add(found.Records) && reply.Status == message.OK
		r.hold = time.Duration(found.Seconds) * time.Second
	}
	return true
}

// Lacking returns how many more replicas must be reached for a majority, even if all that said Retry come to count.
func (t *Tally) Lacking() int {
	lacking := t.shard.Majority()
	for _, r := range t.replicas {
		if r.counts || r.hint > 0 {
			lacking--
		}
	}
	return lacking
}

// A Result is what a lookup has established so far.
type Result struct {
	// Entries are verified, not withdrawn and certainly unexpired, the newest relay first.
	Entries []*record.Entry
	// Candidates are the Entries, and those that may or may not have expired. The
	// latter may be dialled, but P2 forbids returning them from a lookup.
	Candidates []*record.Entry
	// Majority says that Entries holds every registration that was saved.
	Majority bool
	// Unsure says that there might be a Majority if the caller knew the time better.
	Unsure bool
	// Stale says that the epoch is over or has not begun, or may be.
	Stale bool
	// Early is how long it is until the epoch has certainly begun, if it is about to. There is no Majority before then.
	Early time.Duration
	// Lapse is how long it is until every Candidate that is no Entry has certainly expired, if only they stand in the way of a Majority.
	Lapse time.Duration
	// Latest is the latest that the time may be, and so names the epoch to look in if this one is Stale.
	Latest time.Time
	// LeasesBy is the time by which the Entries were judged.
	LeasesBy time.Time
	// ReplicaTime is the time according to a majority, or zero. It is
	// unverified, so it only guides which epoch to look in.
	ReplicaTime time.Time
	// PutOff says that too few replicas have answered, though with those that said Retry they are a majority.
	PutOff bool
	// Hold is then how long those say it may be until enough of them are ready, or zero. It is unverified.
	Hold time.Duration
	// Ending is the longest hold that any of them says is in its second half, or zero. No liar can shorten it.
	Ending time.Duration
	// RetryAfter is how long to wait before another lookup, if one is needed.
	RetryAfter time.Duration

	settled bool
}

// Done reports whether more answers to this tally could add nothing.
func (r Result) Done() bool { return r.settled }

// Result sums up the answers when the steady clock reads now, and the network's
// time is within span.
func (t *Tally) Result(now time.Time, span timebound.Span) Result {
	params, epoch, majority := t.network.Params(), t.shard.Epoch().Number(), t.shard.Majority()
	heard := t.times()
	var hints, holds []time.Duration
	counted := 0
	for _, r := range t.replicas {
		if r.hint > 0 {
			hints, holds = append(hints, r.hint), append(holds, max(r.hold-now.Sub(r.sample.Received), 0))
		}
		if r.sample == nil {
			continue
		}
		// A replica whose clock is wrong may have dropped live records.
		onTime := !span.Known() || r.sample.At(now).Meets(span, params.Slack())
		if onTime && r.counts {
			counted++
		}
	}

	result := Result{RetryAfter: min(Hint(hints, majority), MaxHint)}
	// The span may be behind, after a pause that the machine did not notice. So a lease
	// must still be running by a majority of the replicas' clocks too.
	widened := span.Reaching(timebound.Latest(heard, majority, now))
	result.Entries, result.Candidates = t.results.live(widened)
	result.LeasesBy = widened.Latest
	// Every lease ends with its epoch, and the next epoch's replicas answer a slack early.
	if result.Latest = span.Latest; widened.Latest.Sub(span.Latest) <= params.Slack() {
		result.Latest = widened.Latest
	}
	current := span.Past(params.Start(epoch).Add(-params.Slack())) && result.Latest.Before(params.End(epoch).Add(-Margin))
	liveBySpan, _ := t.results.live(span)
	outrun := current && len(result.Entries) < len(liveBySpan)
	result.Stale = span.Known() && !current
	reported := t.reported(now)
	result.ReplicaTime = reported.Earliest

	// An entry that may or may not have expired is not returned, and so the
	// result cannot claim to be complete.
	judged := current && len(result.Entries) == len(result.Candidates)
	// Nor can any, while the epoch before may still be running, with its leases.
	if current && !span.Past(params.Start(epoch)) {
		judged, result.Early = false, params.Start(epoch).Sub(span.Earliest)
	}
	result.Majority = judged && counted >= majority
	result.PutOff = counted < majority && len(hints) > 0 && counted+len(hints) >= majority
	if slices.Sort(holds); result.PutOff { // The soonest count, so a replica that is not needed cannot prolong it.
		result.Hold = holds[max(majority-counted, 1)-1]
		for _, r := range t.replicas {
			if r.hint > 0 && r.hold > 0 && r.hold-now.Sub(r.sample.Received) <= message.StoreEvery/2 {
				result.Ending = max(result.Ending, r.hold)
			}
		}
	}
	contradicted := reported.Known() && !reported.Meets(span, params.Slack())
	vague := !span.Known() || span.Latest.Sub(span.Earliest) > params.Slack()
	result.Unsure = !result.Majority && (contradicted || outrun || (vague && !judged) || result.Early > params.Slack()/2)

	for _, e := range result.Candidates {
		if current && counted >= majority && !result.Unsure && !slices.Contains(result.Entries, e) {
			result.Lapse = max(result.Lapse, e.Expires().Sub(span.Earliest))
		}
	}

	elsewhere := reported.Known() && !params.Current(epoch, reported.Earliest)
	wrongEpoch := result.Stale || (elsewhere && !span.Known())
	found := counted >= majority && len(result.Candidates) > 0 && !outrun // those yet to answer may outvote a fast clock
	result.settled = wrongEpoch || found
	return result
}

// times returns what the replicas that have replied said of the time.
func (t *Tally) times() (heard []timebound.Sample) {
	for _, r := range t.replicas {
		if r.sample != nil {
			heard = append(heard, *r.sample)
		}
	}
	return heard
}

// reported returns the time on which a majority of the replicas agree, or the zero Span.
func (t *Tally) reported(now time.Time) timebound.Span {
	return timebound.Agree(t.times(), t.shard.Majority(), t.network.Params().Slack(), now)
}

// Bears reports whether a majority of the replicas agree on a time that is within the slack of span.
func (t *Tally) Bears(now time.Time, span timebound.Span) bool {
	reported := t.reported(now)
	return span.Known() && reported.Known() && reported.Meets(span, t.network.Params().Slack())
}

// Narrowed is for a caller whose span leaves the Result Unsure, and who can reach no council. If the replicas' time
// is at the end of that span, and so is the guess that a portal gave, it returns that end. This prolongs no lease.
// Otherwise it returns the zero Span.
func (t *Tally) Narrowed(now time.Time, span timebound.Span, guess time.Time) timebound.Span {
	if !t.Bears(now, timebound.Exactly(span.Latest)) || !t.Bears(now, timebound.Exactly(guess)) {
		return timebound.Span{}
	}
	return t.reported(now).Reaching(span.Latest)
}

// Corroborated is for one whose span cannot be Narrowed. It returns the replicas' time, if the machine's
// clocks and every gateway bear that out, ending no earlier than any of them says. Otherwise it
// returns the zero Span. So one honest gateway keeps it from being behind.
//
// Own is the caller's span or, if it has none, its wall clock. Gateways has all of the roster's, or none.
func (t *Tally) Corroborated(now time.Time, own timebound.Span, gateways []timebound.Sample) timebound.Span {
	if len(gateways) == 0 || !t.Bears(now, own) {
		return timebound.Span{}
	}
	span := t.reported(now).Reaching(own.Earliest)
	for _, g := range gateways {
		if !g.Said.Known() || !t.Bears(now, g.At(now)) {
			return timebound.Span{}
		}
		span = span.Reaching(g.At(now).Latest)
	}
	return span
}

// Disputed reports whether all the gateways that carried the replies say that span is over a slack behind, and that
// a lease which is live by it has ended. Either they lie, or the machine has lost time and the region is eclipsed.
func (t *Tally) Disputed(now time.Time, span timebound.Span, gateways []timebound.Sample) bool {
	entries, _ := t.results.live(span)
	for _, g := range gateways {
		said := g.At(now)
		ended := slices.ContainsFunc(entries, func(e *record.Entry) bool { return said.Past(e.Expires()) })
		if !g.Said.Known() || !ended || !said.Past(span.Latest.Add(t.network.Params().Slack())) {
			return false
		}
	}
	return len(gateways) > 0
}

// Hint returns the longest wait that at least quorum of the hints ask for, and at least MinHint.
func Hint(hints []time.Duration, quorum int) time.Duration {
	if len(hints) < quorum {
		return DefaultHint
	}
	return max(slices.Sorted(slices.Values(hints))[len(hints)-quorum], MinHint)
}
