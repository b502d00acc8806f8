package check

import (
	"testing"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// filter puts relay 0 on UDP and the rest on TCP, and a fault on the lines of clients 0 and 1.
func (s *story) filter(kind scenario.Kind, carrier string) {
	for i, e := range s.Joined {
		if s.Joined[i].Carrier = "tcp"; e.Who == relay(0) {
			s.Joined[i].Carrier = "udp"
		}
	}
	s.Add(history.Fault{Kind: kind, From: at(5), Carrier: carrier, Who: []member{client(0), client(1)}, Homes: []uint64{0, 1}})
}

func TestWhatALineExcuses(t *testing.T) {
	for _, c := range []struct {
		kind              scenario.Kind
		cutOff, mistaken  int
		failuresToConnect int
	}{
		{kind: scenario.BlockCarrier, cutOff: 1, mistaken: 2, failuresToConnect: 3},
		{kind: scenario.Freeze, cutOff: 2, mistaken: 3, failuresToConnect: 1},
	} {
		s := newStory(t)
		s.filter(c.kind, "udp")
		s.Add(history.Joined{At: genesis, Who: member{Role: scenario.Council}}) // With none, no minute is calm.
		for i := range 3 {
			s.Add(history.Ask{Client: client(i), Home: uint64(i), Due: at(9), Start: at(9), End: at(129)})
			s.Add(history.Redeemed{
				Client: client(i), Start: at(10), End: at(11), Voucher: "v", Home: 5,
				From: history.KeyOf(key(client(i))), Identity: history.KeyOf(key(client(100 + i))),
			})
			s.Add(s.lookup(i, 20, i))
		}
		r := s.judge(t)
		if got, want := r.Asks[0].Stranded, report.Ratio(c.cutOff, 3); got != want {
			t.Errorf("%s: %v are stranded, want %v", c.kind, got, want)
		}
		if got := r.Figures["mistaken_rehops"]; got != number(c.mistaken) {
			t.Errorf("%s: %v moves were mistaken, want %d", c.kind, got, c.mistaken)
		}
		if got := r.Promises[recovery].Violations; got != c.failuresToConnect {
			t.Errorf("%s: %d waits are violations, want %d", c.kind, got, c.failuresToConnect)
		}
	}
}

func TestClientsWhoNeverAskAreCutOffToo(t *testing.T) {
	for kind, served := range map[scenario.Kind]int{scenario.BlockCarrier: 5, scenario.Freeze: 4} {
		s := newStory(t)
		s.filter(kind, "udp")
		s.Add(history.Status{At: at(12), Relay: relay(0), Reserve: true})
		r := s.judge(t)
		if want := report.Ratio(served, homes); r.Served.Final != want {
			t.Errorf("%s: %v are served, want %v", kind, r.Served.Final, want)
		}
		if r.Figures["sound_relays_retired"] != 1 {
			t.Errorf("%s excuses retiring a relay that others can reach", kind)
		}
	}
}

func TestTheCostliestPerson(t *testing.T) {
	s := newStory(t)
	s.Add(history.Ask{Client: client(0), Due: at(9), Start: at(9), End: at(10), OK: true})
	for _, identity := range []history.Key{"a", "a", "b"} {
		s.Add(history.Redeemed{Client: client(0), Identity: identity, Voucher: "v"})
	}
	s.Add(history.Redeemed{Client: client(0), Identity: "refused", Voucher: "v", Unknown: true})
	s.Add(s.lookup(0, 20, 6, 7))
	sybil := s.lookup(1, 20, 8, 9, 10, 11)
	sybil.Client.Role = history.Sybil
	s.Add(sybil)
	if f := s.judge(t).Figures; f["most_vouchers_spent"] != 2 || f["most_relays_learned"] != 3 {
		t.Errorf("%v vouchers and %v relays, want 2 and 3", f["most_vouchers_spent"], f["most_relays_learned"])
	}
}
