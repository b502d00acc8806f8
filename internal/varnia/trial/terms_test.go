package trial

import (
	"regexp"
	"testing"

	"example.com/hopscotch/internal/varnia/report"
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

func TestThrottlesAreScaledByWhatAPortalNeededInTheControl(t *testing.T) {
	builds, err := Builds()
	if err != nil {
		t.Fatal(err)
	}
	trials, err := list(Config{Only: regexp.MustCompile("^overload-tight-portal$")}, builds)
	if err != nil || len(trials) != 1 || trials[0].control == nil {
		t.Fatalf("there is no control: %v", err)
	}
	loads := []report.Load{{Role: "council", Cores: 1}, {Role: "portal", Cores: 0.24}}
	if scale, err := trials[0].terms.coreScale(&report.Report{Busiest: loads}); scale != 2 || err != nil {
		t.Errorf("the scale is %v: %v", scale, err)
	}
	if _, err := trials[0].terms.coreScale(&report.Report{Busiest: loads[:1]}); err == nil {
		t.Error("a report without a portal gave a scale")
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

func TestATrialOfAKnownBugMustFailWithoutBeingVoid(t *testing.T) {
	for _, c := range []struct {
		report  string
		void    []string
		skipped bool
	}{
		{`{"p99": 9}`, nil, true},
		{`{"p99": 1}`, nil, false},
		{`{"p99": 11}`, nil, false},
		{`{"p99": 9}`, []string{"asks began late"}, false},
	} {
		marked := &trial{terms: terms{Bug: 1, Most: map[string]float64{"p99": 5}, Known: map[string]float64{"p99": 10}}, report: &report.Report{Void: c.void}}
		if err := marked.judge([]byte(c.report)); (err == nil) != c.skipped {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAKnownBugExcusesOnlyThePromisesThatItNames(t *testing.T) {
	for promise, skipped := range map[string]bool{"recovery": true, "P2": false} {
		broken := &report.Report{Promises: map[string]*report.Promise{promise: {Violations: 1}}}
		marked := &trial{terms: terms{Bug: 1, Breaks: []string{"recovery"}}, report: broken}
		if err := marked.judge([]byte("{}")); (err == nil) != skipped {
			t.Errorf("with %s broken: %v", promise, err)
		}
	}
}
