package testbed_test

import (
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// run runs one case of a test.
func run(t *testing.T, name string, plan testbed.Plan, test func(*testbed.World)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		testbed.Run(t, plan, test)
	})
}

func TestABlockedPersonPaysOnceForOneRelay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		plan  testbed.Plan
		block func(*testbed.World, ...*testbed.Server) func()
	}{
		"silently":         {testbed.Plan{}, (*testbed.World).Block},
		"by resets":        {testbed.Plan{}, (*testbed.World).BlockWithResets},
		"on udp":           {testbed.Plan{Carrier: kinds.UDP}, (*testbed.World).Block},
		"on tls":           {testbed.Plan{Carrier: kinds.TLS}, (*testbed.World).Block},
		"four members":     {testbed.Plan{Members: 4}, (*testbed.World).Block},
		"one of each role": {testbed.Plan{Nodes: 1, Gateways: 1, Portals: 1}, (*testbed.World).Block},
	} {
		run(t, name, c.plan, func(w *testbed.World) {
			p := w.People[0]
			c.block(w, p.Relay())
			p.AwaitRelay(time.Minute)
			time.Sleep(time.Minute)
			w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
		})
	}
}

func TestADeadRelayIsReplacedForNothing(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*testbed.Server){
		"stopped": (*testbed.Server).Stop, "killed": (*testbed.Server).Kill, "without power": (*testbed.Server).PowerOff,
	} {
		run(t, name, testbed.Plan{}, func(w *testbed.World) {
			p := w.People[0]
			end(p.Relay())
			p.AwaitRelay(time.Minute)
			time.Sleep(time.Minute)
			w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
		})
	}
}

func TestANewcomersPuzzleBuysOneRelay(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{0, 36 * time.Hour, -36 * time.Hour} {
		run(t, "clock off by "+wrong.String(), testbed.Plan{}, func(w *testbed.World) {
			p := w.Newcomer()
			p.SetClock(wrong)
			for range 3 {
				p.Open()
				p.AwaitRelay(30 * time.Second)
			}
			if p.Paid() != 1 || len(p.Knows()) != 1 {
				w.T.Errorf("%d vouchers bought %v", p.Paid(), p.Knows())
			}
		})
	}
}

func TestAPersonsOwnBadLineCostsNothing(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]memnet.Fault{
		"dead": {Drop: true}, "slow": {Delay: 500 * time.Millisecond}, "narrow": {Rate: 8000},
	} {
		run(t, name, testbed.Plan{}, func(w *testbed.World) {
			p := w.People[0]
			heal := w.Impair(fault, p)
			time.Sleep(45 * time.Second)
			heal()
			p.AwaitRelay(time.Minute)
			time.Sleep(time.Minute)
			w.Expect(testbed.Cost{})
		})
	}
}

func TestSomeoneBlockedWhileTheCouncilIsDownPaysOnceItIsBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Members: 4}, func(w *testbed.World) {
		p := w.People[0]
		w.Members.PowerOff()
		w.Block(p.Relay())
		time.Sleep(time.Minute)
		w.Expect(testbed.Cost{})
		w.Members.Start()
		p.AwaitRelay(2 * time.Minute)
		w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
	})
}

func TestADownloadSurvivesAMoveAndASuccessor(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		w.Block(p.Relay())
		p.AwaitRelay(time.Minute)
		time.Sleep(time.Minute)
		p.Relay().Kill()
		p.AwaitRelay(time.Minute)
		if p.Broken() > 0 {
			t.Error("the connection broke")
		}
	})
}

func TestAPassingFaultOfOnePathCostsNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		carrier kinds.Kind
		block   func(*testbed.World, ...*testbed.Server) func()
	}{
		"tcp": {kinds.TCP, (*testbed.World).Block}, "udp": {kinds.UDP, (*testbed.World).Block}, "resets": {kinds.TCP, (*testbed.World).BlockWithResets},
	} {
		run(t, name, testbed.Plan{Carrier: c.carrier, Lifelines: 1}, func(w *testbed.World) {
			p := w.People[0]
			for _, lasts := range []time.Duration{2 * time.Second, 3 * time.Second, timing.Settle} {
				heal := c.block(w, p.Relay())
				time.Sleep(lasts)
				heal()
				p.AwaitRelay(time.Minute)
				time.Sleep(20 * time.Second)
				w.Expect(testbed.Cost{})
			}
		})
	}
}

// A provider's passing fault hits as many relays at once as a censor's list does.
func TestAWaveIsLeftOnlyIfItLasts(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 40, People: 120}, func(w *testbed.World) {
		users := map[*testbed.Server][]*testbed.Person{}
		for _, p := range w.People {
			users[p.Relay()] = append(users[p.Relay()], p)
		}
		var blocked []*testbed.Server
		var hit []*testbed.Person
		for _, r := range w.Relays {
			if len(users[r]) >= 3 && len(blocked) < 8 {
				blocked, hit = append(blocked, r), append(hit, users[r]...)
			}
		}
		heal := w.Block(blocked...)
		time.Sleep(timing.Settle)
		heal()
		time.Sleep(20 * time.Second)
		w.Expect(testbed.Cost{})

		w.Block(blocked...)
		w.Await("all have paid", timing.Settle+5*time.Second, func() bool { return len(hit) > 0 && w.Cost().Payments == len(hit) })
	})
}

func TestTheStatusBlamesNoServerThatIsWell(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lose func(*testbed.World)
		want string
	}{
		"the only relay is blocked": {func(w *testbed.World) { w.Block(w.Relays...) }, "no relay to give"},
		"the only relay is dead":    {func(w *testbed.World) { w.Relays.PowerOff() }, "any of its relays"},
	} {
		run(t, name, testbed.Plan{Relays: 1, Nodes: 1, Gateways: 1, Portals: 1, Lifelines: 1}, func(w *testbed.World) {
			c.lose(w)
			said := false
			for range 900 {
				time.Sleep(100 * time.Millisecond)
				reason := w.People[0].Client.Status().Reason
				if said = said || strings.Contains(reason, c.want); strings.Contains(reason, "servers") {
					w.T.Fatalf("the status says: %s", reason)
				}
			}
			if !said {
				w.T.Errorf("the status never said %q", c.want)
			}
		})
	}
}
