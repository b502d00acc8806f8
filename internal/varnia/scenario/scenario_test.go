package scenario

import (
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const minimal = `
mode = "live"
seed = 1
duration = "1.5m"
population = {nodes = 100, relays = 10, clients = 10}
demand = {rate = 1}
`

func TestShippedScenariosLoad(t *testing.T) {
	err := filepath.WalkDir("../../../scenarios", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".toml" {
			_, err = Load(path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestDefaults(t *testing.T) {
	s, err := Parse([]byte(minimal + `
event = [{at = "1s", do = "die_off", share = 0.29, every = "40s"}, {at = "2s", do = "pause", pick = "same"}]`))
	if err != nil {
		t.Fatal(err)
	}
	if s.Duration.Duration != 90*time.Second || s.Demand.Patience.Duration != 2*time.Minute || !s.Censor.Uses(Harvest) {
		t.Errorf("wrong defaults: %+v", s)
	}
	if e := s.Events[0]; e.Role != Relay || e.Hits(100) != 29 || e.Hits(2) != 1 || e.Hits(0) != 0 {
		t.Errorf("wrong first event: %+v", e)
	}
	if e := s.Events[1]; e.Role != Relay || e.Hits(29) != 29 {
		t.Errorf("wrong second event: %+v", e)
	}
	var order []int
	for _, o := range s.Timeline() {
		order = append(order, o.Index)
	}
	if !slices.Equal(order, []int{0, 1, 0, 0}) {
		t.Errorf("timeline is %v", order)
	}
}

func TestErrorsNameTheProblem(t *testing.T) {
	for extra, want := range map[string]string{
		`measure_from = "1s"`:                    "for a model only",
		`k = 3`:                                  "unknown key k",
		`Epoch = "1m"`:                           "unknown key Epoch",
		`epoch = "1m30s"`:                        "not a duration",
		`epoch = 60`:                             "not a duration",
		`lease = "0s"`:                           "above zero",
		`churn = {relay = 1}`:                    "unknown key churn.relay",
		`churn = {relays = nan}`:                 "churn.relays",
		`censor = {nodes = 2}`:                   "0 to 1",
		`censor = {strategies = ["bribe"]}`:      `"bribe"`,
		`censor = {block_delay = "soon"}`:        `or "wave"`,
		`network = {client_rtt = ["2s", "1s"]}`:  "median <= p99",
		`event = [{do = "blocking_wave"}]`:       "event 1: at is missing",
		`event = [{at = "1s", do = "kill"}]`:     "needs a role",
		`event = [{at = "1s", do = "crowd"}]`:    "needs a count",
		`event = [{at = "1s", do = "withdraw"}]`: "share or a count",
		`event = [{at = "1s", do = "withdraw", count = 1, loss = 0.1}]`: "means nothing",
		`event = [{at = "1h", do = "blocking_wave"}]`:                   "outside the run",
	} {
		if _, err := Parse([]byte(minimal + extra)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", extra, err, want)
		}
	}
}

func TestRTTHasItsPercentiles(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	draws := make([]time.Duration, 100_000)
	for i := range draws {
		draws[i] = RTT{Median: 100 * time.Millisecond, P99: time.Second}.Draw(rng)
	}
	slices.Sort(draws)
	if p50, p99 := draws[50_000].Seconds(), draws[99_000].Seconds(); p50 < 0.095 || p50 > 0.105 || p99 < 0.9 || p99 > 1.1 {
		t.Errorf("median %v, p99 %v", p50, p99)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimal + `event = [{at = "1s", do = "crowd", count = 5, every = "9s"}]`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := Parse(text); err == nil {
			s.Timeline()
		}
	})
}
