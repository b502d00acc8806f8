package councilsim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	shipped "example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A council is a list of decided blocks, and members that have each applied some of it.
type council struct {
	seeds   []record.Seed
	blocks  []block
	states  [members]*state.State // the first is never behind
	applied [members]int
	lagging [members]time.Time // until then

	waiting      []entry
	stalledUntil time.Time
	backup       []byte
}

type block struct {
	hash    record.Hash
	entries [][]byte
}

type entry struct {
	raw []byte
	due time.Time
}

func newMember(seed record.Seed, id int) record.Member {
	return shipped.NewMember(seed, uint16(id), "member:1", "member:2")
}

func save(s *state.State) []byte {
	var b bytes.Buffer
	must(0, s.Save(&b))
	return b.Bytes()
}

func (c *council) load(known *record.Network, saved []byte) {
	c.blocks, c.applied = nil, [members]int{}
	for i := range c.states {
		c.states[i] = must(state.Load(known, saved))
	}
}

func (c *council) head() *state.State { return c.states[0] }

// submit has an entry decided, though perhaps late, twice or not at all.
func (w *world) submit(e state.Entry) {
	for range []int{0, 1, 1, 1, 1, 2}[w.rng.IntN(6)] {
		due := w.now
		if w.chance(0.2) {
			due = w.within(2 * epoch)
		}
		w.council.waiting = append(w.council.waiting, entry{wire.Marshal(&e), due})
	}
}

func (w *world) stepCouncil(faulty bool) {
	c := w.council
	if !faulty {
		c.stalledUntil, c.lagging = w.now, [members]time.Time{}
	}
	if faulty {
		w.disturbCouncil()
	}
	if w.now.Before(c.stalledUntil) {
		return
	}
	// After a stall, what was waiting may be decided before any report tells the time.
	if w.chance(0.5) {
		w.decide(w.takeDue())
	}
	w.decide(slices.Concat(w.memberReports(), w.takeDue()))
	w.checkDirectories()
}

func (w *world) disturbCouncil() {
	c := w.council
	switch {
	case w.chance(0.01):
		w.Stalls++
		c.stalledUntil = w.within(3 * epoch)
	case w.chance(0.1):
		for _, i := range w.rng.Perm(members - 1)[w.rng.IntN(members-1):] {
			c.lagging[1+i] = w.within(2 * epoch)
		}
	case w.chance(0.02):
		c.backup = save(c.head())
	case w.seed%2 == 1 && c.backup != nil && w.chance(0.008):
		w.restore()
		c.stalledUntil = w.within(epoch)
	}
}

// restore plays the operators. The backup is kept, so it may be used for several eras.
func (w *world) restore() {
	c := w.council
	w.Restores++
	if w.flaw == ForgetRestoring {
		c.load(w.network, c.backup)
		return
	}
	var published []*placement.Table
	p := w.network.Params()
	for e := p.EpochAt(w.now); e <= p.EpochAt(w.now)+p.Ahead; e++ {
		if table := c.head().Table(e); table != nil {
			published = append(published, table)
		}
	}
	origin := must(state.Load(w.network, c.backup))
	must(origin.Recall(w.network, published))
	first := *w.network.Roster()
	first.Version, first.FirstEpoch, first.Signatures = first.Version+1, origin.FirstUndrawn(p.EpochAt(w.now)), nil
	first.Era, _ = first.NewEra(w.now)
	first.EraName = record.EraName{byte(w.Restores)} // so that a run repeats
	for i, seed := range c.seeds[:threshold] {
		first.Signatures = append(first.Signatures, record.Vote{Member: uint16(i + 1), Signature: seed.Signer().Sign(first.Statement(w.network.ID()))})
	}
	must(0, w.network.Extend(first))
	must(0, origin.BeginEra(&first))
	c.load(w.network, save(origin))
}

func (w *world) memberReports() (entries [][]byte) {
	c := w.council
	for i, seed := range c.seeds {
		t := c.head().Duties(uint16(i+1), seed)
		t.Time = w.now
		entries = append(entries, wire.Marshal(&state.Entry{MemberReport: t}))
	}
	return entries
}

func (w *world) takeDue() (entries [][]byte) {
	w.council.waiting = slices.DeleteFunc(w.council.waiting, func(e entry) bool {
		if e.due.After(w.now) {
			return false
		}
		entries = append(entries, e.raw)
		return true
	})
	w.rng.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	return entries
}

func (w *world) decide(entries [][]byte) {
	c := w.council
	hash := record.Sum("block", binary.BigEndian.AppendUint64(nil, w.rng.Uint64()))
	c.blocks = append(c.blocks, block{hash, entries})
	for i, s := range c.states {
		for ; c.applied[i] < len(c.blocks) && !w.now.Before(c.lagging[i]); c.applied[i]++ {
			b := c.blocks[c.applied[i]]
			s.Apply(b.hash, b.entries)
		}
	}
}

// checkDirectories holds every history to the first header that was certified for an epoch.
func (w *world) checkDirectories() {
	p := w.network.Params()
	for e := p.EpochAt(w.now); e <= p.EpochAt(w.now)+p.Ahead; e++ {
		table := w.council.head().Table(e)
		if table == nil {
			continue
		}
		header := fmt.Sprint(table.Header().Beacon, table.Header().Root)
		if first, issued := w.headers[e]; issued && first != header {
			w.violate("epoch %d has two directories", e)
		}
		w.headers[e] = header
	}
}
