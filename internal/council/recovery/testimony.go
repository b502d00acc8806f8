package recovery

import (
	"bytes"
	"cmp"
	"math"
	"path/filepath"
	"slices"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/record"
)

// An era is one of a network's.
type era struct {
	first   *record.Roster
	chain   string
	before  *record.Network // as it was when the era was declared; nil for the first
	rosters []record.Roster
}

// erasOf returns them, oldest first.
func erasOf(n *record.Network) (all []era) {
	rosters := n.Rosters(0)
	sofar, _ := record.NewNetwork(rosters[0]) // These have been verified.
	for i, r := range rosters {
		if i > 0 && r.SameEra(&rosters[i-1]) {
			_ = sofar.Extend(r)
			all[len(all)-1].rosters = append(all[len(all)-1].rosters, r)
			continue
		}
		e := era{first: &rosters[i], rosters: []record.Roster{r}}
		if i > 0 {
			e.before, _ = record.NewNetwork(rosters[0], rosters[1:i]...)
			_ = sofar.Extend(r)
		}
		e.chain = Chain(sofar)
		all = append(all, e)
	}
	return all
}

// A signedBlock is what a checkpoint names.
type signedBlock struct {
	era    uint32
	height int64
	hash   []byte
	votes  int // of the newest roster's members
}

// identify returns the block in a checkpoint, if an honest member of one of these eras has signed it.
func identify(eras []era, checkpoint []byte) (b signedBlock, ok bool) {
	newest := eras[len(eras)-1].rosters
	for _, e := range slices.Backward(eras) {
		for _, r := range slices.Backward(e.rosters) {
			if _, _, votes := ledger.Signed(checkpoint, e.chain, ConsensusKeys(&r)); votes >= r.HonestAmong() {
				b.era = r.Era
				b.height, b.hash, b.votes = ledger.Signed(checkpoint, e.chain, ConsensusKeys(&newest[len(newest)-1]))
				return b, true
			}
		}
	}
	return b, false
}

// reaches returns the highest block of an era that each volume may have. Only an original checkpoint sets a limit.
func (l *logs) reaches(era uint32) map[*volume]int64 {
	eras, reaches := erasOf(l.network), map[*volume]int64{}
	for _, v := range l.volumes() {
		reaches[v] = math.MaxInt64
		if v.checkpoint == nil || v.checkpoint.Doubtful {
			continue
		}
		switch b, ok := identify(eras, CheckpointIn(v.checkpoint.Data)); {
		case ok && b.era < era:
			reaches[v] = 0
		case ok && b.era == era:
			reaches[v] = b.height
		}
	}
	return reaches
}

// A mark is a place in the council's history.
type mark struct {
	era    uint32
	height int64
}

func (m mark) compare(o mark) int {
	return cmp.Or(cmp.Compare(m.era, o.era), cmp.Compare(m.height, o.height))
}

func (m mark) isBefore(t testimony) bool {
	return t.position >= onChain && m.compare(mark{t.era, t.height}) < 0
}

// weigh sets every checkpoint that has been heard against an extract, whose last state is s.
// The backup, at path, had come as far as from.
func (l *logs) weigh(x *ledger.Extract, s *state.State, path string, from mark) (evidence, error) {
	newest, eras := l.network.Roster(), erasOf(l.network)
	e := evidence{era: s.Network().Roster().Era, newestEra: newest.Era, end: x.Height()}
	for _, r := range l.network.Rosters(min(s.Network().Roster().Version, newest.Version)) {
		e.rosters = append(e.rosters, &r)
	}
	place := func(t testimony, checkpoint []byte) testimony {
		b, ok := identify(eras, checkpoint)
		own := x.BlockAt(b.height)
		t.era, t.height = b.era, b.height
		switch {
		case !ok:
			t.position = nowhere
		case b.era < e.era, b.era == e.era && b.height <= e.end && (own == nil || bytes.Equal(own, b.hash)):
			t.position = onChain
		case b.votes < newest.HonestAmong(): // Members who have left may have turned since.
			t.position = nowhere
		case b.era == e.era && own != nil && b.votes >= int(newest.Threshold):
			t.position = forked
		default:
			t.position = offChain
		}
		return t
	}
	for _, v := range l.volumes() {
		t := testimony{source: v.source, member: v.member}
		if v.checkpoint != nil && v.checkpoint.Failed {
			t.position = unreadable
		} else if v.checkpoint != nil {
			k := open(v.checkpoint.Data)
			t = place(t, k.checkpoint)
			switch {
			case k.partial:
			case v.source == theCopy:
				t.provenance = copyProvenance(t, !v.checkpoint.Doubtful, from)
			case !v.checkpoint.Doubtful:
				t.provenance = original
			}
		}
		e.testimonies = append(e.testimonies, t)
	}
	for _, dir := range []string{filepath.Join(l.dir, LedgerDir), filepath.Join(path, filepath.Base(LedgerDir))} {
		lacked, err := ledger.Lacked(dir, x.Chain)
		if err != nil {
			return e, err
		}
		if t := place(testimony{source: source{file: dir}}, lacked); t.position > onChain {
			e.testimonies = append(e.testimonies, t)
		}
	}
	rival, err := readRival(l.dir)
	stoppedWhileServing := rival.Era > newest.Era && rival.Version <= l.network.AtEraStart().Roster().Version
	if !stoppedWhileServing { // One that can have followed the newest era shows that the server has gone back.
		e.newestEra = max(e.newestEra, rival.Era)
	}
	if IsLone(newest) && !stoppedWhileServing {
		doubtNeighbours(e.testimonies, from)
	}
	return e, err
}

// doubtNeighbours is for witnesses on the member's own machine. Unless one knows more than the backup, all may have gone back with it.
func doubtNeighbours(all []testimony, from mark) {
	if slices.ContainsFunc(all, func(t testimony) bool { return t.source.file == "" && from.isBefore(t) }) {
		return
	}
	for i, t := range all {
		if t.source.file == "" {
			all[i].provenance = min(t.provenance, likely)
		}
	}
}
