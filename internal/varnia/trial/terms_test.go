package trial

import (
	"regexp"
	"testing"
)

func TestLimits(t *testing.T) {
	const report = `{"known": {"peak": 0.07}, "asks": [
		{"count": 5, "p99": 3, "newcomers": {"count": 0, "p99": 0}},
		{"count": 5, "p99": null, "newcomers": {"count": 2, "p99": 8}}]}`
	for _, c := range []struct {
		path              string
		limit             float64
		asMost, asAtLeast bool
	}{
		{"known.peak", 0.065, false, true},
		{"known.peak", 0.07, true, true},
		{"asks.0.p99", 10, true, false},
		{"asks.*.p99", 10, false, false},
		{"asks.*.newcomers.p99", 5, false, true},
		{"asks.0.newcomers.p99", 0, false, false},
		{"known.paek", 0, false, false},
		{"known", 0, false, false},
	} {
		limits := map[string]float64{c.path: c.limit}
		if err := (terms{Most: limits}).check([]byte(report)); (err == nil) != c.asMost {
			t.Errorf("%s at most %v: %v", c.path, c.limit, err)
		}
		if err := (terms{Least: limits}).check([]byte(report)); (err == nil) != c.asAtLeast {
			t.Errorf("%s at least %v: %v", c.path, c.limit, err)
		}
	}
}

func TestEveryTrialLoads(t *testing.T) {
	builds, err := Builds()
	if err == nil {
		_, err = list(Config{Only: regexp.MustCompile("")}, builds)
	}
	if err != nil {
		t.Error(err)
	}
}
