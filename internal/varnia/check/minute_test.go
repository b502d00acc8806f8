package check

import (
	"net/netip"
	"testing"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

func TestABlockIsNoExcuseForTheMinute(t *testing.T) {
	for movesAt, want := range map[int]int{50: 0, 80: 1} {
		s := newStory(t)
		s.Add(history.Joined{At: genesis, Who: member{Role: scenario.Council}}) // With none, no minute is calm.
		s.Add(history.Blocked{At: at(5), Addr: netip.MustParseAddrPort("192.0.2.1:1")})
		s.Add(history.Ask{Client: client(0), Due: at(9), Start: at(9), End: at(90), OK: true})
		s.Add(history.Redeemed{Client: client(0), Start: at(movesAt), End: at(movesAt + 1), Voucher: "v", Home: 5, Identity: history.KeyOf(key(client(100)))})
		if got := s.judge(t).Promises[recovery].Violations; got != want {
			t.Errorf("with a move at %v s there are %d violations, want %d", movesAt, got, want)
		}
	}
}
