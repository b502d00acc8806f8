//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
)

// A test asks whether a feature has a value from low to high.
type test struct {
	feature
	low, high int
}

// A rule matches a flow that passes all its tests.
type rule []test

func (t test) passes(o observation) bool {
	return slices.ContainsFunc(o[t.feature], func(v int) bool { return t.low <= v && v <= t.high })
}

func (r rule) matches(flows []observation) (n int) {
	for _, o := range flows {
		if !slices.ContainsFunc(r, func(t test) bool { return !t.passes(o) }) {
			n++
		}
	}
	return n
}

func (r rule) String() string {
	var parts []string
	for _, t := range r {
		part := fmt.Sprint(t.feature, " is ", t.low)
		if t.high > t.low {
			part += fmt.Sprint(" to ", t.high)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", and ")
}

// A candidate is a test, and the flows that pass it, as sets of bits.
type candidate struct {
	test
	ours, others []uint
}

func passing(t test, flows []observation) []uint {
	set := make([]uint, len(flows)/bits.UintSize+1)
	for i, o := range flows {
		if t.passes(o) {
			set[i/bits.UintSize] |= 1 << (i % bits.UintSize)
		}
	}
	return set
}

func inBoth(a, b []uint) (n int) {
	for i := range a {
		n += bits.OnesCount(a[i] & b[i])
	}
	return n
}

// candidates returns the tests that at least three of our flows pass. A size's
// range is at most width bytes wide, and any other value must be exact.
func candidates(ours, others []observation, width int) (all []candidate) {
	values := map[feature][]int{}
	for _, o := range ours {
		for f, v := range o {
			values[f] = append(values[f], v...)
		}
	}
	for _, f := range slices.SortedFunc(maps.Keys(values), func(a, b feature) int { return cmp.Compare(a.String(), b.String()) }) {
		sorted := slices.Sorted(slices.Values(values[f]))
		tests := map[test]bool{}
		for _, v := range sorted {
			switch {
			case !f.isSize():
				tests[test{f, v, v}] = true
			case width != anyWidth:
				tests[test{f, v, v + width - 1}] = true
			}
		}
		if f.isSize() && width == anyWidth {
			const steps = 10
			for low := range steps {
				for high := low + 1; high <= steps; high++ {
					tests[test{f, sorted[low*(len(sorted)-1)/steps], sorted[high*(len(sorted)-1)/steps]}] = true
				}
			}
		}
		for t := range tests {
			if set := passing(t, ours); inBoth(set, set) >= 3 {
				all = append(all, candidate{t, set, passing(t, others)})
			}
		}
	}
	return all
}

const anyWidth = 0

// learn returns the rules of one or two tests that match the most of our flows
// and none of the others, best first.
func learn(ours, others []observation, width, keep int) []rule {
	type scored struct {
		rule
		found int
	}
	var best []scored
	floor := 2
	all := candidates(ours, others, width)
	for i, a := range all {
		for j, b := range all[i:] {
			found := inBoth(a.ours, b.ours)
			if found <= floor || inBoth(a.others, b.others) > 0 {
				continue
			}
			r := rule{a.test}
			if j > 0 {
				// A second test that is not needed would only fill the list with near copies.
				if inBoth(a.others, a.others) == 0 || inBoth(b.others, b.others) == 0 {
					continue
				}
				r = append(r, b.test)
			}
			best = append(best, scored{r, found})
			slices.SortStableFunc(best, func(x, y scored) int { return y.found - x.found })
			if len(best) > keep {
				best, floor = best[:keep], best[keep-1].found
			}
		}
	}
	var rules []rule
	for _, s := range best {
		rules = append(rules, s.rule)
	}
	return rules
}
