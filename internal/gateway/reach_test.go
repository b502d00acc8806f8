package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

func TestWhoMustReachAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster := &record.Roster{Members: make([]record.Member, 7), Threshold: 5, Extension: record.Rules}
		up, members := time.Duration(0), 0
		c := &callers{councilUpFor: func() time.Duration { return up }, depositors: func(time.Duration) int { return members }}
		expect := func(when string, want error) {
			t.Helper()
			if got := c.check(roster); got != want {
				t.Errorf("%s: got %v, want %v", when, got, want)
			}
		}
		expect("at its start", errUnreached)
		c.called.note()
		expect("with the council down", nil)
		up = time.Second
		expect("with the council just back", nil)
		up, members = time.Hour, 2
		expect("reached only by members that may be hostile", errNoMembers)
		members = 3
		expect("shunned by two of the five that are up", nil)
		time.Sleep(unreachedAfter)
		members = 0
		expect("once its port has closed", errUnreached)
		c.crowded.note()
		expect("in a flood", nil)
	})
}
