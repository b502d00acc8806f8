package main

import (
	"fmt"
	"strings"
	"testing"
)

// Each story ends with an offer at 100 s, from a home that has had relay-01 since 10 s. It is spent at 105 s.
func TestWhatExcusesASpentOffer(t *testing.T) {
	doubtful := complaint{Time: 100_000, Tried: [][]byte{[]byte("relay-01")}}
	certain := complaint{Time: 100_000, Tried: doubtful.Tried, Certain: true}
	download := event{Kind: "download"}
	lookup := func(at int64, relay string) event {
		return event{Kind: "real-lookup", Who: "real", T0: at, T1: at, Found: []string{fmt.Sprintf(`{"Relays": [{"Address": %q}]}`, relay)}}
	}
	fault := func(kind string) event {
		return event{Kind: "fault", Who: "relay-01", Note: kind, T0: 45_000, T1: 200_000, Gateway: &answer{Time: 45_000, Hint: 200_000}}
	}
	copied := func(at int64) event { return event{Kind: "copy", Who: "council-01", T0: at} }
	restored := func(at int64) event { return event{Kind: "phase", Note: "after the restore", T0: at} }
	for name, story := range map[string]struct {
		complaint complaint
		successor int64 // when relay-02 was first seen, if ever
		events    []event
		want      string
	}{
		"a certain complaint":           {certain, 0, nil, ""},
		"a doubtful one":                {doubtful, 0, nil, notCertain},
		"a real client stays":           {doubtful, 0, []event{download, lookup(20_000, "relay-01"), lookup(110_000, "relay-01")}, notCertain},
		"it leaves":                     {doubtful, 0, []event{download, lookup(80_000, "relay-01"), lookup(82_000, "relay-09")}, ""},
		"it left long ago":              {doubtful, 0, []event{download, lookup(20_000, "relay-01"), lookup(22_000, "relay-09")}, notCertain},
		"it leaves later":               {doubtful, 0, []event{download, lookup(110_000, "relay-01"), lookup(112_000, "relay-09")}, notCertain},
		"it leaves another relay":       {doubtful, 0, []event{download, lookup(80_000, "relay-08"), lookup(82_000, "relay-09")}, notCertain},
		"it is blocked, and may pay":    {doubtful, 0, []event{download, lookup(20_000, "relay-01"), fault("block")}, ""},
		"it is elsewhere in a block":    {doubtful, 0, []event{download, lookup(20_000, "relay-09"), fault("block")}, notCertain},
		"it is elsewhere in a death":    {certain, 102_000, []event{download, lookup(20_000, "relay-09"), fault("kill")}, replaced},
		"the copy has the relay":        {doubtful, 0, []event{copied(20_000), restored(50_000)}, notCertain},
		"the copy lacks it":             {doubtful, 0, []event{copied(5_000), restored(50_000)}, ""},
		"the restore is yet to come":    {doubtful, 0, []event{copied(5_000), restored(150_000)}, notCertain},
		"seated since the restore":      {doubtful, 0, []event{copied(1_000), restored(5_000)}, notCertain},
		"a forgotten relay is untried":  {certain, 30_000, []event{copied(20_000), restored(50_000)}, ""},
		"a remembered relay is untried": {certain, 30_000, []event{copied(40_000), restored(50_000)}, notTried},
		"replaced since the restore":    {certain, 102_000, []event{copied(20_000), restored(40_000), fault("kill")}, replaced},
		"stale, after a restore":        {complaint{Time: -100_000, Certain: true}, 0, []event{copied(5_000), restored(50_000)}, notPresent},
	} {
		h := &home{relays: []sighting{{"relay-01", 10_000}}}
		if story.successor != 0 {
			h.relays = append(h.relays, sighting{"relay-02", story.successor})
		}
		c := &checker{
			verdict: &verdict{counts: map[string]int{}, violations: map[string][]string{}},
			events:  map[string][]event{}, faults: map[string][]event{}, homeOf: map[string]*home{"old": h},
			names: map[string]string{"relay-01": "relay-01", "relay-02": "relay-02"},
			regs:  map[string]*registration{"": {relay: []byte("relay-01"), sealed: []byte("sealed")}},
			addrs: map[string]string{"sealed": "relay-01"},
		}
		offer := event{Kind: "offer", Who: "spare", From: "old", T0: 100_000, Complaint: &story.complaint}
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
