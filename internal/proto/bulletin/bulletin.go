// Package bulletin keeps a connected client's rosters and fronts up to date, from its portal. The client reads
// a small bulletin now and then, and others only if that shows a change. It says nothing of the fronts that it has,
// since a gateway could give each client its own, and a portal would then know it by them.
//
// It trusts nothing: a portal can withhold news, but not forge it. It has no network, disk or clock.
package bulletin

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// The names of bulletins. That of a roster is its version, in decimal.
const newsName, frontsName = "news", "fronts"

// MaxSize bounds a bulletin.
const MaxSize = 1 << 20

// news says which roster and fronts a portal has.
type news struct {
	roster uint32
	fronts record.Hash
}

func (n *news) Code(c *wire.Codec) {
	c.U32(&n.roster)
	n.fronts.Code(c)
}

// allFronts are those that a network has.
type allFronts struct {
	signed        []record.Fronts
	countersigned *record.Countersigned
}

func frontsOf(n *record.Network) allFronts { return allFronts{n.Fronts(), n.Countersigned()} }

func (a *allFronts) Code(c *wire.Codec) {
	a.codeSigned(c)
	if c.More() {
		wire.Option(c, &a.countersigned)
	}
}

func (a *allFronts) codeSigned(c *wire.Codec) { wire.List(c, &a.signed, record.MaxGateways) }

// hash leaves out the votes, which differ between portals.
func (a allFronts) hash() record.Hash {
	agreed := a.countersigned.Hash()
	return record.Sum("all fronts", wire.Marshal(wire.Func(a.codeSigned)), agreed[:])
}

func (a allFronts) same(b allFronts) bool {
	return a.countersigned == b.countersigned && slices.EqualFunc(a.signed, b.signed, func(x, y record.Fronts) bool { return x.Signature == y.Signature })
}

// A Board has a portal's bulletins. Each is encoded once, however many read it. It is safe for concurrent use.
type Board struct {
	Network *record.Network

	mu        sync.Mutex
	roster    *record.Roster
	fronts    allFronts
	bulletins map[string][]byte
}

// Read returns a bulletin, which must not be modified, or nothing.
func (b *Board) Read(name string) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	roster, fronts := b.Network.Roster(), frontsOf(b.Network)
	if roster != b.roster || !fronts.same(b.fronts) {
		b.roster, b.fronts = roster, fronts
		b.bulletins = map[string][]byte{newsName: wire.Marshal(&news{roster.Version, fronts.hash()}), frontsName: wire.Marshal(&b.fronts)}
		for _, r := range b.Network.Rosters(0) {
			b.bulletins[rosterName(r.Version)] = wire.Marshal(&r)
		}
	}
	return b.bulletins[name]
}

func rosterName(version uint32) string { return strconv.FormatUint(uint64(version), 10) }

// A Source reads a bulletin from a portal.
type Source func(name string) ([]byte, error)

func (read Source) decode(name string, v wire.Coder) error {
	b, err := read(name)
	if err != nil {
		return err
	}
	return wire.UnmarshalPrefix(b, v)
}

// A Reader is a client's end. Its zero value is ready to use.
type Reader struct {
	fronts record.Hash // that it last fetched, which may be older than its own
}

// CatchUp adds to n what a portal has. It reports whether there was anything, even if it then fails.
func (r *Reader) CatchUp(n *record.Network, from Source) (changed bool, err error) {
	var told news
	if err := from.decode(newsName, &told); err != nil {
		return false, err
	}
	for next := n.Roster().Version + 1; next <= told.roster; next++ {
		var roster record.Roster
		if err := from.decode(rosterName(next), &roster); err != nil {
			return changed, err
		}
		if err := n.Extend(roster); err != nil || roster.Version != next {
			return changed, errors.Join(fmt.Errorf("the portal did not give roster %d", next), err)
		}
		changed = true
	}
	if told.fronts == r.fronts && !changed || told.fronts == frontsOf(n).hash() {
		return changed, nil
	}
	var fronts allFronts
	if err := from.decode(frontsName, &fronts); err != nil {
		return changed, err
	}
	r.fronts = told.fronts
	changed = n.AddCountersigned(fronts.countersigned) || changed
	// A gateway cannot fit a portal's proposals to one client, so they take the place of any that it gave.
	if fronts.countersigned != nil && fronts.countersigned.Hash() == n.Countersigned().Hash() {
		changed = n.DropProposals(record.Key{}) || changed
	}
	return n.AddFronts(fronts.signed...) || changed, nil
}

// Fetch returns the network that has an ID, from a portal.
func Fetch(id record.Hash, from Source) (*record.Network, error) {
	var first record.Roster
	if err := from.decode(rosterName(0), &first); err != nil {
		return nil, err
	}
	n, err := record.NamedNetwork(id, []record.Roster{first})
	if err == nil {
		_, err = new(Reader).CatchUp(n, from)
	}
	return n, err
}
