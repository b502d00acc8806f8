package check

import (
	"testing"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

var councillor = member{Role: scenario.Council}

func TestABlockIsNoExcuseForTheMinute(t *testing.T) {
	for _, c := range []struct{ blocked, movesAt, want int }{{0, 50, 0}, {0, 80, 1}, {1, 50, 1}} {
		s := newStory(t)
		s.Add(history.Joined{At: genesis, Who: councillor}) // With none, no minute is calm.
		s.Add(history.Blocked{At: at(5), Addr: address(relay(c.blocked))})
		s.Add(history.Ask{Client: client(0), Due: at(9), Start: at(9), End: at(90), OK: true})
		s.Add(history.Redeemed{Client: client(0), Start: at(c.movesAt), End: at(c.movesAt + 1), Voucher: "v", Home: 5, Identity: history.KeyOf(key(client(100)))})
		if got := s.judge(t).Promises[recovery].Violations; got != c.want {
			t.Errorf("with relay %d blocked and a move at %v s there are %d violations, want %d", c.blocked, c.movesAt, got, c.want)
		}
	}
}

func TestNodesThatAShardCanSpareAreNoExcuseForTheMinute(t *testing.T) {
	for paused, want := range map[int]int{3: 1, 4: 0} {
		s := newStory(t)
		s.Add(history.Joined{At: genesis, Who: councillor})
		s.fail(scenario.Pause, 5, 100, s.holders(paused)...)
		s.Add(history.Ask{Client: client(0), Due: at(9), Start: at(9), End: at(90), OK: true})
		if got := s.judge(t).Promises[recovery].Violations; got != want {
			t.Errorf("with %d replicas paused there are %d violations, want %d", paused, got, want)
		}
	}
}
