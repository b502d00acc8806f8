package lookup

import (
	"cmp"
	"slices"
	"time"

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

func (p *pile) live(now time.Time) (entries []*record.Entry) {
	for _, entry := range p.seats {
		if entry != nil && !entry.Withdrawn() && now.Before(entry.Expires()) {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b *record.Entry) int { return cmp.Compare(b.Grant().Term, a.Grant().Term) })
	return entries
}

// Merge returns those of some records that are genuine, for the region, the
// latest for their seat, and live at the network's time now.
func Merge(n *record.Network, epoch uint32, region record.Region, records [][]byte, now time.Time) []*record.Entry {
	p := newPile(n, epoch, region)
	for _, raw := range records {
		p.add(raw)
	}
	return p.live(now.Add(margin))
}
