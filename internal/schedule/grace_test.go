package schedule

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timing"
)

// usuallyLate is when the first attempt of plead is late, but for its grace.
const usuallyLate = 350 * time.Millisecond

// plead runs the race of someone who is cut off, among gateways that are connected. Each answers after its own time,
// or else after a minute. It returns those that were tried, and how long that took.
func plead(g *Gateways, v *View, takes map[string]time.Duration) (tried string, took time.Duration) {
	began, r := v.Now, g.Race(Request{Urgent: true, Crowded: true, Usual: 200 * time.Millisecond, Most: 5 * time.Second}, *v)
	defer func() { r.End(v.Now) }()
	answerAt := func(a *Attempt) time.Time {
		if d, ok := takes[a.URL]; ok {
			return a.Sent.Add(d)
		}
		return a.Sent.Add(time.Minute)
	}
	for {
		a, wait, _ := r.Step(*v)
		if a != nil {
			tried, a.Sent = tried+a.URL, v.Now
			continue
		}
		v.Now = v.Now.Add(wait)
		first := slices.MinFunc(r.open, func(a, b *Attempt) int { return answerAt(a).Compare(answerAt(b)) })
		if !answerAt(first).After(v.Now) {
			v.Now = answerAt(first)
			r.Ended(first, Outcome{Replied: true, Accepted: true}, *v)
			return tried, v.Now.Sub(began)
		}
	}
}

func TestAGatewayIsExcusedAgainOnceAnotherHasProvedAsLate(t *testing.T) {
	g, v := sixGateways()
	takes := map[string]time.Duration{}
	for _, r := range g.Order(false) {
		takes[r.URL] = 3 * time.Second / 2
	}
	// At its first hedge the second has hardly begun, which proves nothing.
	for i, want := range []string{"a", "ab", "ab", "a", "ab", "ab", "a"} {
		if got, _ := plead(g, &v, takes); got != want {
			t.Fatalf("request %d went to %s, and not to %s", i, got, want)
		}
	}
}

func TestAGatewayThatAloneIsLateGainsTwoSecondsInAll(t *testing.T) {
	const prompt, requests = 150 * time.Millisecond, 20
	for late := usuallyLate; late < 4*time.Second; late += 50 * time.Millisecond {
		g, v := sixGateways()
		var total time.Duration
		for range requests {
			_, took := plead(g, &v, map[string]time.Duration{"a": late, "b": prompt})
			total += took
		}
		if most := requests*min(late, usuallyLate+prompt) + timing.DoorWait; total > most {
			t.Errorf("by answering after %v it held requests for %v, and not %v", late, total, most)
		}
	}
}

func TestSilentGatewaysHoldARequestForTwoSecondsMore(t *testing.T) {
	const without = usuallyLate + 550*time.Millisecond + 950*time.Millisecond
	for _, excused := range []time.Duration{0, time.Second, timing.DoorWait} {
		g, v := sixGateways()
		g.crowdedAt, g.excused = v.Now, excused
		if tried, took := plead(g, &v, map[string]time.Duration{"d": 0}); tried != "abcd" || took != without+timing.DoorWait {
			t.Errorf("with %v used up, it tried %s in %v", excused, tried, took)
		}
	}
}

func TestOnlyAGatewayThatHasAcceptedIsExcused(t *testing.T) {
	for _, c := range []struct {
		crowded, accepted bool
		want              time.Duration
	}{{true, true, 325*time.Millisecond + timing.DoorWait}, {true, false, 150 * time.Millisecond}, {false, true, 325 * time.Millisecond}} {
		g, v := sixGateways()
		began, r := v.Now, g.Race(Request{Empty: true, Crowded: c.crowded}, v)
		first, _, _ := r.Step(v)
		if c.accepted {
			first.Direct.dial = &Dial{began: began, reached: began}
		}
		for a, wait, _ := r.Step(v); a == nil; a, wait, _ = r.Step(v) {
			v.Now = v.Now.Add(wait)
		}
		if got := v.Now.Sub(began); got != c.want {
			t.Errorf("%+v: the second was dialled after %v", c, got)
		}
	}
}

// Each answers just before a third gateway would be asked, and only when it is the hedge. That must not win the allowance back.
func TestTwoGuardsThatTakeTurnsGainTwoSecondsInAll(t *testing.T) {
	const prompt, requests, without = 150 * time.Millisecond, 4, usuallyLate + 550*time.Millisecond
	g, v := sixGateways()
	var total time.Duration
	for range requests {
		second := g.Order(false)[1].URL
		_, took := plead(g, &v, map[string]time.Duration{second: 500 * time.Millisecond, "c": prompt})
		total += took
	}
	if total > requests*(without+prompt)+timing.DoorWait {
		t.Errorf("they held %d requests for %v", requests, total)
	}
}

// Each is as late as in a wave, so only a third gateway can show that they are alone in that.
func TestTwoGuardsThatAreBothLateLoseTheirPlaces(t *testing.T) {
	const prompt = 150 * time.Millisecond
	for late := 1250 * time.Millisecond; late < 6*time.Second; late += 250 * time.Millisecond {
		g, v := sixGateways()
		var total time.Duration
		for tries := 0; tries < 100 && g.Order(false)[0].URL != "c"; tries++ {
			_, took := plead(g, &v, map[string]time.Duration{"a": late, "b": late, "c": prompt})
			total += took - usuallyLate
		}
		if total > maxHeldByGuards+maxAlone+time.Second {
			t.Errorf("by answering after %v they held requests for %v", late, total)
		}
	}
}

func TestTwoGuardsThatAreBothLateGainTwoSecondsInAll(t *testing.T) {
	knownbug.Open(t, 3522, "they held")
	const prompt, requests, without = 150 * time.Millisecond, 4, usuallyLate + 550*time.Millisecond
	g, v := sixGateways()
	var total time.Duration
	for range requests {
		_, took := plead(g, &v, map[string]time.Duration{"a": 2 * time.Second, "b": 2 * time.Second, "c": prompt})
		total += took
	}
	if total > requests*(without+prompt)+timing.DoorWait {
		t.Errorf("they held %d requests for %v", requests, total)
	}
}
