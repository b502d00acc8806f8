package council

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/bundler"
	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestACouncilThatMakesOnlyEmptyBlocksIsStalled(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		network := newWorld(t, 1, testParams()).network
		first, err := state.New(*network.Roster())
		if err != nil {
			t.Fatal(err)
		}
		m := member.NewMachine(network, first, bundler.New(bundler.Config{}), func() func(*state.Effects) { return func(*state.Effects) {} }, func(*state.Effects) {})
		for began := time.Now(); time.Since(began) <= stalledAfter; time.Sleep(time.Second) {
			m.Apply([32]byte{}, nil)
		}
		if age := m.BlockAge(); age <= stalledAfter {
			t.Errorf("it counts as having decided something %v ago", age)
		}
	})
}

func TestARestartDoesNotHideAStall(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		w.runAndBackUp()
		time.Sleep(2 * time.Minute)
		age := func() (seconds float64) {
			page := httptest.NewRecorder()
			w.members[0].metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
			_, value, _ := strings.Cut(page.Body.String(), "\nhopscotch_council_commit_age_seconds ")
			must(fmt.Sscan(value, &seconds))
			return seconds
		}
		w.start(w.members[:2]...)
		if time.Sleep(10 * time.Second); age() < 120 {
			t.Errorf("the last decision counts as %v s old", age())
		}
		w.start(w.members[2:4]...)
		w.await("the stall is over", func() bool { return age() < 10 })
	})
}
