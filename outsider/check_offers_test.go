package main

import (
	"strings"
	"testing"
)

// Each story ends with an offer at 100 s, from a home that has had relay-01 since 10 s. It is spent at 105 s.
func TestWhatExcusesASpentOffer(t *testing.T) {
	k := move{Time: 100_000, Relay: []byte("relay-01")}
	fault := func(kind string, from, to int64) event {
		return event{Kind: "fault", Who: "relay-01", Note: kind, T0: from, T1: to, Gateway: &answer{Time: from, Hint: to}}
	}
	death, pause := fault("kill", 45_000, 200_000), fault("stop", 99_500, 100_200)
	copied := func(at int64) event { return event{Kind: "copy", Who: "council-01", T0: at} }
	restored := func(at int64) event { return event{Kind: "phase", Note: "after the restore", T0: at} }
	for name, story := range map[string]struct {
		move      move
		successor int64 // when relay-02 was first seen, if ever
		events    []event
		want      string
	}{
		"a responsive relay":            {k, 0, nil, ""},
		"it was said to be gone":        {move{k.Time, k.Relay, forVacancy}, 0, nil, notTried},
		"a blocked one":                 {k, 0, []event{fault("block", 99_500, 100_200)}, ""},
		"it was paused when dialled":    {k, 0, []event{pause}, wasAway},
		"it was paused earlier":         {k, 0, []event{fault("stop", 98_000, 98_700)}, ""},
		"it is dead, with no successor": {k, 0, []event{death}, ""},
		"it is dead, with a successor":  {k, 102_000, []event{death}, replaced},
		"the copy has the relay":        {k, 0, []event{pause, copied(20_000), restored(50_000)}, wasAway},
		"the copy lacks it":             {k, 0, []event{pause, copied(5_000), restored(50_000)}, ""},
		"the restore is yet to come":    {k, 0, []event{pause, copied(5_000), restored(150_000)}, wasAway},
		"seated since the restore":      {k, 0, []event{pause, copied(1_000), restored(5_000)}, wasAway},
		"a forgotten relay is untried":  {k, 30_000, []event{copied(20_000), restored(50_000)}, ""},
		"a remembered relay is untried": {k, 30_000, []event{copied(40_000), restored(50_000)}, notTried},
		"replaced since the restore":    {k, 102_000, []event{copied(20_000), restored(40_000), death}, replaced},
		"stale, after a restore":        {move{Time: -100_000}, 0, []event{copied(5_000), restored(50_000)}, notPresent},
	} {
		h := &home{relays: []sighting{{"relay-01", 10_000}}}
		if story.successor != 0 {
			h.relays = append(h.relays, sighting{"relay-02", story.successor})
		}
		c := &checker{
			decision: &decision{counts: map[string]int{}, violations: map[string][]string{}},
			events:   map[string][]event{}, faults: map[string][]event{}, homeOf: map[string]*home{"old": h},
			names: map[string]string{"relay-01": "relay-01", "relay-02": "relay-02"},
			regs:  map[string]*registration{"": {relay: []byte("relay-01"), sealed: []byte("sealed")}},
			addrs: map[string]string{"sealed": "relay-01"},
		}
		offer := event{Kind: "offer", Who: "spare", From: "old", T0: 100_000, Move: &story.move}
		spent := event{Kind: "redeem", Who: "spare", Note: "offered", T1: 105_000, Answers: []answer{{Home: []byte{1}}}}
		for _, e := range append(story.events, offer, spent) {
			c.events[e.Kind] = append(c.events[e.Kind], e)
			if e.Kind == "fault" {
				c.faults[e.Who] = append(c.faults[e.Who], e)
			}
		}
		c.offers()
		got := strings.Join(c.violations[withoutCause], "")
		if (got == "") != (story.want == "") || !strings.HasSuffix(got, story.want) {
			t.Errorf("%s: got %q, want %q", name, got, story.want)
		}
	}
}

// The relay is paused from 100 s to 100.7 s.
func TestAFactMustNotHideAnOutage(t *testing.T) {
	for _, story := range []struct {
		since, heard, gap int64
		hides             bool
	}{{90_000, 105_000, 300, true}, {90_000, 105_000, 800, false}, {100_700, 105_000, 300, false}, {90_000, 99_900, 300, false}} {
		said := answer{Run: &run{[]byte("key"), story.since, story.heard, story.gap}}
		c := &checker{
			decision: &decision{counts: map[string]int{}, violations: map[string][]string{}},
			events:   map[string][]event{"check": {{Who: "asker", Answers: []answer{said}}}},
			faults:   map[string][]event{"relay-01": {{Note: "stop", Gateway: &answer{Time: 100_000, Hint: 100_700}}}},
			homeOf:   map[string]*home{"asker": {relays: []sighting{{"address", 10_000}}}},
			names:    map[string]string{"address": "relay-01"},
			regs:     map[string]*registration{"": {relay: []byte("key"), sealed: []byte("sealed")}},
			addrs:    map[string]string{"sealed": "address"},
		}
		if c.facts(); len(c.violations[falseFact]) > 0 != story.hides {
			t.Errorf("%+v: got %q", story, c.violations)
		}
	}
}
