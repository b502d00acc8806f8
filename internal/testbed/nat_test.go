package testbed_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/uplink"
)

var behindNAT = testbed.Plan{Carrier: kinds.Punched, Nodes: 1}

func TestABlockedRelayBehindNATLetsItsPeopleMove(t *testing.T) {
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		w.Block(p.Relay())
		p.AwaitRelay(time.Minute)
		time.Sleep(time.Minute)
		w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
	})
}

func TestADeadRelayBehindNATIsReplacedForNothing(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*testbed.Server){"stopped": (*testbed.Server).Stop, "without power": (*testbed.Server).PowerOff} {
		run(t, name, behindNAT, func(w *testbed.World) {
			p := w.People[0]
			end(p.Relay())
			p.AwaitRelay(time.Minute)
			w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
		})
	}
}

// successionOfDeaths returns how long a person waits if so many relays die in a row, each just as it is seated.
func successionOfDeaths(w *testbed.World, deaths int) time.Duration {
	p, began := w.People[0], time.Now()
	reserve := slices.DeleteFunc(slices.Clone(w.Relays), (*testbed.Server).Serving)
	for p.Relay().PowerOff(); deaths > 1; time.Sleep(10 * time.Millisecond) {
		if i := slices.IndexFunc(reserve, (*testbed.Server).Serving); i >= 0 {
			reserve[i].PowerOff()
			deaths--
		} else if time.Since(began) > timing.DoubtBound {
			w.T.Fatal("no successor came")
		}
	}
	p.AwaitRelay(timing.DoubtBound)
	return time.Since(began)
}

func TestTwoDeathsInARowBehindNATFitInTheMinute(t *testing.T) {
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		wait := successionOfDeaths(w, 2)
		if w.T.Log(wait); wait > time.Minute || w.Cost().Payments > 0 {
			w.T.Errorf("the wait was %v, and cost %+v", wait, w.Cost())
		}
	})
}

func TestThreeDeathsInARowBehindNATFitInTheMinute(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		wait := successionOfDeaths(w, 3)
		if w.T.Log(wait); wait > time.Minute {
			w.T.Error("the wait was over a minute:", wait)
		}
	})
}

// This is as far as limit 421 can go. Each is given time to fail over, since its home may know it.
func TestDeathsAfterRegisteringCostOnlyTime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		for range 3 {
			began := time.Now()
			p.Relay().PowerOff()
			if p.AwaitRelay(45 * time.Second); time.Since(began) < 20*time.Second {
				w.T.Error("a relay that had registered was replaced after", time.Since(began))
			}
		}
		w.Expect(testbed.Cost{Revealed: 3, Successors: 3})
	})
}

// No call reaches it, so only its own pings can tell it to fail over.
func TestAnIdleRelayBehindNATFailsOverBeforeItIsTakenForDead(t *testing.T) {
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		p.Close()
		time.Sleep(timing.Settle)
		w.Between(relay, w.FirstPortal(relay), memnet.Fault{Drop: true})
		p.Open()
		p.AwaitRelay(time.Minute)
		time.Sleep(timing.Failover)
		w.Expect(testbed.Cost{})
	})
}

// forgetConnections has a relay's router lose all its mappings, and pass nothing for a while. Old connections then meet the fault.
func forgetConnections(w *testbed.World, relay *testbed.Server, old memnet.Fault, down time.Duration) {
	ports, lost := map[netip.AddrPort]bool{}, time.Now().Add(uplink.CloseWatch+rand.N(uplink.CloseWatch))
	w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
		if to.Addr() == relay.Addr.Addr() {
			from = to
		}
		switch since := time.Since(lost); {
		case from.Addr() != relay.Addr.Addr():
		case since < 0:
			ports[from] = true
		case since < down:
			return memnet.Fault{Drop: true}
		case ports[from]:
			return old
		}
		return memnet.Fault{}
	})
	time.Sleep(time.Until(lost))
	relay.RestartRouter()
}

func TestARouterThatForgetsItsConnectionsCostsNoRelay(t *testing.T) {
	t.Parallel()
	almost := timing.Settle - 100*time.Millisecond
	for name, old := range map[string]memnet.Fault{"dropped": {Drop: true}, "reset": {Reset: true}} {
		for _, down := range tier.Pick([]time.Duration{almost}, []time.Duration{0, time.Second, 3 * time.Second, almost}) {
			for _, added := range tier.Pick([]time.Duration{0}, []time.Duration{0, 120 * time.Millisecond}) {
				run(t, fmt.Sprint(name, "-", down, "+", added), behindNAT, func(w *testbed.World) {
					p := w.People[0]
					relay := p.Relay()
					w.Delay(added, relay)
					p.Open() // so that the portal knows the link
					p.AwaitRelay(time.Minute)
					forgetConnections(w, relay, old, down)
					p.AwaitRelay(time.Minute)
					time.Sleep(timing.Failover)
					w.Expect(testbed.Cost{})
				})
			}
		}
	}
}

// Each false alarm makes a relay slower to fail over.
func TestARelayBehindNATWithAShakyLineFailsOverInTime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		for range 3 {
			heal := w.CutOff(relay)
			time.Sleep(4 * time.Second)
			heal()
			time.Sleep(timing.Steady + timing.Settle)
		}
		w.Between(relay, w.FirstPortal(relay), memnet.Fault{Drop: true})
		p.AwaitRelay(time.Minute)
		time.Sleep(timing.Failover)
		w.Expect(testbed.Cost{})
	})
}

// Each person must dial during the fault, since an open connection needs no signalling.
func TestAPunchThatFailsForLackOfSignallingCostsNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, fault := range map[string]func(*testbed.World) (heal func()){
		"no gateway":     func(w *testbed.World) func() { return w.CutOff(w.Gateways) },
		"no STUN server": func(w *testbed.World) func() { return w.CutOff(w.STUN) },
		"slow STUN":      func(w *testbed.World) func() { return w.Delay(600*time.Millisecond, w.STUN) },
		"portals miss the gateways": func(w *testbed.World) func() {
			return w.Between(w.Portals, w.Gateways, memnet.Fault{Drop: true})
		},
		"portals are far from the gateways": func(w *testbed.World) func() {
			return w.Between(w.Portals, w.Gateways, memnet.Fault{Delay: 1800 * time.Millisecond})
		},
		"the relay misses its portal": func(w *testbed.World) func() {
			relay := w.People[0].Relay()
			return w.Between(relay, w.FirstPortal(relay), memnet.Fault{Drop: true})
		},
	} {
		run(t, name, behindNAT, func(w *testbed.World) {
			p, heal := w.People[0], fault(w)
			p.Open()
			time.Sleep(70 * time.Second)
			heal()
			p.AwaitRelay(time.Minute)
			w.Expect(testbed.Cost{})
		})
	}
}

func TestARouterThatKeepsChangingItsPortCostsNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, every := range []time.Duration{9 * time.Second, 20 * time.Second} {
		run(t, "every "+every.String(), behindNAT, func(w *testbed.World) {
			p := w.People[0]
			relay := p.Relay()
			for range 3 {
				relay.RestartRouter()
				time.Sleep(every)
			}
			p.AwaitRelay(time.Minute)
			w.T.Log("the longest wait was", p.LongestWait())
			time.Sleep(time.Minute)
			w.Expect(testbed.Cost{})
		})
	}
}

func TestARelayBehindNATIsReachedWithoutTheCouncil(t *testing.T) {
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		w.Members.PowerOff()
		w.Nodes.PowerOff()
		w.STUN[0].PowerOff()
		w.Gateways[0].PowerOff()
		w.Gateways[1].Restart()
		time.Sleep(30 * time.Second)
		w.People[0].Open()
		w.People[0].AwaitRelay(30 * time.Second)
		w.Expect(testbed.Cost{})
	})
}

func TestGatewaysThatForgeReceiptsCostNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var forging atomic.Bool
	plan := behindNAT
	plan.Gateways, plan.Gateway = 5, func(i int, cfg *gateway.Config) {
		cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
			return func(ctx context.Context, req *message.RawRequest) message.Reply {
				if req.Kind == message.KindCall && forging.Load() && i > 0 {
					return message.Answer(&message.Receipt{Port: 443})
				}
				return honest(ctx, req)
			}
		}
	}
	testbed.Run(t, plan, func(w *testbed.World) {
		forging.Store(true)
		w.People[0].Open()
		w.People[0].AwaitRelay(2 * time.Minute)
		w.Expect(testbed.Cost{})
	})
}

func TestANewcomerWithAWrongClockPunchesThrough(t *testing.T) {
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.Newcomer()
		p.SetClock(-36 * time.Hour)
		for range 2 {
			p.Open()
			p.AwaitRelay(30 * time.Second)
		}
		if p.Paid() != 1 {
			t.Errorf("it paid %d vouchers", p.Paid())
		}
	})
}

func TestALongOutageOfSTUNCostsNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	outlastSTUN(t, 1, timing.DoubtBound, func(*testbed.World) {})
}

func TestMembersThatRestartInAnOutageOfSTUNStillKnowOfIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	outlastSTUN(t, 1, timing.DoubtBound, func(w *testbed.World) { w.Members.Restart() })
}

// Bug 4364. Clients took their word for every other question, so doubt ran at half its pace.
func TestMembersThatLoseTheirDisksInAnOutageOfSTUNLearnOfIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	outlastSTUN(t, 4, 2*timing.DoubtBound, func(w *testbed.World) {
		for _, m := range w.Members[:2] {
			m.LoseDisk()
			m.Start()
			time.Sleep(30 * time.Second)
		}
		w.Delay(20*time.Millisecond, w.Members[2:])
	})
}

// Bug 4364.
func TestMembersThatAllLoseTheirDisksInAnOutageOfSTUNStillKnowOfIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	outlastSTUN(t, 4, timing.DoubtBound, func(w *testbed.World) {
		for _, m := range w.Members {
			m.LoseDisk()
			m.Start()
			time.Sleep(30 * time.Second)
		}
	})
}

func TestNobodyPaysForAnOutageOfSTUNThatTheMembersCouldNeverReach(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 4364, "it is moving")
	plan := behindNAT
	plan.Before = membersNeverHearSTUN
	outlastSTUNIn(t, plan, timing.DoubtBound, func(*testbed.World) {})
}

func TestAMemberThatHasLostUDPForGoodCanBeToldSo(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		m := w.Members[0]
		membersNeverHearSTUN(w)
		w.Await("it says that STUN is down", 2*time.Minute, func() bool { return strings.Contains(m.Health(), "stopped answering") })
		if err := os.WriteFile(filepath.Join(m.Dir(), "data", "no-udp"), nil, 0o600); err != nil {
			w.T.Fatal(err)
		}
		m.Restart()
		if time.Sleep(2 * time.Minute); strings.Contains(m.Health(), "stopped answering") {
			w.T.Error("it still says", m.Health())
		}
	})
}

func membersNeverHearSTUN(w *testbed.World) { w.Between(w.Members, w.STUN, memnet.Fault{Drop: true}) }

func outlastSTUN(t *testing.T, members int, bound time.Duration, meanwhile func(*testbed.World)) {
	plan := behindNAT
	plan.Members = members
	outlastSTUNIn(t, plan, bound, meanwhile)
}

func outlastSTUNIn(t *testing.T, plan testbed.Plan, bound time.Duration, meanwhile func(*testbed.World)) {
	plan.Lifelines = 1
	testbed.Run(t, plan, func(w *testbed.World) {
		p := w.People[0]
		heal := w.CutOff(w.STUN)
		meanwhile(w)
		p.Open()
		p.AwaitPage(time.Minute)
		for began := time.Now(); time.Since(began) < bound+2*time.Minute; time.Sleep(100 * time.Millisecond) {
			if s := p.Client.Status(); s.Phase == "moving" || s.Phase == "solving" {
				w.T.Errorf("after %v it is %s: %s", time.Since(began), s.Phase, s.Reason)
				return
			}
		}
		if health := w.Members[0].Health(); !strings.Contains(health, "STUN") {
			w.T.Errorf("a member says %v", health)
		}
		heal()
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{})
	})
}

// With no word of STUN from the portal or the council, the client waits out the bound on doubt.
func TestALineThatLosesUDPIsNotTrappedBehindNAT(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	plan := behindNAT
	plan.Lifelines, plan.Before = 1, membersNeverHearSTUN
	testbed.Run(t, plan, func(w *testbed.World) {
		p := w.People[0]
		w.Between(w.Portals, w.STUN, memnet.Fault{Drop: true})
		w.Members.Kill()
		w.Members.Start()
		w.Block(append(w.STUN.But(), w.Relays...)...)
		p.AwaitPage(time.Minute)
		w.Await("it asks to move", timing.DoubtBound+time.Minute, func() bool { return p.Client.Status().Phase == "moving" })
	})
}

// Its calls get no receipt, as if the relay or its portal ignored them, so only doubt can free it.
func TestMembersThatLoseSTUNHoldNobodyWhoHearsIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		w.Between(w.Members, w.STUN, memnet.Fault{Drop: true})
		w.Between(w.Portals, w.Gateways, memnet.Fault{Drop: true})
		p.Open()
		w.Await("it asks to move", timing.DoubtBound+time.Minute, func() bool { return p.Client.Status().Phase == "moving" })
	})
}

// A client that still claimed to punch would be given a relay behind NAT, while open ports are scarce.
func TestAMoveGoesByNoSurveyFromBeforeItsFault(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Carrier: kinds.UDP, Nodes: 1, STUN: true}, func(w *testbed.World) {
		p := w.Newcomer() // It surveys its line as it joins.
		p.Open()
		p.AwaitRelay(time.Minute)
		time.Sleep(20 * time.Second)
		var asked atomic.Bool
		w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
			if from.Addr() == p.IP() && to == w.STUN[0].Addr {
				asked.Store(true)
			}
			return memnet.Fault{}
		})
		w.Block(p.Relay())
		w.Await("a move", 30*time.Second, func() bool { return p.Paid() > 1 })
		if !asked.Load() {
			w.T.Error("it moved without asking STUN again")
		}
	})
}

func TestALineThatLosesUDPLeavesItsRelayBehindNATWithinTheMinute(t *testing.T) {
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		w.Block(append(w.STUN.But(), w.Relays...)...)
		w.T.Log("it asked after", w.Await("it asks to move", time.Minute, func() bool { return w.People[0].Client.Status().Phase == "moving" }))
	})
}

// Its blind calls all get their receipts as it comes back.
func TestALineThatGoesOutCostsNothingBehindNAT(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		for _, seconds := range []time.Duration{3, 6, 9, 14, 25} {
			heal := w.CutOff(p)
			p.Open()
			time.Sleep(seconds * time.Second)
			heal()
			p.AwaitRelay(time.Minute)
		}
		heal := w.Block(append(w.STUN.But(), w.Relays...)...)
		p.Open()
		time.Sleep(timing.Settle - time.Second)
		heal()
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{})
	})
}

func TestAPortalThatCanCollectNoCallsSaysSo(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		heal := w.Between(w.Portals, w.Gateways, memnet.Fault{Drop: true})
		w.Await("it says so", 2*time.Minute, func() bool { return strings.Contains(w.Portals[0].Health(), "behind NAT") })
		heal()
		w.Await("it is well", 2*time.Minute, func() bool { return w.Portals[0].Health() == "ok" })
	})
}

// Its living relays fail over, so the portal has none to compare the dead one with.
func TestARelayBehindNATThatDiesAsItsPortalRestartsIsReplaced(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		relay.PowerOff()
		w.FirstPortal(relay).Kill()
		time.Sleep(5 * time.Second)
		w.FirstPortal(relay).Start()
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
	})
}

func TestAGatewayCannotUseUpCallsAndKeepTheirReceipts(t *testing.T) {
	t.Parallel()
	var armed atomic.Bool
	var hostile atomic.Int32 // the first to be called once armed, from 1
	plan := behindNAT
	plan.Gateway = func(i int, cfg *gateway.Config) {
		cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
			return func(ctx context.Context, req *message.RawRequest) message.Reply {
				if req.Kind == message.KindCall && armed.Load() {
					hostile.CompareAndSwap(0, int32(i+1))
				}
				reply := honest(ctx, req)
				if req.Kind == message.KindCall && hostile.Load() == int32(i+1) {
					return message.Later(time.Second, "")
				}
				return reply
			}
		}
	}
	testbed.Run(t, plan, func(w *testbed.World) {
		armed.Store(true)
		w.People[0].Open()
		w.People[0].AwaitRelay(20 * time.Second)
	})
}

func TestARouterThatForgetsItsConnectionsCostsNoDistantRelay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, down := range []time.Duration{4 * time.Second, timing.Settle - 100*time.Millisecond} {
		for _, added := range []time.Duration{280 * time.Millisecond, 400 * time.Millisecond} {
			run(t, fmt.Sprint(down, "+", added), behindNAT, func(w *testbed.World) {
				p := w.People[0]
				relay := p.Relay()
				w.Delay(added, relay)
				p.Open() // so that the portal knows the link
				p.AwaitRelay(time.Minute)
				forgetConnections(w, relay, memnet.Fault{Drop: true}, down)
				time.Sleep(timing.Failover)
				w.Expect(testbed.Cost{})
			})
		}
	}
}

// Attaching to a sibling takes seven round trips.
func TestARelayBehindNATHasTimeToReachASlowSibling(t *testing.T) {
	failOverFar(t, 340*time.Millisecond)
}

// Bug 4360: the enroller and the ingress shared one timeout, which five such round trips outlast.
func TestARelayBehindNATHasTimeToReachASiblingASecondAway(t *testing.T) {
	failOverFar(t, 500*time.Millisecond)
}

func failOverFar(t *testing.T, oneWay time.Duration) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		portal := w.FirstPortal(relay)
		w.Between(relay, w.Portals.But(portal), memnet.Fault{Delay: oneWay})
		p.Open()
		p.AwaitRelay(time.Minute)
		time.Sleep(timing.Settle)
		p.Close() // An idle relay notices last.
		time.Sleep(time.Second + rand.N(uplink.CloseWatch))
		p.Open()
		w.Between(relay, portal, memnet.Fault{Drop: true})
		if time.Sleep(timing.Failover); w.Cost().Successors > 0 {
			w.T.Error("it was replaced while it was attaching to a sibling")
		}
	})
}

// Bugs 4760, 4761 and 4764. Each of these rules relays behind NAT out, and there are no others.
func TestNoGuessBarsAPersonFromTheOnlyRelaysThatThereAre(t *testing.T) {
	tier.Slow(t)
	for name, guess := range map[string]func(*testbed.World, *testbed.Person){
		"two in a row are blocked": func(w *testbed.World, p *testbed.Person) {
			heal := w.Block(w.Relays...)
			w.Await("a second relay", time.Minute, func() bool { return len(p.Knows()) > 1 })
			w.Block(p.Knows()...)
			heal()
		},
		"STUN is silent for a moment": func(w *testbed.World, _ *testbed.Person) {
			p := w.Newcomer()
			heal := w.Block(w.STUN...)
			p.Open()
			time.Sleep(5 * time.Second)
			heal()
		},
		"the line seemed to freeze": func(w *testbed.World, p *testbed.Person) {
			p.Close()
			saved := p.Wallet()
			saved.Frozen = true
			p.SetWallet(saved)
			w.Block(p.Relay())
			p.Open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testbed.Run(t, behindNAT, func(w *testbed.World) {
				guess(w, w.People[0])
				w.People[len(w.People)-1].AwaitRelay(100 * time.Second)
			})
		})
	}
}
