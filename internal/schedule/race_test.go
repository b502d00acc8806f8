package schedule

import (
	"cmp"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

func sixGateways() (*Gateways, View) {
	g := new(Gateways)
	for _, url := range []string{"a", "b", "c", "d", "e", "f"} {
		g.Add(&Route{URL: url, Direct: new(Target), Tunnelled: new(Target)})
	}
	return g, View{Now: time.Unix(1e9, 0), Line: timing.Reading{RTT: 100 * time.Millisecond}}
}

// urge runs an urgent race for a time. Each attempt is sent at once, and ends so unless the outcome is nil. It returns the gateways that were tried.
func urge(g *Gateways, v *View, lasts time.Duration, outcome *Outcome) (tried string) {
	r := g.Race(Request{Urgent: true, Usual: 200 * time.Millisecond, Most: 5 * time.Second}, *v)
	defer func() { r.End(v.Now) }()
	for end := v.Now.Add(lasts); v.Now.Before(end); {
		a, wait, refusal := r.Step(*v)
		v.Now = v.Now.Add(wait)
		if refusal != nil {
			break
		} else if a == nil {
			continue
		}
		tried, a.Sent = tried+a.URL, v.Now
		if outcome != nil {
			r.Ended(a, *outcome, *v)
		}
		if outcome != nil && outcome.Accepted {
			break
		}
	}
	return tried
}

func TestALateRequestKeepsToTheGuardsWhileOneIsKnownToServe(t *testing.T) {
	for _, c := range []struct {
		served bool
		lasts  time.Duration
		want   string
	}{{false, 4 * time.Second, "abcd"}, {true, 4 * time.Second, "ab"}, {true, 8 * time.Second, "abcd"}} {
		g, v := sixGateways()
		if c.served {
			urge(g, &v, time.Second, &Outcome{Replied: true, Accepted: true})
		}
		if got := urge(g, &v, c.lasts, nil); got != c.want {
			t.Errorf("%+v: it tried %s", c, got)
		}
	}
}

func TestBusyGuardsAreBelievedOnce(t *testing.T) {
	g, v := sixGateways()
	for _, want := range []string{"ab", "ab", "bc", "cd"} {
		if got := urge(g, &v, time.Second, &Outcome{Busy: true, After: time.Second}); got != want {
			t.Errorf("it tried %s, and not %s", got, want)
		}
	}
}

// step runs one of a lookup's, whose answer takes so long through the tunnel. It reports whether it stayed there, and how many gateways were asked.
func step(g *Gateways, v *View, due time.Time, takes time.Duration) (hidden bool, asked int) {
	r := g.Race(Request{Usual: 500 * time.Millisecond, Most: time.Second, Brief: true, Due: due}, *v)
	defer func() { r.End(v.Now) }()
	var first *Attempt
	for answerAt := v.Now.Add(takes); v.Now.Before(answerAt); v.Now = v.Now.Add(10 * time.Millisecond) {
		a, _, refusal := r.Step(*v)
		if refusal != nil {
			return !r.Unhide(*v), asked
		} else if a != nil {
			a.Sent, first, asked = v.Now, cmp.Or(first, a), asked+1
		}
	}
	r.Ended(first, Outcome{Replied: true, Accepted: true}, *v)
	return true, asked
}

// Bug 4201: no single step is slow enough to give the tunnel up.
func TestALookupsStepsShareTheTunnelsTime(t *testing.T) {
	for takes, leaves := range map[time.Duration]bool{time.Second: false, 3 * time.Second: false, 4 * time.Second: true, 7 * time.Second: true, 10 * time.Second: true} {
		g, v := sixGateways()
		v.Tunnel = true
		began, hidden, asked := v.Now, true, 0
		for hidden && v.Now.Sub(began) < time.Minute {
			hidden, asked = step(g, &v, began.Add(30*time.Second), takes)
		}
		if took := v.Now.Sub(began); hidden == leaves || leaves && (took > 15*time.Second || asked < Usual) {
			t.Errorf("with steps of %v it left the tunnel: %v, after %v, having asked %d gateways there", takes, !hidden, took, asked)
		}
	}
}
