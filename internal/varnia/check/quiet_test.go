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

func TestASiteThatAcceptsAReplayViolatesP8WhateverItsReply(t *testing.T) {
	const scanner = "192.0.2.9:20000"
	hello := new(sitetest.OutlineOf([]byte("\x16\x03\x03\x00\x01\x0e"), false))
	for name, c := range map[string]struct {
		from       string
		at         int
		firstCopy  bool
		violations int
	}{
		"a replay":                    {scanner, 11, false, 1},
		"the first copy to arrive":    {scanner, 11, true, 0},
		"a client meanwhile":          {"192.0.2.9:20001", 11, false, 0},
		"a client later, on its port": {scanner, 16, false, 0},
	} {
		s, addr := scannedStory(t), address(relay(0))
		s.Add(history.Scanned{Addr: addr, From: scanner, Start: at(10), End: at(15), Replay: true, Unanswered: c.firstCopy, Reply: hello, Ordinary: hello})
		s.Add(history.Recognised{Addr: addr, From: c.from, At: at(c.at)})
		if p := s.judge(t).Promises["P8"]; p.Checked != 1 || p.Violations != c.violations {
			t.Errorf("%s: %+v", name, p)
		}
	}
}

func TestAFaultExcusesNoCertificateOfTheWrongLength(t *testing.T) {
	reply := func(length byte, more string) *sitetest.Outline {
		certificate := append([]byte{22, 3, 3, 0, length, 11}, make([]byte, length-1)...)
		return new(sitetest.OutlineOf(append(certificate, more...), false))
	}
	for length, violations := range map[byte]int{100: 0, 103: 0, 140: 1} {
		s := scannedStory(t)
		s.fail(scenario.Restart, 11, 12, relay(1))
		s.Add(history.Scanned{Addr: address(relay(1)), Start: at(10), End: at(15), Reply: reply(length, ""), Ordinary: reply(100, "\x16\x03\x03\x00\x01\x0c")})
		if p := s.judge(t).Promises["P8"]; p.Violations != violations {
			t.Errorf("%d bytes, against 100: %+v", length, p)
		}
	}
}

func TestAScanThatReachedNothingIsVoid(t *testing.T) {
	if void := scannedStory(t).judge(t).Void; !slices.ContainsFunc(void, func(why string) bool { return strings.HasPrefix(why, "P8") }) {
		t.Errorf("void only because %q", void)
	}
}
