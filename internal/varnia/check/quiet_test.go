package check

import (
	"slices"
	"strings"
	"testing"

	"example.com/hopscotch/internal/carrier/tls/site/sitetest"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

func scannedStory(t *testing.T) *story {
	s := newStory(t)
	s.Run.Scenario += "\ncensor = {strategies = [\"scan\"]}"
	return s
}

func TestP8(t *testing.T) {
	well, restarted := address(relay(0)), address(relay(1))
	hello, alert, nothing := new(sitetest.OutlineOf([]byte("\x16\x03\x03\x00\x01\x0e"), false)), new(sitetest.OutlineOf([]byte("\x15\x03\x03\x00\x02\x02P"), true)), new(sitetest.Outline)
	for name, c := range map[string]struct {
		scan                       history.Scanned
		checked, violations, apart int
	}{
		"silence":                        {history.Scanned{Addr: well}, 1, 0, 0},
		"an answer":                      {history.Scanned{Addr: well, Answered: true}, 1, 1, 0},
		"an ingress's answer":            {history.Scanned{Addr: ingress, Answered: true}, 1, 1, 0},
		"a close":                        {history.Scanned{Addr: well, Closed: true}, 1, 1, 0},
		"a close in a crash":             {history.Scanned{Addr: restarted, Closed: true}, 0, 0, 0},
		"a second answer, after a crash": {history.Scanned{Addr: restarted, Replay: true, Answered: true}, 1, 1, 0},
		"a site's reply":                 {history.Scanned{Addr: well, Reply: hello, Ordinary: hello}, 1, 0, 0},
		"a site's silence":               {history.Scanned{Addr: well, Reply: nothing, Ordinary: hello}, 1, 1, 0},
		"a site's silence in a crash":    {history.Scanned{Addr: restarted, Reply: nothing, Ordinary: hello}, 0, 0, 0},
		"an odd reply, even in a crash":  {history.Scanned{Addr: restarted, Reply: alert, Ordinary: hello}, 1, 1, 0},
		"an odd reply to a first copy":   {history.Scanned{Addr: well, Unanswered: true, Reply: alert, Ordinary: hello}, 1, 1, 0},
		"a first answer":                 {history.Scanned{Addr: well, Replay: true, Unanswered: true, Answered: true}, 0, 0, 1},
	} {
		s := scannedStory(t)
		s.fail(scenario.Restart, 11, 12, relay(1))
		c.scan.Start, c.scan.End = at(10), at(15)
		s.Add(c.scan)
		if p := s.judge(t).Promises["P8"]; p.Checked != c.checked || p.Violations != c.violations || p.Apart != c.apart {
			t.Errorf("%s: %+v", name, p)
		}
	}
}

func TestAScanThatReachedNothingIsVoid(t *testing.T) {
	if void := scannedStory(t).judge(t).Void; !slices.ContainsFunc(void, func(why string) bool { return strings.HasPrefix(why, "P8") }) {
		t.Errorf("void only because %q", void)
	}
}
