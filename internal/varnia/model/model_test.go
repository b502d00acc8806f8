package model

import (
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// smallVarnia is a twentieth of Varnia. More of [churn] may follow it.
const smallVarnia = `
mode = "model"
seed = 1
duration = %q
[population]
nodes = 500
relays = 2000
clients = 100000
[demand]
rate = 1.15
[churn]
relays = 0.2
`

func run(t *testing.T, opt Options, duration, more string) *report.Report {
	t.Helper()
	sc, err := scenario.Parse([]byte(fmt.Sprintf(smallVarnia, duration) + more))
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), sc, opt)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Err(); err != nil {
		t.Fatal(err)
	}
	return r
}

func between(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	if !(got >= least && got <= most) {
		t.Errorf("%s is %.4f, want %v to %v", what, got, least, most)
	}
}

func TestFirstStrike(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	r := run(t, Options{}, "5d", "[censor]\nidentities = 250")
	between(t, "the peak", r.Known.Peak, 0.10, 0.125)
	between(t, "the mean, less the prediction", r.Known.Mean-float64(r.Figures["known_mean_predicted"]), -0.01, 0.01)
	between(t, "the least served", r.Served.Worst, 0.82, 0.87)
	between(t, "served at the end", r.Served.Final, 0.99, 1)
	between(t, "back within an hour", float64(r.Figures["stranded_served_within_hour"]), 0.99, 1)
}

func TestDailyBuyingShutsNobodyOut(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	r := run(t, Options{}, "6d", "clients = 0.01\n[censor]\nidentities_per_day = 250\nstrategies = [\"grind\"]")
	between(t, "the peak", r.Known.Peak, 0.01, float64(r.Figures["known_peak_predicted"]))
	between(t, "served at the end", r.Served.Final, 0.985, 1)
}

func TestKnockOut(t *testing.T) {
	t.Parallel()
	r := run(t, Options{}, "1d", "[censor]\nidentities = 250\nstrategies = [\"knock_out\"]")
	between(t, "the peak", r.Known.Peak, 0.15, 0.25)
}

func TestDrainingRevealsNoMoreThanKnockingOut(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const censor = "[censor]\nidentities = 250\nblock_delay = \"wave\"\nstrategies = [\"knock_out\"]"
	knocked := run(t, Options{}, "10d", censor).Known.Peak
	between(t, "the peak", run(t, Options{Drain: 28 * time.Hour}, "10d", censor).Known.Peak, 0.15, knocked)
}

func TestBaselines(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const censor = "[censor]\nidentities = 250"
	between(t, "a ring's peak", run(t, Options{Design: Ring}, "1d", censor).Known.Peak, 0.26, 0.36)
	between(t, "a rotating ring's end", run(t, Options{Design: Rotating}, "2d", censor).Known.Final, 0.8, 1)
}

// everyEvent has each kind of event, each role and each pick at least once.
func everyEvent() string {
	var text strings.Builder
	for i, e := range []string{
		`do = "kill", role = "servers", count = 1`,
		`do = "kill", role = "client", share = 0.01, pick = "site"`,
		`do = "pause", role = "council", share = 0.5, lasts = "2h"`,
		`do = "die_off", share = 0.05, pick = "busiest", lasts = "10m"`,
		`do = "restart", role = "portal", share = 1.0, lasts = "20m"`,
		`do = "restart_empty", role = "relay", share = 0.1, pick = "oldest", lasts = "5m"`,
		`do = "withdraw", share = 0.5, pick = "same"`,
		`do = "restart_old", pick = "holders", share = 0.6, offset = "1h", lasts = "1h"`,
		`do = "partition", role = "gateway", share = 1.0, lasts = "10m"`,
		`do = "partition_in", role = "node", share = 0.5, pick = "site", lasts = "1h"`,
		`do = "readdress", share = 0.05, pick = "newest", every = "5h"`,
		`do = "join", role = "relay", count = 100, lasts = "1h"`,
		`do = "join", role = "client", count = 1000, lasts = "1h"`,
		`do = "join", role = "node", count = 10`,
		`do = "blocking_wave", share = 0.05`,
		`do = "crowd", count = 5000, pick = "cut_off", lasts = "10m", shape = "spike", newcomers = 0.1`,
		`do = "clock_skew", role = "client", share = 0.1, offset = "2h"`,
	} {
		fmt.Fprintf(&text, "[[event]]\nat = \"%dh\"\n%s\n", i+1, strings.ReplaceAll(e, ", ", "\n"))
	}
	return text.String()
}

func TestEverythingAtOnceRepeatsExactly(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	world := `nodes = 0.1
clients = 0.01
flapping = 0.1
lifetime = "two_class"
[censor]
identities = 100
identities_per_day = 200
nodes = 0.1
relays = 0.01
wake = "2h"
behaviours = ["drop"]
strategies = ["harvest", "race", "grind", "stockpile", "cry_wolf", "probe", "ride", "knock_out", "follow"]
` + everyEvent()
	var texts [2][]byte
	for i := range texts {
		var err error
		if texts[i], err = json.Marshal(run(t, Options{}, "1d", world)); err != nil {
			t.Fatal(err)
		}
	}
	if string(texts[0]) != string(texts[1]) {
		t.Error("one seed gave two reports")
	}
	for _, named := range []string{"Skipped clock_skew", "Ignored probe", "crowd at 16h"} {
		if !strings.Contains(string(texts[0]), named) {
			t.Errorf("the report does not say %q", named)
		}
	}
}

func TestEmptyWorlds(t *testing.T) {
	for _, population := range []string{"relays = 1\nclients = 0", "relays = 1\nclients = 50", "relays = 5\nclients = 1"} {
		sc, err := scenario.Parse([]byte("mode = \"model\"\nseed = 1\nduration = \"18h\"\n[demand]\nrate = 0.01\n" +
			"[censor]\nidentities_per_day = 5\n[population]\nnodes = 1\n" + population + "\n" + everyEvent()))
		if err != nil {
			t.Fatal(err)
		}
		for _, design := range []Design{Hopscotch, Ring} {
			r, err := Run(t.Context(), sc, Options{Design: design})
			if err == nil {
				err = r.Write(t.TempDir())
			}
			if err != nil {
				t.Errorf("%q, %q: %v", population, design, err)
			}
		}
	}
}

func TestShippedScenariosHaveABound(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/model/*/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		sc, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		_, set, err := Settings(sc, Options{})
		if p := Predict(set, ThreatOf(sc)); err != nil || math.IsNaN(p.Mean) || p.Mean > p.Peak+1e-9 {
			t.Errorf("%s: %+v, %v", path, p, err)
		}
	}
}

func TestTheLessOftenAFrontIsDialledTheLessItsWatcherLearns(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	known := func(strategy string) float64 {
		return run(t, Options{}, "4d", fmt.Sprintf("[censor]\nfront_share = 0.01\nstrategies = [%q]", strategy)).Known.Mean
	}
	if lifeline, front, starts := known("watch_lifeline"), known("watch_front"), known("watch_starts"); !(2*lifeline < front && 2*front < starts) {
		t.Errorf("it knows %.4f by lifelines, %.4f by gateways, and %.4f if every start shows", lifeline, front, starts)
	}
}

func TestFollowedPeopleGetAway(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	r := run(t, Options{}, "30d", "[censor]\nidentities = 250\nstrategies = [\"follow\"]")
	between(t, "the least served", r.Served.Worst, 0.82, 1)
	between(t, "served at the end", r.Served.Final, 0.92, 1)
	between(t, "the longest day of puzzles", float64(r.Figures["phone_seconds_a_day_most"]), 0, ladder.DailyCap.Seconds())
}

// Relays whose lines drop for hours lose their places to their neighbours.
func TestCrowdedNetworksKeepP5(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	sc, err := scenario.Load("../../../scenarios/model/calm/crowded-networks.toml")
	if err != nil {
		t.Fatal(err)
	}
	sc.Duration.Duration, sc.Demand.Rate = 7*day, 1
	r, err := Run(t.Context(), sc, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Err(); err != nil {
		t.Fatal(err)
	}
}

// A flood that takes the cheap rungs makes newcomers climb, within their daily cap.
func TestHabitsAndTheClimb(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	sc, err := scenario.Load("../../../scenarios/model/habits/habits-flood.toml")
	if err != nil {
		t.Fatal(err)
	}
	sc.Duration.Duration, sc.MeasureFrom.Duration = 4*day, 2*day
	r, err := Run(t.Context(), sc, Options{})
	if err != nil {
		t.Fatal(err)
	}
	const asksADay = 200_000 * (0.4 + 0.3/3 + 0.2/7 + 0.1/30)
	between(t, "asks, over those expected", float64(r.Asks[0].Count)/(4*asksADay), 0.98, 1.02)
	between(t, "asks held", float64(r.Figures["asks_held"]), 0.99, 1)
	between(t, "the mean known, less that of the second day", r.Known.Mean-r.Known.Daily[1], 0, 1)
	between(t, "vouchers on the first dear rung", float64(r.Figures["vouchers_on_rung_2"]), 1000, math.Inf(1))
	between(t, "the longest day of puzzles", float64(r.Figures["phone_seconds_a_day_most"]), 480, ladder.DailyCap.Seconds())
}
