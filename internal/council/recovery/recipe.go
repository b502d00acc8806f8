package recovery

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math"
	"path/filepath"
	"slices"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
)

// The council may be lost again before anyone has a backup of the new era. So a member that has declared an era seals its origin
// in with the first block. It gives only the recipe, since the origin is as large as the state. A later restore
// makes the origin again, and knows it by the hash in the roster. So it need not trust the recipe.

const (
	recipeFile = "restore-recipe" // in the member's directory
	recipeMark = "\x00recipe"     // Zeros are no block.
	maxRecipe  = 4 << 20          // so that a parcel has room for it
)

// A recipe says how an origin was made: from the state at some block, and the rosters and directories that it lacked.
type recipe struct {
	origin  record.Hash
	chain   string
	height  uint64
	rosters []record.Roster // as they were then signed: members may hold different signatures for one that passed outside the ledger
	issued  []placement.Directory
	drafts  []placement.Draft
	upgrade bool // to the present rules, as for every restore that may have lost something
}

func (r *recipe) Code(c *wire.Codec) {
	r.origin.Code(c)
	c.String(&r.chain, math.MaxUint8)
	c.U64(&r.height)
	wire.List(c, &r.rosters, record.MaxRosters)
	wire.List(c, &r.issued, directory.MaxRecalled)
	wire.List(c, &r.drafts, directory.MaxRecalled)
	c.Bool(&r.upgrade)
}

// recall turns a backup's state into an origin, and notes what that took.
func (r *recipe) recall(s *state.State, n *record.Network, published []*placement.Table, drafts []placement.Draft) ([]byte, error) {
	r.rosters = n.Rosters(s.Network().Roster().Version + 1)
	if _, err := s.Recall(n, nil); err != nil {
		return nil, err
	}
	for _, table := range published {
		if lacked, err := s.Recall(n, []*placement.Table{table}); err != nil {
			return nil, err
		} else if lacked {
			r.issued = append(r.issued, table.Directory())
		}
	}
	for _, draft := range drafts {
		if lacked, err := s.Recall(n, nil, draft); err != nil {
			return nil, err
		} else if lacked {
			r.drafts = append(r.drafts, draft)
		}
	}
	if r.upgrade {
		s.UpgradeForLoss()
	}
	var origin bytes.Buffer
	err := s.Save(&origin)
	r.origin = sha256.Sum256(origin.Bytes())
	return origin.Bytes(), err
}

// save leaves the recipe, durably, for the member in dir.
func (r *recipe) save(dir string) error {
	return host.WriteFile(filepath.Join(dir, recipeFile), wire.Marshal(r), 0o600)
}

// recipeFor returns what the member in dir puts before the first block of a roster's era. That is nothing if it did not declare the era.
func recipeFor(dir string, roster *record.Roster) ([]byte, error) {
	file, err := host.ReadIfWritten(filepath.Join(dir, recipeFile))
	if !bytes.HasPrefix(file, roster.Origin[:]) || len(file) > maxRecipe {
		return nil, err
	}
	return append([]byte(recipeMark), wire.Marshal(wire.Func(func(c *wire.Codec) { c.Bytes(&file, maxRecipe) }))...), nil
}

// cutRecipe returns the parts of an open parcel.
func cutRecipe(parcel []byte) (recipe, blocks []byte) {
	rest, marked := bytes.CutPrefix(parcel, []byte(recipeMark))
	part := wire.Func(func(c *wire.Codec) { c.Bytes(&recipe, maxRecipe) })
	if !marked || wire.UnmarshalPrefix(rest, part) != nil {
		return nil, parcel
	}
	return recipe, rest[min(len(wire.Marshal(part)), len(rest)):]
}

// follow adds to an extract all that the logs have after it. It returns that of the latest era which it can reach, and its last state.
func (l *logs) follow(ctx context.Context, x *ledger.Extract) (_ *ledger.Extract, s *state.State, added int64, err error) {
	if _, err := eraOf(x, l.network); err != nil {
		return nil, nil, 0, err
	}
	eras, reached := erasOf(l.network), map[string]*ledger.Extract{}
	for i, e := range eras {
		if e.chain != x.Chain {
			origin := l.originOf(ctx, e, reached)
			if origin == nil {
				continue
			}
			x = ledger.FromOrigin(e.chain, origin)
		}
		upTo, had := int64(math.MaxInt64), x.Height()
		if i+1 < len(eras) && eras[i+1].first.Whole != nil {
			upTo = int64(eras[i+1].first.Whole.Height)
		}
		if s, err = l.fetch(ctx, x, upTo); err != nil {
			return nil, nil, 0, err
		}
		reached[e.chain], added = x, added+x.Height()-had
	}
	return x, s, added, ctx.Err()
}

// originOf makes an era's origin again from one of some extracts, or returns nil.
func (l *logs) originOf(ctx context.Context, e era, from map[string]*ledger.Extract) (origin []byte) {
	if len(from) == 0 {
		return nil
	}
	tried := map[string]bool{}
	try := func(data []byte) {
		var r recipe
		if origin == nil && !tried[string(data)] && wire.Unmarshal(data, &r) == nil && r.origin == e.first.Origin && from[r.chain] != nil {
			tried[string(data)], origin = true, l.cook(&r, from[r.chain], e)
		}
	}
	own, _ := host.ReadIfWritten(filepath.Join(l.dir, recipeFile)) // The logs have it too.
	try(own)
	// Earlier programs kept no recipe, but most of their origins lacked no directory.
	guess := recipe{origin: e.first.Origin, chain: Chain(e.before)}
	if e.first.Whole != nil {
		guess.height = e.first.Whole.Height
		try(wire.Marshal(&guess))
	}
	for chain, x := range from {
		guess.chain, guess.height = chain, uint64(x.Height())
		try(wire.Marshal(&guess))
	}
	take := func(parcel []byte) (first, last int64) {
		data, blocks := cutRecipe(parcel)
		try(data)
		return ledger.Span(blocks)
	}
	found := func() int64 { return int64(min(len(origin), 1)) }
	start := control.LogFile{Era: e.first.Era, Height: 1}
	_ = origin != nil || l.search(ctx, l.volumes(), start, false, take, found) || l.search(ctx, l.volumes(), start, true, take, found)
	return origin
}

// cook follows a recipe, and returns the result if that is the era's origin.
func (l *logs) cook(r *recipe, x *ledger.Extract, e era) []byte {
	if x = x.UpTo(int64(r.height)); x == nil {
		return nil
	}
	var tables []*placement.Table
	for _, d := range r.issued {
		table, err := d.Verify(e.before)
		if err != nil {
			return nil
		}
		tables = append(tables, table)
	}
	s, err := stateAfter(x, l.network)
	if err != nil {
		return nil
	}
	own := s.Network().Rosters(0)
	known, err := record.NewNetwork(own[0], slices.Concat(own[1:], r.rosters, e.before.Rosters(0))...)
	if err != nil {
		return nil
	}
	made := recipe{upgrade: r.upgrade}
	origin, err := made.recall(s, known, tables, r.drafts)
	if err != nil || made.origin != e.first.Origin {
		return nil
	}
	return origin
}
