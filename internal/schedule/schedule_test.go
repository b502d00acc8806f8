package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/tier"
)

// Up to three gateways have up to three fronts each, at some of four addresses. All but one name may be banned, and all but one of its addresses filtered.
func TestNoBadWaysHideAGoodOne(t *testing.T) {
	addrs, faults := []string{"192.0.2.1", "192.0.2.2", "2001:db8::1", "2001:db8::2"}, []Fault{Cut, Silent, NoConnection}
	longest := map[time.Duration]time.Duration{}
	for seed := range uint64(tier.Pick(30, 1000)) {
		rng, w := rand.New(rand.NewPCG(seed, 0)), newWorld()
		var names []string
		for g := range 1 + rng.IntN(3) {
			var fronts []string
			for f := range 1 + rng.IntN(3) {
				var at []string
				for _, i := range rng.Perm(len(addrs))[:1+rng.IntN(len(addrs))] {
					at = append(at, addrs[i])
				}
				name := fmt.Sprintf("f%d.g%d.abroad", f, g)
				names, fronts = append(names, name), append(fronts, name+"="+strings.Join(at, ","))
				w.banned[name] = faults[rng.IntN(2)]
			}
			w.addGateway(fmt.Sprint("g", g), fronts...)
		}
		for _, addr := range addrs {
			w.banned[addr] = append(faults, NoFault)[rng.IntN(4)]
		}
		good := names[rng.IntN(len(names))]
		w.banned[good], w.banned[w.names[good][rng.IntN(len(w.names[good]))].String()] = NoFault, NoFault
		w.penalty, w.punishAs = []time.Duration{0, 20 * time.Second, 90 * time.Second}[rng.IntN(3)], faults[rng.IntN(3)]
		limit := time.Minute
		if w.penalty > 0 {
			limit = 2 * time.Hour
		}
		w.ask()
		w.run(limit)
		if w.took == 0 {
			t.Errorf("seed %d: with %d names and a penalty of %v, it is shut out for %v", seed, len(names), w.penalty, limit)
		}
		longest[w.penalty] = max(longest[w.penalty], w.took)
	}
	t.Log("the longest waits, by the penalty:", longest)
}

func TestFrontsAndGatewaysShareOneBudget(t *testing.T) {
	w := newWorld()
	for g := range 40 {
		var fronts []string
		for f := range 8 {
			name := fmt.Sprintf("f%d.g%d.abroad", f, g)
			fronts, w.banned[name] = append(fronts, fmt.Sprintf("%s=10.0.%d.%d", name, g, f)), Silent
		}
		w.addGateway(fmt.Sprint("g", g), fronts...)
	}
	w.banned["f0.g39.abroad"] = NoFault
	w.ask()
	w.run(30 * time.Second)
	if w.took == 0 || w.shaking > Usual+maxShaking {
		t.Errorf("it took %v, with %d handshakes at once", w.took, w.shaking)
	}
}

// One gateway's slow handshake can be the only measure of the line, and its trickle keeps the line looking busy.
func TestAGatewayCannotChooseHowLongItIsWaitedFor(t *testing.T) {
	for _, refused := range []bool{false, true} {
		w := newWorld()
		w.addGateway("slow", "a=192.0.2.1")
		w.addGateway("other", "b=192.0.2.2")
		v := View{Now: w.epoch, Line: timing.Reading{RTT: 8 * time.Second}}
		race := w.gateways.Race(Request{Urgent: refused}, v)
		slow, _, _ := race.Step(v)
		slow.Sent = v.Now
		if refused {
			other, _, _ := race.Step(v)
			v.Now = v.Now.Add(100 * time.Millisecond)
			race.Ended(other, Outcome{Replied: true}, v)
		}
		v.Now = w.epoch.Add(10 * time.Second)
		v.Line.Heard = v.Now
		if next, wait, _ := race.Step(v); wait > 0 || next == nil && !refused {
			t.Errorf("after 10 s it is still waited for; another has refused: %v", refused)
		}
	}
}

func TestALateDialHoldsUpNoLaterRequest(t *testing.T) {
	w := newWorld()
	w.addGateway("g", "a=192.0.2.1")
	w.banned["192.0.2.1"] = NoConnection
	route := w.gateways.routes[0]
	newRequestIsLate := func() bool {
		return w.view.Now.After((&Attempt{Path: Path{route, Direct}, began: w.view.Now}).lateAt(0, w.view.Line))
	}
	route.Direct.Callers = 1
	w.s.Dial(route.Direct, w.view.Now)
	w.step()
	for _, step := range []struct {
		after time.Duration
		late  bool
		wrong string
	}{
		{roundTrip, false, "a dial was given no time"},
		{2 * roundTrip, true, "a new request waits afresh for a dial that is already late"},
		{time.Minute, false, "a dial that has ended is held against the next"},
	} {
		w.run(step.after)
		if newRequestIsLate() != step.late {
			t.Error(step.wrong)
		}
	}
}

func TestAGatewayHearsOnceOfAFrontThatAnotherDialFoundCut(t *testing.T) {
	var s Scheduler
	now, fronts := time.Unix(1e9, 0), []record.Gateway{{URL: "https://a.test/"}, {URL: "https://b.test/"}}
	dial := func(fronts ...record.Gateway) *Trial {
		s.Dial(&Target{Ways: Ways(fronts), Callers: 1}, now)
		return s.Step(now, 0).Begin[0]
	}
	s.Failed(dial(fronts[0]), Cut, now)
	for _, want := range [][]Way{{{Front: fronts[0]}}, nil} {
		if failed, _ := s.Connected(dial(fronts...), now); !slices.Equal(failed, want) {
			t.Errorf("it is told of %v, not %v", failed, want)
		}
	}
}

// When a race ends its callers leave one by one, and each makes room for a dial whose caller is about to leave too.
func TestADialThatIsDroppedAsItBeginsKeepsItsPlace(t *testing.T) {
	var s Scheduler
	now := time.Unix(1e9, 0)
	var targets []*Target
	for i := range 3 * maxShaking {
		targets = append(targets, &Target{Ways: Ways([]record.Gateway{{URL: fmt.Sprintf("https://g%d.test/", i)}}), Callers: 1, Wide: 1})
		s.Dial(targets[i], now)
	}
	for _, trial := range s.Step(now, 0).Begin {
		s.Reached(trial, edge, now)
	}
	now = now.Add(time.Second)
	for _, target := range targets {
		target.Callers, target.Wide = 0, 0
		s.Step(now, 0)
	}
	for i, target := range targets {
		if hadTurn := i < maxShaking; hadTurn != (target.turns == 1) {
			t.Errorf("gateway %d is said to have had %d turns", i, target.turns)
		}
	}
}

// Bug 5035: any front can send the bytes of a gateway's refusal.
func TestARefusalThatLooksLikeTheGatewaysOwnIsNotBorneForEver(t *testing.T) {
	var s Scheduler
	began, target := time.Unix(1e9, 0), &Target{Gateway: "g", Ways: Ways([]record.Gateway{{URL: "https://a.test/"}})}
	for waited := time.Duration(0); waited <= ownOverloadLasts; waited += time.Second {
		now := began.Add(waited)
		if s.FrontIsBusy(target, target.Ways[0], true, now, now); s.LostAt("g").IsZero() != (waited < ownOverloadLasts) {
			t.Fatalf("after %v it is lost at %v", waited, s.LostAt("g"))
		}
	}
}
