package liveness_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/tier"
)

// stutter has r wait for a processor again and again from now, and say so after each wait.
func (b *bench) stutter(r *host, up, down, lasts time.Duration) {
	for at := b.now; at < b.now+lasts; at += up + down {
		b.at(at, func() { b.standStill(r, down) })
		b.at(at+down, func() { b.step(liveness.Strained{Relay: r.key}) })
	}
}

// Limits 44 and 47. A hostile relay can say the same, to hold its users.
func TestARelayThatIsShortOfProcessorsIsKeptOnlyUntilTheBound(t *testing.T) {
	for _, up := range []time.Duration{ms, 100 * ms, 500 * ms, 2 * s, 4 * s, 9 * s} {
		for _, down := range []time.Duration{2 * s, 3 * s, 4 * s, timing.Settle - step} {
			t.Run(fmt.Sprintf("for %v after each %v", down, up), func(t *testing.T) {
				b := newBench(t, 8, sibling)
				r, began := b.relays[0], b.now
				b.stutter(r, up, down, timing.DoubtBound)
				b.wait(45*s, r)
				var longest time.Duration
				for _, k := range r.facts {
					longest = max(longest, k.Heard.Sub(k.Since)-k.Gap)
				}
				b.wait(bound-45*s, r)
				b.noneLost()
				b.wait(45*s, r)
				t.Logf("%v after %v, with evidence for %v", r.verdict, r.gone-began, longest)
				if r.gone == never && longest < 4*s {
					t.Error("its users have neither a verdict nor evidence")
				}
			})
		}
	}
}

func TestARelayTooBusyForAnyHandshakeIsKeptOnlyUntilTheBound(t *testing.T) {
	b := newBench(t, 8, sibling)
	r := b.relays[0]
	r.flooded = true
	for at := b.now; at < b.now+timing.DoubtBound; at += 10 * s {
		b.at(at, func() { b.step(liveness.Strained{Relay: r.key}) })
	}
	b.loses(r, liveness.GivenUp, bound, bound+10*s)
}

func TestARelayThatGrowsSlowerIsKept(t *testing.T) {
	for _, with := range []company{sibling, standby, siblingDown, lone} {
		t.Run(string(with), func(t *testing.T) {
			b := newBench(t, 8, with)
			for _, down := range []time.Duration{2 * s, 6 * s, 18 * s, 2 * s, 18 * s, 18 * s, 9 * s} {
				b.stutter(b.relays[0], s, down, down)
				b.wait(down+s, b.relays[0])
			}
			b.wait(time.Minute, b.relays[0])
			b.noneLost()
		})
	}
}

// Bug 3311: a starved relay loses its uplink too, by a timeout at either end, and is slow to make another.
func TestASlowRelayWhoseUplinkEndsInAStallIsKept(t *testing.T) {
	b := newBench(t, 8, sibling)
	r := b.relays[0]
	b.stutter(r, s, 4*s, 4*s)
	b.wait(5*s, r)
	b.sibling = func(*host) liveness.Outcome { return liveness.Failed }
	b.standStill(r, 12*s)
	b.leave(r)()
	b.wait(12*s, r)
	b.attach(r)
	b.wait(time.Minute, r)
	b.noneLost()
}

func TestASlowRelayThatDiesIsFoundGone(t *testing.T) {
	for name, c := range map[string]struct {
		stalls       []time.Duration
		well, latest time.Duration
		refuses      bool
	}{
		"in silence":          {[]time.Duration{2 * s}, s, 8500 * ms, false},
		"after long stalls":   {[]time.Duration{4 * s, 15 * s, 25 * s}, s, 35 * s, false},
		"with a sign":         {[]time.Duration{4 * s, 15 * s}, s, timing.Settle, true},
		"once it is well too": {[]time.Duration{4 * s, 15 * s}, timing.GiveUp + s, 5500 * ms, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 8, sibling)
			r := b.relays[0]
			for _, down := range c.stalls {
				b.stutter(r, s, down, down)
				b.wait(down+s, r)
			}
			b.wait(c.well, r)
			if r.dies = b.now; c.refuses {
				b.stop(r)
			}
			b.loses(r, liveness.Gone, s, c.latest)
			t.Log(r.gone - r.dies)
		})
	}
}

// Whoever is blocked from it needs a successor, or a run of its handshakes to set their own failures against.
// These stalls lose what comes meanwhile, as a paused virtual machine may.
func TestPeopleBlockedFromARelayThatKeepsStallingCanLeaveWithinTheMinute(t *testing.T) {
	knownbug.Open(t, 481, "neither a verdict nor evidence")
	b := newBench(t, 8, sibling)
	r := b.relays[0]
	b.stutter(r, 100*ms, 3*s, time.Minute)
	b.wait(time.Minute, r)
	for _, k := range r.facts {
		if k.Heard.Sub(k.Since) > k.Gap {
			return
		}
	}
	if r.gone == never {
		t.Error("they have neither a verdict nor evidence")
	}
}

// slowDown gives every link of the portal's one round trip.
func (b *bench) slowDown(rtt time.Duration) {
	for _, h := range slices.Concat(b.relays, b.council) {
		h.rtt = rtt
	}
}

// Its sibling is as slow, and is of a release that testifies anyway.
func TestASlowPortalBlamesNoRelayForItsOwnDelay(t *testing.T) {
	tier.Slow(t)
	for _, relays := range []int{1, 2, 3, 4, 8} {
		for rtt := 500 * ms; rtt <= 10*s; rtt += 500 * ms {
			t.Run(fmt.Sprintf("%d relays at %v", relays, rtt), func(t *testing.T) {
				b := newBench(t, relays, standby)
				b.sibling = func(*host) liveness.Outcome { return liveness.Unchecked }
				b.slowDown(rtt)
				b.wait(bound-10*s, b.relays...)
				b.slowDown(40 * ms)
				b.wait(30*s, b.relays...)
				b.noneLost()
			})
		}
	}
}

func TestASlowStandbyIsNoWitness(t *testing.T) {
	for rtt, want := range map[time.Duration]liveness.Outcome{40 * ms: liveness.Unchecked, 900 * ms: liveness.Unchecked, 1500 * ms: liveness.Unsure, 4 * s: liveness.Unsure} {
		b := newBench(t, 1, sibling)
		b.step(liveness.Forgotten{Relay: b.relays[0].key})
		b.slowDown(rtt)
		for range 30 {
			b.step(liveness.Onlooking{})
			b.wait(s)
		}
		if got := b.machine.Testify(zero.Add(b.now), zero.Add(b.now-liveness.MaxLook), liveness.MaxLook); got != want {
			t.Errorf("with a round trip of %v it says %v, not %v", rtt, got, want)
		}
	}
}

// Bug 3083: the last handshake to end had found the queue empty, and all later ones outgrew their time in it.
func TestARelayWhoseLineFillsAllAtOnceIsKept(t *testing.T) {
	b := newBench(t, 8, sibling)
	r := b.relays[0]
	b.wait(3*s, r)
	r.flooded = true
	for range 60 {
		b.step(liveness.Trip{Relay: r.key, Took: 3 * s})
		b.step(liveness.Answer{Question: liveness.Question{Kind: liveness.Dial, Relay: r.key, At: zero.Add(b.now - 8*s)}, Outcome: liveness.Failed})
		b.wait(s, r)
	}
	b.noneLost()
}

// One lost packet is no queue, and nor is a queue that has emptied.
func TestASlowHandshakeExcusesNoPortThatThenShuts(t *testing.T) {
	for _, slow := range []int{1, 5} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			b := newBench(t, 8, sibling)
			r := b.relays[0]
			r.flooded = true
			for range slow {
				q := liveness.Question{Kind: liveness.Dial, Relay: r.key, At: zero.Add(b.now)}
				b.wait(s + 2*r.rtt)
				b.step(liveness.Answer{Question: q, Outcome: liveness.Passed})
			}
			b.wait(s)
			b.loses(r, liveness.GivenUp, timing.GiveUp-5*s, 2*timing.GiveUp)
		})
	}
}

// The portal may have measured that round trip while it was late itself.
func TestALonePortalHeedsTheRefusalsOfARelayThatWasSlow(t *testing.T) {
	b := newBench(t, 20, lone)
	r := b.relays[0]
	r.overUDP = true
	b.step(liveness.Trip{Relay: r.key, Took: 2 * s})
	b.stop(r)
	b.loses(r, liveness.Gone, 0, 6*s)
}

// machineAcknowledges has r stand still for a time, while a machine so far away takes what its uplink is sent.
func (b *bench) machineAcknowledges(r *host, trip, lasts time.Duration) {
	b.standStill(r, lasts)
	for at := b.now + s; at < b.now+min(lasts, 15*s); at += step {
		b.at(at, func() { b.step(liveness.Acknowledged{Relay: r.key, Trip: trip}) })
	}
}

// saysStarved has r say so once a second, so many times.
func (b *bench) saysStarved(r *host, times int) {
	for range times {
		b.step(liveness.Strained{Relay: r.key, Drops: true})
		b.wait(s, r)
	}
}

// Bug 4359.
func TestARelayThatIsKnownToBeStarvedIsKept(t *testing.T) {
	for name, starve := range map[string]func(*bench, *host, time.Duration){
		"by its word": func(b *bench, r *host, d time.Duration) {
			b.saysStarved(r, 3)
			b.wait(3*s, r)
			b.standStill(r, d)
		},
		"by one word of a shortage that has lasted": func(b *bench, r *host, d time.Duration) { // Bug 5282.
			b.step(liveness.Strained{Relay: r.key, Drops: true, For: 2 * s})
			b.standStill(r, d)
		},
		"by a word that it has since been too starved to repeat": func(b *bench, r *host, d time.Duration) { // Bug 5441.
			b.saysStarved(r, 3)
			b.standStill(r, 8*s)
			b.wait(8*s+100*ms, r)
			b.standStill(r, d)
		},
		"by its word, though nobody has asked since": func(b *bench, r *host, d time.Duration) { // Bug 5441.
			b.step(liveness.Strained{Relay: r.key, Drops: true, For: 2 * s})
			b.wait(15 * s)
			b.standStill(r, d)
		},
		"by its machine": func(b *bench, r *host, d time.Duration) { b.machineAcknowledges(r, r.rtt, d) },
	} {
		for _, with := range []company{sibling, standby, siblingDown, lone} {
			for _, stall := range []time.Duration{6 * s, 15 * s, 40 * s} {
				t.Run(fmt.Sprintf("%s, for %v, sibling %s", name, stall, with), func(t *testing.T) {
					b := newBench(t, 8, with)
					starve(b, b.relays[0], stall)
					b.wait(stall+time.Minute, b.relays[0])
					b.noneLost()
				})
			}
			t.Run(fmt.Sprintf("%s, for good, sibling %s", name, with), func(t *testing.T) {
				b := newBench(t, 8, with)
				starve(b, b.relays[0], time.Hour)
				b.loses(b.relays[0], liveness.Gone, 40*s, 50*s)
			})
		}
	}
}

func TestNeitherAProxyNorAnOldShortageDelaysAVerdict(t *testing.T) {
	for name, die := range map[string]func(*bench, *host){
		"a proxy acknowledges": func(b *bench, r *host) { b.machineAcknowledges(r, ms/10, time.Hour) },
		"it was only full":     func(b *bench, r *host) { b.step(liveness.Strained{Relay: r.key}); r.dies = b.now },
		"its port refuses":     func(b *bench, r *host) { b.saysStarved(r, 5); b.stop(r) },
		"it stalled once":      func(b *bench, r *host) { b.saysStarved(r, 1); r.dies = b.now },
		"it has been well since": func(b *bench, r *host) {
			b.saysStarved(r, 5)
			b.wait(timing.Settle, r)
			r.dies = b.now
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 8, sibling)
			die(b, b.relays[0])
			b.loses(b.relays[0], liveness.Gone, 0, 6*s)
		})
	}
}

// Limit 44: it answers just before each verdict, and says that it is starved.
func TestAClaimToBeStarvedEndsAtTheBound(t *testing.T) {
	b := newBench(t, 8, sibling)
	r := b.relays[0]
	for at := b.now; at < b.now+timing.DoubtBound; at += 41 * s {
		b.at(at, func() { b.step(liveness.Strained{Relay: r.key, Drops: true}); b.standStill(r, 40*s) })
	}
	if b.wait(timing.DoubtBound-30*s, r); r.gone == never {
		t.Error("its people's doubt will end before they have a successor")
	}
}

// Bug 4359. Its timers are never a beat late, and its sibling has nothing to compare with.
func TestAStarvedPortalTakesNoSilenceForEvidence(t *testing.T) {
	b := newBench(t, 8, standby)
	b.sibling = func(*host) liveness.Outcome { return liveness.Unchecked }
	b.lost = step
	b.relays[0].dies = b.now
	b.stop(b.relays[1])
	b.loses(b.relays[1], liveness.Gone, 0, timing.Settle) // A refusal is an answer.
	if b.wait(2*time.Minute, b.relays[0]); b.relays[0].gone != never {
		t.Error("it judged a relay by silence alone")
	}
	b.step(liveness.Onlooking{})
	if b.wait(s); b.machine.Testify(zero.Add(b.now), zero.Add(b.now-s), s) != liveness.Unsure {
		t.Error("it testifies to a sibling")
	}
	b.lost = 0
	b.loses(b.relays[0], liveness.Gone, 0, 3*s)
}

func TestAPortalThatLosesAFifthOfItsTimeCountsOnlyRefusalsAndConfirmedSilences(t *testing.T) {
	for _, with := range []company{sibling, standby, siblingDown} {
		b := newBench(t, 8, with)
		b.lost = step / 4
		b.wait(5 * s)
		b.standStill(b.relays[0], timing.Settle-100*ms)
		b.wait(time.Minute, b.relays[0])
		b.noneLost()
		b.stop(b.relays[1])
		b.loses(b.relays[1], liveness.Gone, 0, timing.Failover+timing.Settle)
		if b.relays[2].dies = b.now; with != siblingDown {
			b.loses(b.relays[2], liveness.Gone, timing.Settle, 2*timing.Settle)
		} else if b.wait(2*time.Minute, b.relays[2]); b.relays[2].gone != never {
			t.Error("it judged a relay by a silence that no sibling confirmed")
		}
	}
}

// Bug 4361. The bound spares people a voucher, so it has no use while none of them is in doubt.
func TestASlowPortalGivesUpNoRelayThatNobodyAsksAbout(t *testing.T) {
	b := newBench(t, 3, standby)
	b.sibling = func(*host) liveness.Outcome { return liveness.Unchecked }
	b.slowDown(7 * s)
	b.wait(2 * timing.DoubtBound)
	b.slowDown(40 * ms)
	b.wait(time.Minute)
	b.noneLost()
}

func TestAVerdictCarriesItsEvidence(t *testing.T) {
	b := newBench(t, 8, sibling)
	var e liveness.Evidence
	b.log = func(a liveness.Action) {
		if c, ok := a.(liveness.Change); ok && c.To.Lost() && !c.From.Lost() {
			e = c.Evidence
		}
	}
	b.relays[0].dies = b.now
	b.loses(b.relays[0], liveness.Gone, 0, 6*s)
	if e.Fault != liveness.Silent || e.Unheard < timing.Settle || e.Rounds < 4 || e.Sibling != liveness.Failed || e.Refused || e.Starved+e.PortalStarved > 0 {
		t.Errorf("%+v", e)
	}
}

// Bug 5091.
func TestALongPauseDoesNotLengthenTheNextWait(t *testing.T) {
	b := newBench(t, 8, sibling)
	r := b.relays[0]
	b.machineAcknowledges(r, r.rtt, 30*s)
	b.wait(35*s, r)
	b.saysStarved(r, 1)
	r.dies = b.now
	b.loses(r, liveness.Gone, 0, 47*s)
}

// Bug 4361. The council then holds their people's doubt, or gives them successors at a portal that is well.
func TestASlowPortalSaysThatItIsStalledAndKeepsTheRelaysThatItHears(t *testing.T) {
	tier.Slow(t)
	for _, relays := range []int{1, 3, 8} {
		for rtt := 2 * s; rtt <= 10*s; rtt += s {
			t.Run(fmt.Sprintf("%d relays at %v", relays, rtt), func(t *testing.T) {
				b := newBench(t, relays, standby)
				b.sibling = func(*host) liveness.Outcome { return liveness.Unchecked }
				b.slowDown(rtt)
				b.wait(2*timing.DoubtBound, b.relays...)
				serves, stalled := false, true
				for range 60 {
					b.wait(s, b.relays...)
					serves, stalled = serves || b.machine.State(b.relays[0].key) == liveness.Serving, stalled && b.machine.Stalled()
				}
				if !serves && !stalled {
					t.Error("it never finds a relay serving, and does not keep saying that it is stalled")
				}
				b.slowDown(40 * ms)
				b.wait(time.Minute, b.relays...)
				if b.noneLost(); b.machine.Stalled() {
					t.Error("it is still stalled")
				}
			})
		}
	}
}

func TestASlowPortalStillGivesUpARelayThatHasDied(t *testing.T) {
	b := newBench(t, 3, standby)
	b.sibling = func(*host) liveness.Outcome { return liveness.Unchecked }
	b.slowDown(7 * s)
	for _, r := range b.relays {
		r.dies = b.now
	}
	b.loses(b.relays[0], liveness.Gone, 0, bound+timing.Failover)
}

// Bug 5644. The link has become slow too, so handshakes seem to meet a queue, and later ones overtake those that are sent again.
func TestALinkThatBecomesSlowAndLossyLosesNoRelay(t *testing.T) {
	for _, reserve := range []bool{true, false} {
		b := newBench(t, 20, sibling)
		for i, r := range b.relays {
			r.reserve = reserve
			b.list(i)
		}
		b.wait(s, b.relays...)
		for _, r := range b.relays {
			r.loss, r.rtt = 0.05, 440*ms
		}
		b.wait(10*time.Minute, b.relays...)
		b.noneLost()
	}
}
