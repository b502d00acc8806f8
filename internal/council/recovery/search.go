package recovery

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/blocklog"
)

// A restore adds to its backup the blocks that the witnesses have kept. Those prove themselves, so it takes them from
// any log, even one whose word is worth nothing. A witness can only withhold some.

// A file is one of a volume's. What it holds is known once it has been read.
type file struct {
	name    control.LogFile
	read    bool
	spans   [][2]int64 // the first and last height in each parcel that this member can open
	inPlace bool       // it begins with the block of this network that its name gives
}

func (f *file) mayHave(height int64) bool {
	return !f.read || slices.ContainsFunc(f.spans, func(s [2]int64) bool { return s[0] <= height && height <= s[1] })
}

// around returns the file that should have a block. If wide is set, it returns the others that may have it instead: those on either
// side, and more unless those are in place, since blocks that were sent again, or followed another network's, are not where their names say.
// The caller reads each before it takes the next.
func around(files []*file, block control.LogFile, wide bool) iter.Seq[*file] {
	after, found := slices.BinarySearchFunc(files, block, func(f *file, b control.LogFile) int { return f.name.Compare(b) })
	if found {
		after++
	}
	before := slices.DeleteFunc(slices.Clone(files[:after]), func(f *file) bool { return f.name.Era != block.Era })
	slices.Reverse(before)
	likeliest := before[:min(1, len(before))]
	if !wide {
		return slices.Values(likeliest)
	}
	return func(yield func(*file) bool) {
		for _, f := range before[len(likeliest):] {
			if !yield(f) {
				return
			}
			if f.inPlace {
				break
			}
		}
		if after == len(files) || !yield(files[after]) || files[after].inPlace {
			return
		}
		for _, f := range slices.Backward(files[after+1:]) { // A later network's are the last.
			if !yield(f) {
				return
			}
		}
	}
}

// search reads the files that may have a block, and gives their parcels to take, until found is true.
// It begins with whichever volume has been quickest, so one that gives little, or slowly, is soon left.
func (l *logs) search(ctx context.Context, volumes []*volume, block control.LogFile, wide bool, take ledger.Offer, found func() (blocks int64)) bool {
	key := &opener{network: l.network.ID(), box: l.seed.Box()}
	slices.SortStableFunc(volumes, byCost)
	for _, v := range volumes {
		for f := range around(v.list(ctx, block), block, wide) {
			if v.silent = v.silent || wide && v.wasted > fileWait; v.silent {
				break
			}
			if !f.mayHave(int64(block.Height)) {
				continue
			}
			began := time.Now()
			data := v.download(ctx, f.name, 0)
			took := time.Since(began)
			f.unpack(data, key, take)
			blocks := found()
			v.cost = took / time.Duration(blocks+1)
			if blocks > 0 {
				return true
			}
			v.wasted += took
		}
	}
	return false
}

func byCost(a, b *volume) int { return cmp.Compare(a.cost, b.cost) }

// unpack gives take each parcel that opens, and notes what they had.
func (f *file) unpack(data []byte, key *opener, take ledger.Offer) {
	f.read, f.spans = true, nil
	leading := true
	for _, sealed := range blocklog.Parcels(data) {
		if blocks, err := key.open(sealed); err == nil {
			first, last := take(blocks)
			f.inPlace = f.inPlace || leading && uint64(first) == f.name.Height
			if n := len(f.spans); n > 0 && f.spans[n-1][1]+1 == first {
				f.spans[n-1][1] = last
			} else {
				f.spans = append(f.spans, [2]int64{first, last})
			}
		}
		leading = false
	}
}

// fetch adds to an extract every block up to a height that some log gives, and returns the state after them.
func (l *logs) fetch(ctx context.Context, x *ledger.Extract, upTo int64) (*state.State, error) {
	known, err := eraOf(x, l.network)
	if err != nil {
		return nil, err
	}
	era, reaches := known.Roster().Era, l.reaches(known.Roster().Era)
	return replayed(known, func(m ledger.Machine) error {
		return x.Extend(ConsensusKeys(l.network.Roster()), m, func(offer ledger.Offer) {
			take := func(parcel []byte) (first, last int64) {
				_, blocks := cutRecipe(parcel)
				return offer(blocks)
			}
			for more := true; more && x.Height() < upTo; {
				had := x.Height()
				next, added := control.LogFile{Era: era, Height: uint64(had + 1)}, func() int64 { return x.Height() - had }
				volumes := slices.DeleteFunc(l.volumes(), func(v *volume) bool { return reaches[v] <= had })
				// A member that joined later can open none of the files, and so would read them all.
				more = l.search(ctx, volumes, next, false, take, added) || l.sits(m) && l.search(ctx, volumes, next, true, take, added)
			}
		})
	})
}

// sits reports whether the blocks that follow a machine's state are sealed to this member.
func (l *logs) sits(m ledger.Machine) bool {
	self, _ := l.network.Roster().MemberByKey(l.seed.Signer().Key())
	_, keys := m.Members()
	return slices.Contains(keys, ledger.Key(self.ConsensusKey))
}

// eraOf returns the network as it last was in an extract's era, and tells the extract of that era's origin.
func eraOf(x *ledger.Extract, n *record.Network) (*record.Network, error) {
	known, err := newestEra(n, func(chain string) bool { return chain == x.Chain })
	if err == nil {
		x.BeginsAt(known.Roster().Origin)
	}
	return known, err
}
