package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/timing"
)

// online returns a client that has used its relay for 20 s.
func online(seed uint64, carrier kinds.Kind) (*world, *relay) {
	w := newWorld(seed)
	w.addLifeline(works)
	r := w.know(carrier)
	w.launch()
	w.run(20*time.Second + w.upTo(time.Second))
	w.requests = 0
	return w, r
}

func TestAClearCaseTakesEightRequestsAtMost(t *testing.T) {
	for _, state := range []string{blocked, dead} {
		for _, carrier := range []kinds.Kind{kinds.TCP, kinds.TLS, kinds.UDP} {
			for seed := range uint64(5) {
				w, r := online(seed, carrier)
				w.set(r, state)
				back := w.within(8*time.Second, func() bool { return w.online() && w.conn.via != r })
				if !back || w.requests > 8 {
					t.Errorf("%s, %v: back in 8 s: %v, after %d requests\n%s", state, carrier, back, w.requests, strings.Join(w.log, "\n"))
				}
			}
		}
	}
}

// In a wave everyone's handshakes come at once. A gateway's stall looks like an outage of the line until the lifeline delivers, but is counted only once.
func TestABusyGatewayAddsOnlyItsStallToAFaultsTime(t *testing.T) {
	paidAfter := func(from, busy time.Duration) time.Duration {
		w, r := online(1, kinds.TCP)
		began := w.now
		w.set(r, blocked)
		w.after(from, func() { w.gatewayWakes = w.now.Add(busy) })
		w.within(time.Minute, func() bool { return w.offered })
		if w.lookedUp() {
			t.Errorf("with a gateway that is busy for %v, it added a lookup to that", busy)
		}
		return w.now.Sub(began)
	}
	idle := paidAfter(0, 0)
	for _, from := range []time.Duration{time.Second, 1300 * time.Millisecond} { // the handshake, or the first requests
		for _, busy := range []time.Duration{time.Second / 2, time.Second, 2 * time.Second, 2500 * time.Millisecond} {
			adds := time.Second / 2
			if from > time.Second && busy >= 2*time.Second { // The line then goes unwatched until the lifeline delivers.
				adds = 1700 * time.Millisecond
			}
			if took := paidAfter(from, busy); took > idle+adds {
				t.Errorf("with a gateway that is busy for %v from %v, it took %v, against %v", busy, from, took, idle)
			}
		}
	}
}

// Whenever the line fails between trials, and for however long, only the trials themselves count.
func TestALineThatFailsBetweenTrialsCostsNoVoucher(t *testing.T) {
	for _, carrier := range []kinds.Kind{kinds.TCP, kinds.UDP, kinds.Punched} {
		for from := time.Second; from < 7*time.Second; from += 400 * time.Millisecond {
			for _, lasts := range []time.Duration{time.Second, 3 * time.Second, 20 * time.Second} {
				w, r := online(1, carrier)
				w.set(r, blocked)
				w.after(timing.Settle, func() { w.set(r, works) })
				w.after(from, func() { w.offline = true })
				w.after(from+lasts, func() { w.offline = false })
				w.run(time.Minute)
				if w.paid > 0 || !w.online() {
					t.Errorf("%v, down from %v for %v: paid %d, online %v", carrier, from, lasts, w.paid, w.online())
				}
			}
		}
	}
}

// The line is up just while each control crosses it, and for a moment after.
func TestALineThatWorksOnlyForControlsCostsNoVoucher(t *testing.T) {
	for _, carrier := range []kinds.Kind{kinds.TCP, kinds.UDP, kinds.Punched} {
		w, r := online(1, carrier)
		w.lifeline = nil
		w.set(r, blocked)
		w.after(3*time.Second, func() { w.set(r, works); w.offline = true })
		w.onAction = func(a machine.Action) {
			if _, ok := a.(machine.Ping); ok && w.offline {
				w.offline = false
				w.after(w.rtt, func() { w.offline = true })
			}
		}
		w.run(time.Minute)
		if w.offered {
			t.Errorf("%v: it asked to move", carrier)
		}
	}
}

// launchOffline opens the app on a line that is down. Something else happens as that comes back.
func launchOffline(then func(*world)) func(*world) {
	return func(w *world) {
		w.offline = true
		w.launch()
		w.run(time.Minute)
		then(w)
		w.offline = false
	}
}

func TestEveryoneGivesAFaultItsTimeToPass(t *testing.T) {
	for name, before := range map[string]func(*world){
		"a launch":               (*world).launch,
		"the relay has answered": func(*world) {},
		"a wake":                 func(w *world) { w.command(t, "sleep", nil); w.command(t, "wake", nil) },
		"a launch on a line that is down": func(w *world) {
			w.offline = true
			w.launch()
			w.run(2 * time.Second)
			w.offline = false
		},
		"a launch with no network, and then a network": launchOffline(func(w *world) { w.command(t, "changed", nil) }),
		"a launch with no network, and then a wake":    launchOffline(func(w *world) { w.command(t, "sleep", nil); w.command(t, "wake", nil) }),
		"a launch with no network, and then a pause":   launchOffline(func(w *world) { w.pausedUntil = w.now.Add(time.Minute); w.run(time.Minute) }),
	} {
		for _, carrier := range []kinds.Kind{kinds.TCP, kinds.UDP} {
			w, r := online(1, carrier)
			w.set(r, blocked)
			before(w)
			if w.within(timing.Settle, func() bool { return w.offered }) {
				t.Errorf("%s, %v: it asked to move too soon\n%s", name, carrier, strings.Join(w.log, "\n"))
			}
		}
	}
}

// A council that sheds questions must not send everyone on to the replicas, which have nothing to tell them.
func TestARefusedQuestionBringsNoUselessLookup(t *testing.T) {
	for _, refusesAfter := range []time.Duration{0, 5900 * time.Millisecond} {
		w, r := online(1, kinds.TCP)
		w.vouchers, w.puzzle = 0, time.Hour
		w.set(r, blocked)
		w.run(refusesAfter)
		w.council = down
		if w.within(timing.Settle+refusesAfter, w.lookedUp) {
			t.Errorf("with refusals from %v, it looked its relay up\n%s", refusesAfter, strings.Join(w.log, "\n"))
		}
		if !w.within(30*time.Second, w.lookedUp) {
			t.Errorf("with refusals from %v, it never did", refusesAfter)
		}
	}
}

func TestASuccessorThatIsAboutToRegisterIsNotLookedUp(t *testing.T) {
	w, r := online(1, kinds.TCP)
	w.fresh = []string{unregistered}
	w.set(r, dead)
	w.within(time.Minute, func() bool { return strings.Contains(w.lastTold, "B") })
	w.run(time.Second)
	w.requests = 0
	w.set(w.relays[1], works)
	w.release()
	if wrong := w.backWithin(time.Second); wrong != "" || w.requests > 0 || w.lookedUp() {
		t.Errorf("%s\n%s", wrong, strings.Join(w.log, "\n"))
	}
}

func (w *world) lookedUp() bool {
	return slices.ContainsFunc(w.log, func(line string) bool { return strings.HasSuffix(line, "ask the replicas") })
}
