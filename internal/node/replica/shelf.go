package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
)

// maxSlots bounds one shard's registrations. Varnia has about 25 in each.
const maxSlots = 4096

// A shelf holds one shard's registrations for one epoch.
type shelf struct {
	shard   *keyspace.Shard
	opened  time.Duration // as Now.Up
	entries map[Slot]entry
	version uint64 // rises with each change

	peers      []*peer       // in the order in which they are repaired
	nextRepair time.Duration // as Now.Up
	catchUp    catchUp
}

type entry struct {
	*record.Entry
	mark Mark
}

func newShelf(shard *keyspace.Shard, self int, now Now) *shelf {
	s := &shelf{shard: shard, opened: now.Up, entries: make(map[Slot]entry)}
	// Each replica starts with its successor, so that pairs meet only once.
	for _, p := range slices.Concat(shard.Replicas()[self+1:], shard.Replicas()[:self]) {
		s.peers = append(s.peers, &peer{Peer: p})
	}
	return s
}

func (s *shelf) epoch() uint32 { return s.shard.Epoch().Number() }

// active reports whether registrations for the shelf's epoch may be about.
func (s *shelf) active(p record.Params, now Now) bool {
	return !now.Time.Before(p.Handover(s.epoch()).Add(-p.Slack())) && now.Time.Before(p.End(s.epoch()).Add(p.Slack()))
}

func (s *shelf) changed(now Now) {
	s.version++
	if s.nextRepair <= now.Up {
		s.nextRepair = now.Up + repairDelay
	}
}

func (s *shelf) lacks(stamp Stamp) bool {
	held, ok := s.entries[stamp.Slot]
	return !ok || stamp.supersedes(stampOf(held.Entry))
}

func (s *shelf) stamps() []Stamp {
	stamps := make([]Stamp, 0, len(s.entries))
	for _, e := range s.entries {
		stamps = append(stamps, stampOf(e.Entry))
	}
	slices.SortFunc(stamps, func(a, b Stamp) int {
		return cmp.Or(bytes.Compare(a.Region[:], b.Region[:]), cmp.Compare(a.Seat, b.Seat))
	})
	return stamps
}

// newerThan returns up to syncBatch records that whoever holds the listed ones lacks.
func (s *shelf) newerThan(listed []Stamp) (records [][]byte) {
	theirs := make(map[Slot]Stamp, len(listed))
	for _, stamp := range listed {
		theirs[stamp.Slot] = stamp
	}
	for _, mine := range s.stamps() {
		if other, ok := theirs[mine.Slot]; !ok || mine.supersedes(other) {
			records = append(records, s.entries[mine.Slot].Bytes())
		}
	}
	return records[:min(len(records), syncBatch)]
}
