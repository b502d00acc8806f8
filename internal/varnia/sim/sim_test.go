package sim

import (
	"flag"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 60, "how many schedules to play; with 1, the transcript is printed")
)

func TestSchedules(t *testing.T) {
	if *seeds == 1 {
		Run(*first, None, os.Stdout)
	}
	var total Result
	var mu sync.Mutex
	var players sync.WaitGroup
	start, stride := time.Now(), uint64(runtime.GOMAXPROCS(0))
	for offset := range stride {
		players.Go(func() {
			for seed := *first + offset; seed < *first+*seeds; seed += stride {
				r := Run(seed, None, nil)
				mu.Lock()
				total.Add(r)
				mu.Unlock()
			}
		})
	}
	players.Wait()
	for _, v := range total.Violations[:min(len(total.Violations), 10)] {
		t.Errorf("%s (see it with -first SEED -seeds 1)", v)
	}
	if total.Checked < int(*seeds) {
		t.Error("too few lookups were checked")
	}
	violations := len(total.Violations)
	total.Violations = nil
	t.Logf("%.0f schedules a minute, %d violations: %+v", float64(*seeds)/time.Since(start).Minutes(), violations, total)
}

// In this schedule, which has one liar, a lookup got no majority after the heal:
// in its last round replicas named a record that no round was left to fetch.
func TestTheLastRoundFetchesRecords(t *testing.T) {
	for _, v := range Run(1346, None, nil).Violations {
		t.Error(v)
	}
}

func TestASeedRepeats(t *testing.T) {
	for seed := range uint64(4) {
		var a, b strings.Builder
		Run(seed, None, &a)
		if Run(seed, None, &b); a.String() != b.String() {
			t.Errorf("seed %d gave two transcripts", seed)
		}
	}
}

func TestFlawsAreCaught(t *testing.T) {
	for _, flaw := range []Flaw{AckEarly, SkipCatchUp, SkipRepair} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed < 2000; seed += 2 {
				if v := Run(seed, flaw, nil).Violations; len(v) > 0 {
					t.Log(v[0])
					return
				}
			}
			t.Error("not caught")
		})
	}
}

func TestFalseTime(t *testing.T) {
	tier.Slow(t)
	var total Result
	for seed := *first; seed < *first+*seeds; seed++ {
		total.Add(RunFalseTime(seed, None, nil))
	}
	for _, v := range total.Violations[:min(len(total.Violations), 10)] {
		t.Error(v)
	}
	if total.Checked < int(*seeds) {
		t.Error("too few entries were returned")
	}
	t.Logf("%d lookups, of which %d were put off; %d entries checked", total.Lookups, total.Hinted, total.Checked)
}

// In these a phone was suspended and then had its clock put back. The span that it
// kept was wrong, and spoiled the council's next answer by being intersected with it.
func TestAWrongSpanIsPutRight(t *testing.T) {
	for _, seed := range []uint64{442, 931} {
		for _, v := range RunFalseTime(seed, None, nil).Violations {
			t.Error(v)
		}
	}
}

func TestFalseTimeFlawsAreCaught(t *testing.T) {
	for _, flaw := range []Flaw{BelieveReplicas, BelieveOneMember, BelievePhone, IgnoreSuspension} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(200) {
				if v := RunFalseTime(seed, flaw, nil).Violations; len(v) > 0 {
					t.Log(v[0])
					return
				}
			}
			t.Error("not caught")
		})
	}
}
