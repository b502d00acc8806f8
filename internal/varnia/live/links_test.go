package live

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyRunsOfLostProbesAreFailures(t *testing.T) {
	zero := time.Unix(1000, 0)
	// One probe a second, from 7 s before time zero. An x was never echoed.
	for probes, want := range map[string]string{
		".....................": "",
		"xxxxxxx..............": "",
		"........xxxxx.xxxxx..": "",
		".........xxxxxx......": "1-8",
		"..............xxxxxxx": "6-15",
	} {
		var sent []time.Time
		var echoed []bool
		for i, fate := range probes {
			sent, echoed = append(sent, zero.Add(time.Duration(i-7)*time.Second)), append(echoed, fate == '.')
		}
		got := ""
		for _, f := range failures(sent, echoed, zero, sent[len(sent)-1]) {
			got += fmt.Sprint(f.From.Sub(zero).Seconds(), "-", f.Until.Sub(zero).Seconds())
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", probes, got, want)
		}
	}
}
