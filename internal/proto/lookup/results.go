package lookup

import (
	"cmp"
	"slices"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

// results merges records for one region in one epoch, and keeps the latest for each seat.
type results struct {
	network *record.Network
	epoch   uint32
	region  record.Region

	genuine map[record.Hash]bool // at most Seats for each answer
	seats   [record.Seats]*record.Entry
}

func newResults(n *record.Network, epoch uint32, region record.Region) *results {
	return &results{network: n, epoch: epoch, region: region, genuine: make(map[record.Hash]bool)}
}

// add takes the records that verify and belong here, and reports whether all did.
func (m *results) add(records [][]byte) (all bool) {
	all = true
	for _, raw := range records {
		digest := record.Digest(raw)
		if m.genuine[digest] {
			continue
		}
		entry, err := record.VerifyRegistration(m.network, raw)
		if err != nil || entry.Grant().Epoch != m.epoch || entry.Grant().Region != m.region {
			all = false
			continue
		}
		m.genuine[digest] = true
		if seat := &m.seats[entry.Grant().Seat]; *seat == nil || entry.Supersedes(*seat) {
			*seat = entry
		}
	}
	return all
}

// live returns the entries that are certainly live at a time within span, and
// those that may be.
func (m *results) live(span timebound.Span) (certain, possible []*record.Entry) {
	for _, entry := range m.seats {
		if entry != nil && !entry.Withdrawn() && !span.Past(entry.Expires()) {
			possible = append(possible, entry)
		}
	}
	slices.SortFunc(possible, func(a, b *record.Entry) int { return cmp.Compare(b.Grant().Term, a.Grant().Term) })
	for _, entry := range possible {
		if live(m.network.Params(), entry, span) {
			certain = append(certain, entry)
		}
	}
	return certain, possible
}

// live reports whether an entry's epoch has certainly begun, and its lease
// certainly not ended, at a time within span.
func live(p record.Params, entry *record.Entry, span timebound.Span) bool {
	begun := span.Past(p.Start(entry.Grant().Epoch).Add(-p.Slack()))
	return begun && span.Before(entry.Expires().Add(-Margin))
}

// Merge returns those of some records that are genuine, for the region, the
// latest for their seat, and certainly live at a time within span.
func Merge(n *record.Network, epoch uint32, region record.Region, records [][]byte, span timebound.Span) []*record.Entry {
	m := newResults(n, epoch, region)
	m.add(records)
	live, _ := m.live(span)
	return live
}
