package check

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// pay has a founding client leave its home at 100 s.
func (s *story) pay(i int) {
	s.Add(history.Redeemed{
		Client: client(i), Start: at(100), End: at(101), Voucher: "v", Home: 5,
		From: history.KeyOf(key(client(i))), Identity: history.KeyOf(key(client(100 + i))),
	})
}

func TestAMistakenPaymentIsAViolationUnlessALimitShows(t *testing.T) {
	line := func(kind scenario.Kind, carrier string, from, until int) func(*story) {
		return func(s *story) {
			s.filter(kind, carrier)
			f := &s.Faults[len(s.Faults)-1]
			f.From, f.Until = at(from), at(until)
		}
	}
	lossy := func(loss float64) func(*story) {
		return func(s *story) {
			s.Add(history.Fault{Kind: scenario.Degrade, From: at(50), Loss: loss, Who: []member{client(0), client(1)}})
			s.Add(history.Ask{Client: client(0), Due: at(90), Start: at(90), End: at(102)})
		}
	}
	waitFrom := func(from int) func(*story) {
		return func(s *story) { s.Add(history.Ask{Client: client(0), Due: at(from), Start: at(from), End: at(102)}) }
	}
	for name, c := range map[string]struct {
		befall            func(*story)
		violations, apart int
	}{
		"nothing is wrong":                 {func(*story) {}, 1, 0},
		"the relay is blocked":             {func(s *story) { s.Add(history.Blocked{At: at(90), Addr: address(relay(0))}) }, 0, 0},
		"it is dead":                       {func(s *story) { s.fail(scenario.Kill, 90, 5000, relay(0)) }, 0, 0},
		"its line is out for two seconds":  {func(s *story) { s.fail(scenario.Partition, 99, 101, relay(0)) }, 1, 0},
		"it is just back, and not listed":  {func(s *story) { s.fail(scenario.Restart, 60, 98, relay(0)) }, 0, 0},
		"it has long been back":            {func(s *story) { s.fail(scenario.Restart, 20, 60, relay(0)) }, 1, 0},
		"its portal is down":               {func(s *story) { s.fail(scenario.Kill, 10, 5000, portal) }, 1, 0},
		"the client's whole line was out":  {func(s *story) { s.fail(scenario.Partition, 80, 99, client(0)) }, 1, 0},
		"its carrier was blocked for 8 s":  {line(scenario.BlockCarrier, "udp", 91, 99), 0, 1},
		"another of the same look was":     {line(scenario.BlockCarrier, "punch", 91, 99), 0, 1},
		"and still is":                     {line(scenario.BlockCarrier, "punch", 91, 200), 0, 0},
		"for 4 s":                          {line(scenario.BlockCarrier, "udp", 95, 99), 1, 0},
		"long ago":                         {line(scenario.BlockCarrier, "udp", 10, 60), 1, 0},
		"another carrier was":              {line(scenario.BlockCarrier, "tcp", 91, 99), 1, 0},
		"the line has frozen for 40 s":     {line(scenario.Freeze, "", 60, 200), 1, 0},
		"doubt has lasted five minutes":    {waitFrom(-200), 0, 1},
		"four":                             {waitFrom(-140), 1, 0},
		"a fifth of packets are lost":      {lossy(0.2), 0, 1},
		"a twentieth":                      {lossy(0.05), 1, 0},
		"a fifth, and two pay in few asks": {func(s *story) { lossy(0.2)(s); s.pay(1) }, 1, 1},
	} {
		s := newStory(t)
		c.befall(s)
		s.pay(0)
		if got := s.judge(t).Promises[vouchers]; got.Violations != c.violations || got.Apart != c.apart {
			t.Errorf("%s: %d violations and %d apart, want %d and %d", name, got.Violations, got.Apart, c.violations, c.apart)
		}
	}
}

func TestLeavingARelayThatIsJustBackCountsAgainstATrialsTerms(t *testing.T) {
	s := newStory(t)
	s.fail(scenario.Restart, 60, 98, relay(0))
	s.pay(0)
	if mistaken := s.judge(t).Figures["mistaken_rehops"]; mistaken != 1 {
		t.Errorf("%v moves were mistaken", mistaken)
	}
}

func TestAMoveToTheLookThatWasLostIsAViolation(t *testing.T) {
	for name, c := range map[string]struct {
		given, rest       string // the carriers of the new home's relay, and of the ten others
		violations, apart int
	}{
		"another look":                 {"tcp", "tcp", 0, 0},
		"the same carrier":             {"udp", "tcp", 1, 0},
		"another carrier of that look": {"punch", "tcp", 1, 0},
		"no relay has another look":    {"punch", "udp", 0, 1},
	} {
		s := newStory(t)
		s.filter(scenario.BlockCarrier, "udp")
		for i, e := range s.Joined {
			if e.Who == relay(5) {
				s.Joined[i].Carrier = c.given
			} else if e.Who != relay(0) {
				s.Joined[i].Carrier = c.rest
			}
		}
		s.pay(0)
		shown := s.lookup(5, 101, 5)
		shown.Client, shown.Identity = client(0), history.KeyOf(key(client(100)))
		s.Add(shown)
		if got := s.judge(t).Promises[vouchers]; got.Violations != c.violations || got.Apart != c.apart {
			t.Errorf("%s: %d violations and %d apart, want %d and %d", name, got.Violations, got.Apart, c.violations, c.apart)
		}
	}
}

func TestALineThatDropsTLSIsAReasonToLeaveOnlyARelayThatSpeaksIt(t *testing.T) {
	for carrier, violations := range map[string]int{"tls": 0, "web": 0, "tcp": 1} {
		s := newStory(t)
		s.filter(scenario.BlockCarrier, "tls")
		s.Joined[slices.IndexFunc(s.Joined, func(e history.Joined) bool { return e.Who == relay(0) })].Carrier = carrier
		s.pay(0)
		if got := s.judge(t).Promises[vouchers].Violations; got != violations {
			t.Errorf("on %s: %d violations, want %d", carrier, got, violations)
		}
	}
}
