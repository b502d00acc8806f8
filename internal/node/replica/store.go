package replica

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

const (
	// maxSlots bounds one shard's registrations, and its notices. Varnia has about 25 in each.
	maxSlots = 4096
	// maxPrivate bounds those of private relays. They can choose their shard, so they must not be able to fill it.
	maxPrivate = maxSlots / 2
	// privateReserve more are kept for operators that have few, since a hostile portal can make any number of them.
	privateReserve = maxSlots / 8
)

// A store holds one shard's registrations for one epoch.
type store struct {
	shard      *keyspace.Shard
	opened     time.Duration // as Now.Up
	first      bool          // the node has never had this store before
	run        message.Run
	entries    map[Slot]entry
	private    int                // how many of them are private relays'
	ofOperator map[record.Key]int // the same, by the operator through which each first came
	notices    map[Slot]notice
	noticed    Mark   // of the newest
	version    uint64 // rises with each change

	swept        time.Time     // by when the records that it has dropped were spent: see sweep.go
	crowdedUntil time.Duration // as Now.Up: it has lately had no room for a relay

	peers                      []*peer       // in the order in which they are repaired
	ring                       []*peer       // the same, from its successor on
	nextRepair, nextSlowRepair time.Duration // as Now.Up
	nextFarRepair              time.Duration // likewise
	farRepairs                 int
	catchUp                    catchUp
}

type entry struct {
	*record.Entry
	mark Mark
}

func newStore(shard *keyspace.Shard, self int, now Now) *store {
	s := &store{shard: shard, opened: now.Up, entries: make(map[Slot]entry), notices: make(map[Slot]notice)}
	s.ofOperator = make(map[record.Key]int)
	s.catchUp.holdFrom = now.Up
	s.catchUp.assured = make(map[record.Region]bool)
	s.catchUp.claims = make(map[Slot]record.Grant)
	s.catchUp.asked = make(map[Slot]question)
	seed := record.NewSeed()
	s.run = message.Run(seed[:])
	s.nextFarRepair = now.Up + FarRepairGap/256*time.Duration(shard.Replicas()[self].Key[0]) // Nodes that start together do not all ask together.
	// Each replica starts with its successor, so that pairs meet only once.
	for _, p := range slices.Concat(shard.Replicas()[self+1:], shard.Replicas()[:self]) {
		s.peers = append(s.peers, &peer{Peer: p})
	}
	s.ring = slices.Clone(s.peers)
	return s
}

func (s *store) epoch() uint32 { return s.shard.Epoch().Number() }

// active reports whether relays may be registering, or clients looking up, in the store's epoch.
func (s *store) active(p record.Params, now Now) bool {
	return !now.Time.Before(p.OpensAt(s.epoch()).Add(-p.Slack())) && now.Time.Before(p.End(s.epoch()).Add(p.Slack()))
}

// changed notes a new registration, and schedules a repair.
func (s *store) changed(now Now) {
	s.version++
	if s.nextRepair <= now.Up {
		s.nextRepair = now.Up + repairDelay
	}
}

// region returns what the store holds for a region, expired or not.
func (s *store) region(region record.Region) (held []*record.Entry) {
	for seat := range uint8(record.Seats) {
		if e, ok := s.entries[Slot{region, seat}]; ok {
			held = append(held, e.Entry)
		}
	}
	return held
}

// hasPrivateRoom reports whether it may take one more of an operator's. Each can have half of what others have left of the reserve.
// That depends on the order, so what it has taken once is not judged by it again.
func (s *store) hasPrivateRoom(operator record.Key, from origin) bool {
	left := maxPrivate + privateReserve - s.private
	return s.private < maxPrivate || left > 0 && (from == ownDisk || s.ofOperator[operator] < left)
}

// An origin is where a record comes from.
type origin bool

const elsewhere, ownDisk origin = false, true

func (s *store) lacks(summary Summary) bool {
	if n, ok := s.notices[summary.Slot]; ok {
		return summary.supersedes(n.Summary)
	}
	held, ok := s.entries[summary.Slot]
	return !ok || summary.supersedes(summaryOf(held.Entry))
}

func (s *store) summaries() []Summary {
	summaries := make([]Summary, 0, len(s.entries)+len(s.notices))
	for _, n := range s.notices {
		summaries = append(summaries, n.Summary)
	}
	for _, e := range s.entries {
		summaries = append(summaries, summaryOf(e.Entry))
	}
	slices.SortFunc(summaries, func(a, b Summary) int { return a.compare(b.Slot) })
	return summaries
}

// newerThan returns up to syncBatch records that whoever holds the listed ones lacks.
// Relays that are new to the asker come last, since it may have no room for them: the public, and then the private, with the largest operator's last of all.
// It is sent no more notices than it has room for, and nothing that it may have swept.
func (s *store) newerThan(p record.Params, q *Sync) (records [][]byte) {
	listed := q.Summaries
	var public, private []entry
	room := maxSlots
	theirs := make(map[Slot]Summary, len(listed))
	for _, summary := range listed {
		if theirs[summary.Slot] = summary; summary.Seat >= record.Seats {
			room--
		}
	}
	for _, mine := range s.summaries() {
		other, known := theirs[mine.Slot]
		if known && !mine.supersedes(other) {
			continue
		}
		if n, ok := s.notices[mine.Slot]; ok {
			if !known {
				room--
			}
			if known || room >= 0 {
				records = append(records, n.raw)
			}
		} else if e := s.entries[mine.Slot]; known {
			records = append(records, e.Bytes())
		} else if e.Grant().Private() {
			private = append(private, e)
		} else if !spentBy(p, e.Entry, q.Swept) {
			public = append(public, e)
		}
	}
	slices.SortStableFunc(private, func(a, b entry) int { return s.ofOperator[a.Grant().Operator] - s.ofOperator[b.Grant().Operator] })
	for _, e := range append(public, private...) {
		records = append(records, e.Bytes())
	}
	return records[:min(len(records), syncBatch)]
}
