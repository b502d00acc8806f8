package check

import (
	"fmt"
	"testing"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// stillBreaksTheMinute fails unless 80 s with a blocked relay are a violation, with and without some fault.
func stillBreaksTheMinute(t *testing.T, fault history.Fault) {
	s := newStory(t)
	s.Add(history.Joined{At: genesis, Who: councillor})
	s.Add(history.Blocked{At: at(5), Addr: address(relay(0))})
	s.Add(history.Ask{Client: client(0), Due: at(9), Start: at(9), End: at(90), OK: true})
	if s.judge(t).Promises[recovery].Violations != 1 {
		t.Fatal("the wait is no violation")
	}
	if s.Add(fault); s.judge(t).Promises[recovery].Violations != 1 {
		t.Error("the fault excused the wait")
	}
}

func TestAGatewaysFullDiskIsNoExcuseForTheMinute(t *testing.T) {
	stillBreaksTheMinute(t, history.Fault{Kind: scenario.DiskFull, From: at(50), Until: at(51), Who: []member{gateway}})
}

func TestAnEarlierFreezeIsNoExcuseForTheMinute(t *testing.T) {
	stillBreaksTheMinute(t, history.Fault{Kind: scenario.Freeze, From: at(1), Until: at(2), Who: []member{client(0)}, Homes: []uint64{0}})
}

func TestASlowLineIsNoExcuseForTheMinute(t *testing.T) {
	stillBreaksTheMinute(t, history.Fault{Kind: scenario.Degrade, From: at(1), Who: []member{gateway, councillor}})
}

func TestOnlyAMoveThatTheCouncilDeclinedExcusesTheMinute(t *testing.T) {
	for unheard, want := range map[bool]int{false: 0, true: 1} {
		s := newStory(t)
		s.Add(history.Joined{At: genesis, Who: councillor})
		s.Add(history.Blocked{At: at(5), Addr: address(relay(0))})
		s.Add(history.Ask{Client: client(0), Due: at(9), Start: at(9), End: at(90), OK: true})
		s.Add(history.Redeemed{Client: client(0), Start: at(50), End: at(51), Voucher: "v", Unknown: true, Unheard: unheard})
		if got := s.judge(t).Promises[recovery].Violations; got != want {
			t.Errorf("unheard %t: %d violations, want %d", unheard, got, want)
		}
	}
}

func TestFourMovesExcuseOnlyFourMinutes(t *testing.T) {
	for end, want := range map[int]int{300: 0, 320: 1} {
		s := newStory(t)
		s.Add(history.Joined{At: genesis, Who: councillor})
		s.Add(history.Blocked{At: at(5), Addr: address(relay(0))})
		for i := range freeMoves {
			s.Add(history.Redeemed{Client: client(0), Start: at(i), End: at(i + 1), Voucher: "v", Identity: history.KeyOf(key(client(100 + i)))})
		}
		s.Add(history.Ask{Client: client(0), Due: at(9), Start: at(9), End: at(end), OK: true})
		if got := s.judge(t).Promises[recovery].Violations; got != want {
			t.Errorf("until %d s: %d violations, want %d", end, got, want)
		}
	}
}

func TestASlowRelayEarnsASuccessorOnlyAfterFourMinutes(t *testing.T) {
	for seated, want := range map[int]int{60: 1, 260: 0} {
		s := newStory(t)
		s.fail(scenario.Throttle, 5, 300, relay(0))
		s.save(0, seated, s.registration(0, 6, 1))
		if got := s.judge(t).Promises["P5"].Violations; got != want {
			t.Errorf("at %d s: %d violations, want %d", seated, got, want)
		}
	}
}

func TestManyViolationsOfOneKindHideNoOther(t *testing.T) {
	p := new(report.Promise)
	j := &judge{report: &report.Report{Promises: map[string]*report.Promise{recovery: p}}}
	for i := range 10 * maxProofs {
		j.violated(recovery, fmt.Sprint("a wait from ", i))
	}
	if j.violated(recovery, "a loss"); len(p.Proofs) != maxProofs+1 || p.Proofs[maxProofs].Claim != "a loss" {
		t.Errorf("it shows %v", p.Proofs)
	}
}
