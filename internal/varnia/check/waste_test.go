package check

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

func (s *story) judge(t *testing.T) *report.Report {
	t.Helper()
	s.Sort()
	r, err := Judge(&s.History)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestOnlySoundRelaysCountAsWasted(t *testing.T) {
	s := newStory(t)
	s.fail(scenario.Kill, 5, 5000, relay(1))
	s.Add(history.Blocked{At: at(5), Addr: address(relay(2))})
	s.corrupt([]member{relay(3)})
	for i := range 4 {
		move := history.Redeemed{
			Client: client(i), Start: at(10), End: at(11), Voucher: "v", Home: 5,
			From: history.KeyOf(key(client(i))), Identity: history.KeyOf(key(client(100 + i))),
		}
		s.Add(move)
		s.Add(move) // One voucher counts once.
		s.Add(history.Status{At: at(12), Relay: relay(i), Reserve: true})
	}
	s.Add(history.Status{At: at(12), Relay: relay(4), Reserve: true})
	s.Add(history.Status{At: at(99), Relay: relay(4)})
	s.Add(history.Status{At: at(12), Relay: relay(homes), Reserve: true}) // It never had users.

	figures := s.judge(t).Figures
	for name, want := range map[string]report.Number{"rehops": 4, "mistaken_rehops": 1, "sound_relays_retired": 1} {
		if figures[name] != want {
			t.Errorf("%s is %v, want %v", name, figures[name], want)
		}
	}
}

func TestEveryRelayThatHadUsersCanCountAsRetired(t *testing.T) {
	const newHome, spare = homes, homes
	for name, c := range map[string]struct {
		spoil func(*story)
		want  report.Number
	}{
		"a successor":                                    {func(s *story) { s.Add(s.lookup(0, 20, spare)) }, 1},
		"a spare that was seated after the end":          {func(s *story) { s.Add(s.lookup(0, 10_000, spare)) }, 0},
		"the relay of a home that was opened in the run": {func(s *story) { s.Add(s.lookup(newHome, 20, spare)) }, 1},
		"that of an open home that somebody joined": {func(s *story) {
			s.Add(history.Home{ID: newHome, Secret: new(seed(newHome))[:], Relay: relay(spare)})
			s.Add(history.Redeemed{Client: client(999), Start: at(10), End: at(11), Voucher: "v", Home: newHome, Identity: "a newcomer's"})
		}, 1},
		"that of one that nobody joined": {func(s *story) {
			s.Add(history.Home{ID: newHome, Secret: new(seed(newHome))[:], Relay: relay(spare)})
		}, 0},
	} {
		s := newStory(t)
		c.spoil(s)
		s.Add(history.Status{At: at(30), Relay: relay(spare), Reserve: true})
		if got := s.judge(t).Figures["sound_relays_retired"]; got != c.want {
			t.Errorf("%s: %v are retired, want %v", name, got, c.want)
		}
	}
}

func TestAMoveThatNamesNoIdentityCounts(t *testing.T) {
	s := newStory(t)
	s.Add(history.Redeemed{Client: client(0), Start: at(10), End: at(11), Voucher: "v", Home: 5, Identity: "second"})
	s.Add(history.Redeemed{Client: client(999), Start: at(10), End: at(11), Voucher: "w", Home: 5, Identity: "a newcomer's"})
	if figures := s.judge(t).Figures; figures["rehops"] != 1 || figures["mistaken_rehops"] != 1 {
		t.Errorf("%v moves, %v of them mistaken", figures["rehops"], figures["mistaken_rehops"])
	}
}

func TestServerCPULeavesOutRelays(t *testing.T) {
	s := newStory(t)
	for _, m := range []member{gateway, portal, relay(0)} {
		s.Add(history.Load{Who: m, CPU: time.Second})
	}
	for i := range 4 {
		s.Add(history.Ask{Client: client(i), Due: at(1), Start: at(1), End: at(2), OK: true})
	}
	if got := s.judge(t).Figures["server_cpu_per_ask_s"]; got != 0.5 {
		t.Errorf("got %v s an ask, want 0.5", got)
	}
}
