package lookup

import (
	"cmp"
	"slices"

	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/record"
)

// A pile merges records for one region in one epoch, and keeps the latest for each seat.
type pile struct {
	network *record.Network
	epoch   uint32
	region  record.Region

	known   []*record.Entry      // verified earlier; they count only if they are added again
	genuine map[record.Hash]bool // at most Seats for each answer
	seats   [record.Seats]*record.Entry
}

func newPile(n *record.Network, epoch uint32, region record.Region) *pile {
	return &pile{network: n, epoch: epoch, region: region, genuine: make(map[record.Hash]bool)}
}

// add takes a record if it verifies and belongs here, and returns its digest either way.
func (p *pile) add(raw []byte) record.Hash {
	digest := record.Digest(raw)
	if p.genuine[digest] {
		return digest
	}
	r, err := record.ParseRegistration(raw)
	if err != nil || r.Grant.Epoch != p.epoch || r.Grant.Region != p.region {
		return digest
	}
	if entry, err := p.verify(r, digest); err == nil {
		p.genuine[digest] = true
		if seat := &p.seats[r.Grant.Seat]; *seat == nil || entry.Supersedes(*seat) {
			*seat = entry
		}
	}
	return digest
}

func (p *pile) verify(r *record.Registration, digest record.Hash) (*record.Entry, error) {
	for _, entry := range p.known {
		if entry.Digest() == digest {
			return entry, nil
		}
	}
	return r.Verify(p.network)
}

// live returns the entries that are certainly live at a time within span, and
// those that may be.
func (p *pile) live(span timebound.Span) (certain, possible []*record.Entry) {
	for _, entry := range p.seats {
		if entry != nil && !entry.Withdrawn() && !span.Past(entry.Expires()) {
			possible = append(possible, entry)
		}
	}
	slices.SortFunc(possible, func(a, b *record.Entry) int { return cmp.Compare(b.Grant().Term, a.Grant().Term) })
	for _, entry := range possible {
		if live(p.network.Params(), entry, span) {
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
	p := newPile(n, epoch, region)
	for _, raw := range records {
		p.add(raw)
	}
	live, _ := p.live(span)
	return live
}
