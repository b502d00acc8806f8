package testbed_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/lifeline"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

const lifelineWithin = 8 * time.Second

func staysOnline(w *testbed.World, p *testbed.Person, d time.Duration) {
	w.T.Helper()
	p.LongestWait()
	time.Sleep(d)
	if wait, status := p.LongestWait(), p.Client.Status(); wait > 2*time.Second || !status.Lifeline {
		w.T.Errorf("a page took %v, and the status is %+v", wait, status)
	}
}

func TestAConnectionOutlastsItsRelayWhileTheCouncilIsDown(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lose func(*testbed.World, *testbed.Server)
		cost testbed.Cost
	}{
		"dead":    {func(_ *testbed.World, s *testbed.Server) { s.PowerOff() }, testbed.Cost{Revealed: 1, Successors: 1}},
		"blocked": {func(w *testbed.World, s *testbed.Server) { w.Block(s) }, testbed.Cost{Revealed: 1, Payments: 1}},
	} {
		run(t, name, testbed.Plan{Lifelines: 1}, func(w *testbed.World) {
			p := w.People[0]
			w.Members.Kill()
			c.lose(w, p.Relay())
			p.AwaitPage(lifelineWithin)
			staysOnline(w, p, tier.Pick(10*time.Second, 3*time.Minute)) // A session waits only two minutes for a connection.
			w.Members.Start()
			p.AwaitRelay(time.Minute)
			if w.Expect(c.cost); p.Broken() > 0 || p.Client.Status().Lifeline {
				w.T.Errorf("the connection broke %d times, and the status is %+v", p.Broken(), p.Client.Status())
			}
		})
	}
}

func TestWithoutTheCouncilAnyPartOfTheLifelineMayFail(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		fail   func(*testbed.World)
		within time.Duration
		breaks int
	}{
		"lifelines restart":          {func(w *testbed.World) { w.Lifelines.Restart() }, lifelineWithin, 0},
		"they lose their disks":      {func(w *testbed.World) { w.Lifelines.PowerOff(); w.Lifelines.LoseDisk(); w.Lifelines.Start() }, 20 * time.Second, 0},
		"the first dies":             {func(w *testbed.World) { w.Lifelines[0].PowerOff() }, lifelineWithin, 0},
		"the second dies":            {func(w *testbed.World) { w.Lifelines[1].PowerOff() }, lifelineWithin, 0},
		"the first portal is killed": {func(w *testbed.World) { w.Portals[0].Kill() }, lifelineWithin, 1},
		"the other is killed":        {func(w *testbed.World) { w.Portals[1].Kill() }, lifelineWithin, 1},
		"portals restart":            {func(w *testbed.World) { w.Portals.Restart() }, lifelineWithin, 1},
		"the app is relaunched":      {func(w *testbed.World) { w.People[0].SetClock(-9000 * time.Hour); w.People[0].Open() }, lifelineWithin, 0},
	} {
		run(t, name, testbed.Plan{Lifelines: 2}, func(w *testbed.World) {
			p := w.People[0]
			w.Members.Kill()
			w.Block(p.Relay())
			p.AwaitPage(lifelineWithin)
			time.Sleep(10 * time.Second)
			c.fail(w)
			p.AwaitPage(c.within)
			if staysOnline(w, p, 20*time.Second); p.Broken() > c.breaks {
				w.T.Errorf("the connection broke %d times", p.Broken())
			}
			w.Expect(testbed.Cost{})
		})
	}
}

// It may only be cut off, so a connection that was open there waits for it. No other does.
func TestOnTheLifelineOnlyItsOwnConnectionsWaitForAPortalThatHasLostPower(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for i, name := range []string{"the first", "the other"} {
		run(t, name, testbed.Plan{Lifelines: 2}, func(w *testbed.World) {
			p := w.People[0]
			w.Members.Kill()
			w.Block(p.Relay())
			p.AwaitPage(lifelineWithin)
			time.Sleep(10 * time.Second)
			w.Portals[i].PowerOff()
			p.AwaitNewConnection(20 * time.Second)
			moved := time.Now()
			for ; time.Since(moved) < 20*time.Second; time.Sleep(time.Second) {
				p.AwaitNewConnection(2 * time.Second)
			}
			p.AwaitPage(sessionLife + 3*time.Second - time.Since(moved))
			if staysOnline(w, p, 20*time.Second); p.Broken() > 1 {
				w.T.Errorf("the connection broke %d times", p.Broken())
			}
			w.Expect(testbed.Cost{})
		})
	}
}

func TestACallDoesNotWaitForAPortalThatHasDiedUnnoticed(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 1}, func(w *testbed.World) {
		p := w.People[0]
		w.Members.Kill()
		w.Block(p.Relay())
		w.FirstPortal(p.Relay()).PowerOff()
		w.Await("the person is on the lifeline", 10*time.Second, func() bool { return p.Client.Status().Lifeline })
	})
}

func TestAPersonWhoseGatewaysAreBlockedTooMovesThroughTheLifeline(t *testing.T) {
	t.Parallel()
	for _, carrier := range []kinds.Kind{kinds.TCP, kinds.UDP, kinds.TLS} {
		for name, block := range map[string]func(*testbed.World, ...*testbed.Server) func(){
			" silently": (*testbed.World).Block, " by resets": (*testbed.World).BlockWithResets,
		} {
			run(t, carrier.String()+name, testbed.Plan{Lifelines: 1, Carrier: carrier}, func(w *testbed.World) {
				p := w.People[0]
				block(w, w.Gateways...)
				block(w, p.Relay())
				p.AwaitRelay(time.Minute)
				w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
			})
		}
	}
}

func wrapped(wrap func(ctx context.Context, honest frontdoor.Job) []byte) testbed.Plan {
	return testbed.Plan{Lifelines: 1, Lifeline: func(_ int, cfg *lifeline.Config) {
		cfg.Wrap = func(_ []byte, honest frontdoor.Job) frontdoor.Job {
			return func(ctx context.Context) []byte { return wrap(ctx, honest) }
		}
	}}
}

func TestAHostileLifelineNeitherTrapsAPersonNorMakesThemPay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, wrap := range map[string]func(context.Context, frontdoor.Job) []byte{
		"silent": func(ctx context.Context, _ frontdoor.Job) []byte { <-ctx.Done(); return nil },
		"slow": func(ctx context.Context, honest frontdoor.Job) []byte {
			host.Sleep(ctx, 2*time.Second)
			return honest(ctx)
		},
		"alters": func(ctx context.Context, honest frontdoor.Job) []byte {
			answer := honest(ctx)
			if len(answer) > 4000 {
				answer[4000]++
			}
			return answer
		},
	} {
		run(t, name, wrapped(wrap), func(w *testbed.World) {
			p := w.People[0]
			p.Relay().PowerOff()
			p.AwaitRelay(30 * time.Second)
			time.Sleep(time.Minute)
			w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
			heal := w.CutOff(w.Gateways)
			w.Block(p.Relay())
			time.Sleep(15 * time.Second)
			heal()
			p.AwaitRelay(30 * time.Second)
			w.Expect(testbed.Cost{Revealed: 2, Successors: 1, Payments: 1})
		})
	}
}

func TestAPersonWhoseRelayWorksNeverCallsALifeline(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var requests atomic.Int64
	testbed.Run(t, wrapped(func(ctx context.Context, honest frontdoor.Job) []byte { requests.Add(1); return honest(ctx) }), func(w *testbed.World) {
		for _, p := range []*testbed.Person{w.People[0], w.Newcomer()} {
			p.Open()
			p.AwaitRelay(time.Minute)
			p.Rest()
			time.Sleep(90 * time.Second)
			p.Browse()
			p.AwaitRelay(time.Minute)
		}
		if requests.Load() > 0 {
			w.T.Errorf("it had %d requests", requests.Load())
		}
		w.Members.Kill()
		w.Block(w.People[1].Relay())
		w.People[1].AwaitPage(lifelineWithin) // The newcomer has a pass all the same.
	})
}

func TestAPersonIsToldWhenTheirAllowanceIsSpent(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 1, Lifeline: func(_ int, cfg *lifeline.Config) { cfg.Allowance = 200_000 }}, func(w *testbed.World) {
		p := w.People[0]
		w.Members.Kill()
		unblock := w.Block(p.Relay())
		p.AwaitPage(lifelineWithin)
		w.Await("the status names the allowance", 30*time.Second, func() bool { return strings.Contains(p.Client.Status().NoLifeline, "allowance") })
		unblock()
		if p.AwaitRelay(time.Minute); p.Broken() > 0 {
			w.T.Error("the connection broke")
		}
	})
}

func TestAPassIsRenewedEachWeek(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const epoch = 8 * time.Second
	testbed.Run(t, testbed.Plan{Lifelines: 1, Relays: 2, Nodes: 1, Params: func(p *record.Params) { p.Epoch, p.Lease = epoch, epoch/2 }}, func(w *testbed.World) {
		time.Sleep((pass.WeekEpochs+pass.RenewalEpochs)*epoch + time.Minute)
		if held := w.People[0].Wallet().Pass; held.Week != 1 {
			w.T.Errorf("in week 1 the wallet has the pass of week %d", held.Week)
		}
		w.Members.Kill()
		w.Block(w.Relays...)
		w.People[0].AwaitPage(lifelineWithin)
	})
}

func TestLifelinesThatFailHideNoneThatWorks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for good := range 3 {
		for name, fail := range map[string]func(*testbed.World, *testbed.Server, *testbed.Server){
			"both refuse":   func(_ *testbed.World, a, b *testbed.Server) { a.Kill(); b.Kill() },
			"one is silent": func(_ *testbed.World, a, b *testbed.Server) { a.PowerOff(); b.Kill() },
			"the other is":  func(_ *testbed.World, a, b *testbed.Server) { a.Kill(); b.PowerOff() },
		} {
			run(t, fmt.Sprint(name, good), testbed.Plan{Lifelines: 3}, func(w *testbed.World) {
				p := w.People[0]
				w.Members.Kill()
				fail(w, w.Lifelines[(good+1)%3], w.Lifelines[(good+2)%3])
				w.Block(p.Relay())
				p.AwaitPage(lifelineWithin)
				staysOnline(w, p, 10*time.Second)
			})
		}
	}
}

// One of the two is the first choice.
func TestASilentFrontCostsUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 2}, func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		w.Members.Kill()
		var took [2]time.Duration
		for i, silent := range w.Lifelines {
			heal, unblock := w.Block(silent), w.Block(relay)
			w.Await("the relay is missed", lifelineWithin, func() bool { return p.Client.Status().Phase != client.Connected })
			took[i] = p.AwaitPage(lifelineWithin)
			heal()
			unblock()
			p.AwaitRelay(time.Minute)
			time.Sleep(20 * time.Second)
		}
		if cost := (took[0] - took[1]).Abs(); cost < 2*time.Second || cost > 3*time.Second {
			w.T.Errorf("pages took %v", took)
		}
	})
}

// Each call takes longer than a client waits before it makes another.
func TestASlowCallToALifelineIsNotGivenUpForTheNext(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 2, Lifeline: func(_ int, cfg *lifeline.Config) {
		cfg.Wrap = func(request []byte, honest frontdoor.Job) frontdoor.Job {
			return func(ctx context.Context) []byte {
				if isOpen := request[1] == 0; isOpen {
					host.Sleep(ctx, 4*time.Second)
				}
				return honest(ctx)
			}
		}
	}}, func(w *testbed.World) {
		p := w.People[0]
		w.Members.Kill()
		w.Block(p.Relay())
		p.AwaitPage(lifelineWithin + 2*time.Second)
		staysOnline(w, p, 10*time.Second)
	})
}

func TestALifelineThatHasGoneSilentIsNotSaidToCarry(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 1}, func(w *testbed.World) {
		p := w.People[0]
		w.Members.Kill()
		w.Block(p.Relay())
		p.AwaitPage(lifelineWithin)
		carries := func() bool { s := p.Client.Status(); return s.Lifeline && !s.LifelineSilent }
		if time.Sleep(5 * time.Second); !carries() {
			w.T.Errorf("while pages load, the status is %+v", p.Client.Status())
		}
		w.Block(w.Lifelines[0])
		began := time.Now()
		for carries() && time.Since(began) < time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		if w.T.Log("it said so after ", time.Since(began)); time.Since(began) > 10*time.Second {
			w.T.Error("that is too late")
		}
	})
}
