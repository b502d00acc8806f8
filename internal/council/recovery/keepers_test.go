package recovery

import (
	"bytes"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

func manyPortals(n int) *tally {
	roster, t := new(record.Roster), new(tally)
	for i := range n {
		roster.Portals = append(roster.Portals, record.Portal{Key: record.Key{1, byte(i)}})
	}
	t.follow(roster)
	return t
}

// Each member would otherwise send every block to every witness.
func TestOnlyAFewWitnessesAreSentTheBlocks(t *testing.T) {
	tally, now := manyPortals(160), time.Now()
	for tally.wanted = 1; tally.wanted < 20; tally.wanted++ {
		now = now.Add(lateAfter / 2)
		keepers := 0
		for _, w := range tally.witnesses {
			if tally.keeps(w, now) {
				keepers++
				tally.show(w, tally.wanted)
			}
		}
		if want := QuorumOf(160).Save + spareKeepers; keepers != want || tally.saved != tally.wanted {
			t.Fatalf("at height %d, %d witnesses are keepers and not %d, and %d is saved", tally.wanted, keepers, want, tally.saved)
		}
	}
}

// The first to ask take every place. They then keep in touch, and show a new block each time, but ever further behind.
func TestKeepersThatDawdleAreReplaced(t *testing.T) {
	tally, now := manyPortals(40), time.Now()
	slow := QuorumOf(40).Save + spareKeepers
	for round := range int64(30) {
		tally.wanted, now = 100*(round+1), now.Add(lateAfter/10)
		for i, w := range tally.witnesses {
			switch {
			case !tally.keeps(w, now):
			case i < slow:
				tally.show(w, round)
			default:
				tally.show(w, tally.wanted)
			}
		}
		if round > 11 && tally.saved != tally.wanted {
			t.Fatalf("in round %d only %d of %d is saved", round, tally.saved, tally.wanted)
		}
	}
}

func TestOnlyTheMembersOfItsTimeOpenAParcel(t *testing.T) {
	stays, leaves, joins, blocks := record.NewSeed(), record.NewSeed(), record.NewSeed(), []byte("some blocks")
	rosterOf := func(seeds ...record.Seed) *record.Roster {
		r := new(record.Roster)
		for _, seed := range seeds {
			r.Members = append(r.Members, record.Member{Peer: seed.Peer("")})
		}
		return r
	}
	var s sealer
	before, _ := s.seal(record.Hash{}, rosterOf(stays, leaves), blocks)
	after, _ := s.seal(record.Hash{}, rosterOf(stays, joins), blocks)
	for seed, want := range map[record.Seed][2]bool{stays: {true, true}, leaves: {true, false}, joins: {false, true}, record.NewSeed(): {}} {
		key := &opener{box: seed.Box()}
		for i, sealed := range [][]byte{before, after} {
			if got, err := key.open(sealed); (err == nil && bytes.HasPrefix(got, blocks)) != want[i] {
				t.Errorf("parcel %d, for someone who should open %v: %v", i, want, err)
			}
		}
	}
	if longer, _ := s.seal(record.Hash{}, rosterOf(stays, joins), make([]byte, 1000)); len(longer) != len(after) {
		t.Error("a parcel's length shows one more request")
	}
}

func TestAKeeperHasLongerForALargeParcelButOnlyOnce(t *testing.T) {
	roster := new(record.Roster)
	for i := range 40 {
		roster.Portals = append(roster.Portals, record.Portal{Key: record.Key{byte(i)}})
	}
	var tally tally
	tally.follow(roster)
	tally.wanted = 1
	now, other := time.Now(), tally.witnesses[39]
	const size = 4 << 20
	for range 10 {
		for _, w := range tally.witnesses {
			if tally.keeps(w, now) {
				tally.noteSent(w, size)
			}
		}
	}
	due := now.Add(lateAfter + size*lateEach)
	if early, late := tally.keeps(other, due), tally.keeps(other, due.Add(1)); early || !late {
		t.Errorf("another takes a place when the parcel is due: %v, and after that: %v", early, late)
	}
}

// Blocks go on coming while nothing is saved, and each parcel repeats all of the last.
func TestAKeeperThatSavesNothingGainsNoTimeFromBlocksThatAreSentAgain(t *testing.T) {
	const block, blocks = 100 << 10, 40
	for _, saves := range []bool{false, true} {
		roster := new(record.Roster)
		for i := range 40 {
			roster.Portals = append(roster.Portals, record.Portal{Key: record.Key{byte(i)}})
		}
		var tally tally
		tally.follow(roster)
		tally.wanted = blocks + 1
		now, other := time.Now(), tally.witnesses[39]
		for height := range int64(blocks) {
			for _, w := range tally.witnesses {
				if !tally.keeps(w, now) {
					continue
				}
				tally.noteSent(w, int(height+1-tally.heights[w])*block)
				if saves {
					tally.heights[w] = height + 1
				}
			}
		}
		due := now.Add(lateAfter + blocks*block*lateEach)
		if early, late := tally.keeps(other, due), tally.keeps(other, due.Add(1)); early || !late {
			t.Errorf("if keepers save (%v), another takes a place when the blocks are due: %v, and after that: %v", saves, early, late)
		}
	}
}
