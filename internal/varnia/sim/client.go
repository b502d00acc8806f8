package sim

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	rounds       = 3
	roundTimeout = 2 * time.Second
	lastLinger   = 250 * time.Millisecond
)

// A search is one lookup by a client.
type search struct {
	*lookup.Tally
	home    int
	epoch   uint32
	started time.Duration
	retry   bool // it follows a hint, and may not get another
	// answering is how many honest replicas had caught up for the region when it began.
	answering int
	// ready and sure are how many must have, by the fault log, and how many of those must be able to say "none".
	ready, sure int

	span func() timebound.Span // what the client knows of the time
	end  func(lookup.Result)
}

func (w *world) planLookups() {
	for at := time.Duration(0); at < duration; at += w.upTo(4 * time.Second) {
		w.after(at, func() { w.lookUp(w.rand.IntN(homes)) })
	}
}

func (w *world) lookUp(home int) { w.start(&search{home: home}) }

// start begins a lookup by a client that knows the time.
func (w *world) start(s *search) {
	s.epoch = w.params.EpochAt(w.time())
	s.ready, s.sure = w.caughtUp(s.epoch)
	s.span = func() timebound.Span { return timebound.Exactly(w.time()) }
	s.end = func(result lookup.Result) { w.judge(s, result) }
	w.begin(s)
}

func (w *world) begin(s *search) {
	s.started = w.now
	q := &message.Lookup{Epoch: s.epoch, RegionSecret: w.RegionSecret(s.epoch, s.home)}
	for _, n := range w.nodes {
		if n.liar == nil && n.replica != nil && n.replica.Lookup(q, n.now()).Status != message.Retry {
			s.answering++
		}
	}
	s.Tally = lookup.New(w.Network, w.shards[s.epoch], w.RegionSecret(s.epoch, s.home), w.rand.Perm(record.Replicas))
	w.round(s, rounds)
}

// round asks the next replicas, and goes on as soon as enough have answered.
func (w *world) round(s *search, left int) {
	result := s.Result(w.time(), s.span())
	asks, want := s.Next()
	if result.Done() || left == 0 || len(asks) == 0 {
		s.end(result)
		return
	}
	sent, open := w.time(), len(asks)
	end := func() {
		if open >= 0 {
			open = -1
			w.round(s, left-1)
		}
	}
	for _, ask := range asks {
		w.call(gateway, w.shards[s.epoch].Replicas()[ask], &message.Lookup{Epoch: s.epoch, RegionSecret: w.RegionSecret(s.epoch, s.home)}, roundTimeout, func(reply message.Reply, err error) {
			if open < 0 {
				return
			}
			if open--; err == nil {
				s.Add(ask, reply, sent, w.time())
				want--
			}
			if want == 0 && left > 1 || open == 0 {
				end()
			} else if want == 0 {
				w.after(lastLinger, end)
			}
		})
	}
}

// judge is stricter than P1, which allows 30 s: any majority must show all that
// was saved before the lookup began.
func (w *world) judge(s *search, result lookup.Result) {
	w.Lookups++
	var found uint64
	for _, e := range result.Entries {
		sent := slices.ContainsFunc(w.writes, func(wr *write) bool {
			return wr.home == s.home && wr.Grant().Epoch == s.epoch && wr.Digest() == e.Digest()
		})
		if !sent || e.Withdrawn() || !e.Expires().After(w.time()) {
			w.violation("P2: home %d was given an entry that is forged, withdrawn or expired", s.home)
		}
		found = e.Sequence()
	}
	w.logf("home %d looks up epoch %d: majority %v, found %d", s.home, s.epoch, result.Majority, found)
	if !result.Majority {
		if w.Hinted++; result.RetryAfter <= 0 {
			w.violation("P4: no majority and no hint")
		}
		switch majority := keyspace.Majority(record.Replicas); {
		case s.started <= heal+recovery || result.Stale:
		case s.answering < majority && (s.ready < majority && !w.assured(s) || s.sure < majority && len(result.Candidates) == 0):
			w.Forced++
		case !s.retry && w.expiring(s):
			// An entry whose expiry is in doubt is neither returned nor denied.
			// Once the doubt has passed there must be a majority.
			w.after(w.params.Slack(), func() { w.start(&search{home: s.home, retry: true}) })
		default:
			w.violation("P1: home %d has no majority %v after the heal", s.home, recovery)
		}
		return
	}
	owed := w.owed(s.home, s.epoch, s.started)
	if owed == nil || !owed.Expires().After(w.time()) {
		return
	}
	w.Checked++
	switch {
	case found >= owed.Sequence(), found == 0 && w.withdrawnSince(owed):
	default:
		w.violation("P1: home %d saved %d at %v, but a majority showed %d", s.home, owed.Sequence(), owed.savedAt, found)
	}
}

// assured reports whether a relay has had the time, since the heal, to give its word for a live record.
func (w *world) assured(s *search) bool {
	before := s.started - checkEvery - time.Second
	for _, wr := range slices.Backward(w.writes) {
		if wr.home == s.home && wr.Grant().Epoch == s.epoch && wr.sentAt < before {
			return w.assures() && wr.Expires().After(w.time()) && w.params.EpochAt(w.params.Genesis.Add(before)) == s.epoch
		}
	}
	return false
}

// expiring reports whether one of a region's leases is ending by some honest clock.
func (w *world) expiring(s *search) bool {
	return slices.ContainsFunc(w.writes, func(wr *write) bool {
		return wr.home == s.home && wr.Grant().Epoch == s.epoch && wr.Expires().Sub(w.time()).Abs() < w.params.Slack()/2
	})
}

// checkRepair checks that what was saved a while ago has reached every honest node.
func (w *world) checkRepair() {
	epoch := w.params.EpochAt(w.time())
	for home := range homes {
		owed := w.owed(home, epoch, w.now-10*time.Second)
		if owed == nil {
			continue
		}
		for _, n := range w.nodes {
			if n.liar == nil && n.holds(w.RegionSecret(epoch, home), epoch) < owed.Sequence() {
				w.violation("repair: node %d still lacks home %d's %d", n.index, home, owed.Sequence())
			}
		}
	}
}

// holds returns the sequence number that a node would show for a region.
func (n *node) holds(regionSecret keyspace.RegionSecret, epoch uint32) uint64 {
	var found message.Found
	reply := n.replica.Lookup(&message.Lookup{Epoch: epoch, RegionSecret: regionSecret}, n.now())
	if wire.UnmarshalPrefix(reply.Body, &found) != nil || len(found.Records) == 0 {
		return 0
	}
	return n.w.verified[record.Digest(found.Records[0])].Sequence()
}
