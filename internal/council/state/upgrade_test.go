package state

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/testbed/tier"
)

// The traces are what commit ec0de8b0 gives with walk_test.go copied into it. Make them so again if the walk changes.
func TestWhatTheLastReleaseDamagesIsReplayedAlikeAndThenMended(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	origin := walkOrigin(t)
	for damage, c := range map[string]struct {
		seed   uint64
		blocks int
		trace  string
	}{
		"a relay held twice":      {16, 105, "7f3e99c5b7189486"},
		"an identity overwritten": {32, 145, "a24aebc804fa35cb"},
	} {
		w := newWalk(origin, c.seed)
		if got := w.trace(c.blocks).String(); !strings.HasPrefix(got, c.trace) {
			t.Fatalf("%s: the trace is %s", damage, got)
		}
		restarted := w.copied()
		for i := range 20 {
			if i == 5 {
				w.mark = w.WithUpgradeMark
			}
			hash, block := w.block()
			_, want := w.Apply(hash, encoded(block))
			_, got := restarted.Apply(hash, encoded(block))
			if i == 0 {
				got = restarted.Reconcile(func(digest []byte) bool { return bytes.Equal(digest, want) })
			}
			if !bytes.Equal(got, want) {
				t.Fatalf("%s: a member that restarted disagrees at block %d", damage, i)
			}
		}
		if !w.copied().Upgraded() || !bytes.Equal(w.saved(), restarted.saved()) {
			t.Errorf("%s: it is not mended alike", damage)
		}
	}
}

func (x *table) upgraded(r *MemberReport) { r.Silent = new(x.WithUpgradeMark(nil)) }

// mendedCouncil follows the rules of bb53a529.
func mendedCouncil(t testing.TB, size int) *table {
	x := earlierCouncil(t, size)
	x.say(func(r *MemberReport) { r.Silent = &Portals{marks[seating.MendedRules]} }, upTo(size)...)
	return x
}

func TestANewNetworkBeginsUnderThePresentRules(t *testing.T) {
	if x := newCouncil(t, 4); !x.Upgraded() || !x.copied().Upgraded() {
		t.Error("it follows rules", x.seating.Rules())
	}
}

func TestTheRulesChangeOnlyOnceThatStopsNobody(t *testing.T) {
	t.Run("from the first", func(t *testing.T) { changeRules(t, earlierCouncil(t, 4), seating.FirstRules) })
	t.Run("from the mended", func(t *testing.T) { changeRules(t, mendedCouncil(t, 4), seating.MendedRules) })
	t.Run("from revision 4", func(t *testing.T) { changeRules(t, councilFor(t, 4, 4), seating.Revision4Rules) })
}

func changeRules(t *testing.T, x *table, from seating.Rules) {
	x.say(x.upgraded, 1, 2, 3)
	away, downgraded := x.copied(), x.copied()
	x.time = x.time.Add(2 * absentAfter)
	if x.together(nil, 1, 2, 3, 4); x.seating.Rules() != from || len(x.NotUpgraded()) != 1 {
		t.Error("a member that takes part was left behind")
	}
	before := x.Census()
	if x.say(x.upgraded, 4); x.copied().seating.Rules() != seating.PresentRules || bytes.Equal(before, x.Census()) {
		t.Error("the rules have not changed, or an earlier program would not notice")
	}

	downgraded.say(func(r *MemberReport) { r.Silent = new(Portals) }, 1)
	if downgraded.say(downgraded.upgraded, 4); downgraded.seating.Rules() != from {
		t.Error("a member that went back was left behind")
	}
	var watches [4]AbsenceWatch
	watching := func(r *MemberReport) {
		r.Silent = new(watches[r.Member].WithMark(away.State, away.WithUpgradeMark(nil)))
	}
	away.say(watching, 1, 2, 3)
	away.reach(away.time.Add(absentAfter + time.Second))
	if away.say(watching, 1, 2, 3); away.seating.Rules() != from {
		t.Error("a leap of the time left behind a member that had no chance to report")
	}
	for range 10 {
		away.reach(away.time.Add(time.Minute))
		away.say(watching, 1, 2, 3)
	}
	if away.seating.Rules() != seating.PresentRules {
		t.Error("a member that is down holds up the others")
	}
}

// The traces are what commit bb53a529 gives with walk_test.go copied into it. They fail if a change of rules is not put behind seating.Rules.
func TestBlocksOfTheMendedRulesAreReplayedAlike(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	origin := walkOrigin(t)
	for seed, want := range []string{
		"f5540163c8c07873", "90901206f42610bc", "7793ef17f1fe1f7e", "586ffd0081508f0b",
	} {
		w := newWalk(origin, uint64(seed))
		w.mark = func(silent Portals) Portals { return append(silent, record.Key(record.Sum("seating's present rules"))) }
		if got := w.trace(300).String(); !strings.HasPrefix(got, want) || w.seating.Rules() != seating.MendedRules {
			t.Errorf("walk %d: the trace is %s", seed, got)
		}
	}
}

// The traces are what commit 259a0610 gives with this test copied into it.
func TestBlocksOfRevision4AreReplayedAlike(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	origin := walkOrigin(t)
	savedPrepared := false
	for seed, want := range []string{
		"0be0e48da82d41c6", "7d25b0cdcaadf3d0", "97d981a734ce9a2f", "4465cd3c22ba9e37",
	} {
		w := newWalk(origin, uint64(seed))
		w.mark = func(silent Portals) Portals { return append(silent, record.Key(record.Sum("the rules of revision 4"))) }
		var sum record.Hash
		for i := range 300 {
			hash, block := w.block()
			w.tellOfAWave(block, i)
			_, digest := w.Apply(hash, encoded(append(block, w.armAndMove()...)))
			sum = record.Sum("trace", sum[:], digest, w.seating.Snapshot())
			if i%10 == 0 { // Only these rules prepare homes, so no other walk saves one.
				w.State = must(Load(w.network, w.saved()))
				for r := range w.seating.Relays() {
					savedPrepared = savedPrepared || r.State == seating.InReserve && r.Homes > 0
				}
			}
		}
		if !strings.HasPrefix(sum.String(), want) || w.seating.Rules() != seating.MendedRules+1 {
			t.Errorf("walk %d: the trace is %s", seed, sum)
		}
	}
	if !savedPrepared {
		t.Error("no walk saved a prepared home")
	}
}
