package trial

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"

	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// terms say how a trial is run, and what it must reach besides breaking no
// promise. terms.toml describes them.
type terms struct {
	File        string
	Flags       []string
	Size        int
	Control     string
	PortalCores float64 `toml:"portal_cores"`
	Bug         int
	Racy        bool
	Breaks      []string
	Claims      []string
	Most, Least map[string]float64
	Known       map[string]float64
}

//go:embed terms.toml
var termsFile string

// loadTerms returns the terms by the name of their trial.
func loadTerms() (all map[string]terms, err error) {
	meta, err := toml.Decode(termsFile, &all)
	if err == nil && len(meta.Undecoded()) > 0 {
		err = fmt.Errorf("terms.toml has unknown keys: %v", meta.Undecoded())
	}
	return all, err
}

// coreScale returns how many times more processor time portals needed in the control's run than the scenario assumes.
func (t terms) coreScale(control *report.Report) (float64, error) {
	for _, load := range control.Busiest {
		if load.Role == string(scenario.Portal) && load.Cores > 0 && t.PortalCores > 0 {
			return load.Cores / t.PortalCores, nil
		}
	}
	return 0, errors.New("there is no figure for a portal's cores")
}

// withBug returns the terms that hold in spite of the bug.
func (t terms) withBug() terms {
	most := map[string]float64{}
	maps.Copy(most, t.Most)
	maps.Copy(most, t.Known)
	t.Most = most
	return t
}

// explains reports whether the bug accounts for the ways in which a promise was broken.
func (t terms) explains(name string, p *report.Promise) bool {
	other := func(proof report.Proof) bool {
		return !slices.ContainsFunc(t.Claims, func(claim string) bool { return strings.Contains(proof.Claim, claim) })
	}
	return slices.Contains(t.Breaks, name) && !slices.ContainsFunc(p.Proofs, other)
}

// check says which limits a report.json misses. A limit on a number that is not
// there is missed, so that neither a typing error nor an empty crowd can pass.
func (t terms) check(reportJSON []byte) error {
	var report any
	if err := json.Unmarshal(reportJSON, &report); err != nil {
		return err
	}
	var missed []error
	limit := func(limits map[string]float64, word string, within func(value, limit float64) bool) {
		for _, path := range slices.Sorted(maps.Keys(limits)) {
			values := numbersAt(report, strings.Split(path, "."))
			if len(values) == 0 {
				missed = append(missed, fmt.Errorf("the report has no %s", path))
			}
			for _, v := range values {
				if !within(v, limits[path]) {
					missed = append(missed, fmt.Errorf("%s is %.4g, and must be at %s %v", path, v, word, limits[path]))
				}
			}
		}
	}
	limit(t.Most, "most", func(value, limit float64) bool { return value <= limit })
	limit(t.Least, "least", func(value, limit float64) bool { return value >= limit })
	return errors.Join(missed...)
}

// numbersAt returns the numbers at a path in decoded JSON.
func numbersAt(node any, path []string) (found []float64) {
	if len(path) == 0 {
		switch node := node.(type) {
		case float64:
			return []float64{node}
		case nil: // a wait that never ended
			return []float64{math.Inf(1)}
		}
		return nil
	}
	switch node := node.(type) {
	case map[string]any:
		child, ok := node[path[0]]
		ofNobody := len(path) == 1 && node["count"] == 0.0 // A group of no asks has no waits.
		if ok && !ofNobody {
			return numbersAt(child, path[1:])
		}
	case []any:
		for i, child := range node {
			if path[0] == "*" || path[0] == strconv.Itoa(i) {
				found = append(found, numbersAt(child, path[1:])...)
			}
		}
	}
	return found
}
