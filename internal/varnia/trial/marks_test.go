package trial

import (
	"testing"

	"example.com/hopscotch/internal/varnia/report"
)

func TestAMarkForLongWaitsExcusesNoOtherFigure(t *testing.T) {
	all, err := loadTerms()
	if err != nil {
		t.Fatal(err)
	}
	marked := &trial{terms: all["overload-short-portal"], report: new(report.Report)}
	if marked.judge([]byte(`{"asks": [{"p99": 40}], "figures": {"rehops": 10000}}`)) == nil {
		t.Error("ten thousand moves were excused")
	}
}

func TestAMarkExcusesOnlyItsOwnKindOfViolation(t *testing.T) {
	for claim, excused := range map[string]bool{"someone waited through a minute": true, "a sound relay was replaced": false} {
		broken := &report.Promise{Violations: 9, Proofs: []report.Proof{{Claim: "someone waited"}, {Claim: claim}}}
		marked := &trial{
			terms:  terms{Bug: 1, Breaks: []string{"recovery"}, Claims: []string{"someone waited"}},
			report: &report.Report{Promises: map[string]*report.Promise{"recovery": broken}},
		}
		if err := marked.judge([]byte("{}")); (err == nil) != excused {
			t.Errorf("%s: %v", claim, err)
		}
	}
}

func TestEveryMarkNamesItsSymptom(t *testing.T) {
	all, err := loadTerms()
	if err != nil {
		t.Fatal(err)
	}
	for name, terms := range all {
		if named := len(terms.Known)+len(terms.Claims) > 0; named != (terms.Bug != 0) || (terms.Breaks == nil) != (terms.Claims == nil) {
			t.Errorf("%s: a bug needs known, or breaks and claims, and those need a bug", name)
		}
	}
}
