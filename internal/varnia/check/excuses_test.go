package check

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/varnia/history"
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
	knownbug.Open(t, 1223, "the fault excused the wait")
	stillBreaksTheMinute(t, history.Fault{Kind: scenario.DiskFull, From: at(50), Until: at(51), Who: []member{gateway}})
}

func TestAnEarlierFreezeIsNoExcuseForTheMinute(t *testing.T) {
	knownbug.Open(t, 1226, "the fault excused the wait")
	stillBreaksTheMinute(t, history.Fault{Kind: scenario.Freeze, From: at(1), Until: at(2), Who: []member{client(0)}, Homes: []uint64{0}})
}
