package client_test

import (
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
)

// Overload delays one answer in five by a second, so no try at evidence can end. The client must not feed that.
func TestWorkThinsOutWhileNoEvidenceCanBeHad(t *testing.T) {
	w := newWorld(1)
	w.set(w.know(kinds.TCP), swallows)
	pings := 0
	w.onAction = func(a machine.Action) {
		if _, ok := a.(machine.Ping); ok {
			pings++
			if pings%5 == 0 {
				w.offline = true
				w.after(time.Second, func() { w.offline = false })
			}
		}
	}
	workThinsOut(t, w)
}

// No ping is answered, so no trial counts.
func TestTrialsThinOutWhileNoneCounts(t *testing.T) {
	w := newWorld(1)
	w.set(w.know(kinds.TCP), blocked)
	w.muteGateways, w.allMute = true, true
	workThinsOut(t, w)
}

func workThinsOut(t *testing.T, w *world) {
	w.launch()
	w.run(time.Minute)
	w.dials, w.requests = 0, 0
	w.run(time.Minute)
	if t.Logf("%d dials and %d requests in the second minute", w.dials, w.requests); w.paid > 0 || w.dials > 30 || w.requests > 60 {
		t.Errorf("that is too many, or it paid %d", w.paid)
	}
	w.onAction, w.muteGateways = nil, false
	if wrong := w.backWithin(30 * time.Second); wrong != "" {
		t.Error(wrong)
	}
}

func TestAClientThatIsShortOfProcessorsDoesNotKeepBeginningAgain(t *testing.T) {
	for _, late := range []time.Duration{time.Second, 4 * time.Second} {
		w := newWorld(1)
		w.set(w.know(kinds.TCP), blocked)
		w.council, w.lateness = mute, late
		w.launch()
		w.run(time.Minute)
		if t.Logf("%d dials in a minute, with timers %v late", w.dials, late); w.dials > 10 {
			t.Fail()
		}
		w.council, w.lateness = honest, 0
		if wrong := w.backWithin(time.Minute); wrong != "" {
			t.Error(wrong)
		}
	}
}

func TestOneLateStepDoesNotSlowALaterSearch(t *testing.T) {
	w := newWorld(1)
	r := w.know(kinds.TCP)
	w.lateness = 2 * time.Second
	w.launch()
	w.run(time.Minute)
	w.lateness = 0
	w.set(r, dead)
	w.run(time.Second)
	if wrong := w.backWithin(7 * time.Second); wrong != "" {
		t.Error(wrong)
	}
}

func TestAShortStallDelaysASearchLittle(t *testing.T) {
	w := newWorld(1)
	w.set(w.know(kinds.TCP), blocked)
	w.lateness = time.Second
	w.launch()
	w.run(2 * time.Second)
	w.lateness = 0
	if wrong := w.backWithin(8 * time.Second); wrong != "" {
		t.Error(wrong)
	}
}

func TestAHintHoldsBackTheNextQuestion(t *testing.T) {
	w := newWorld(1)
	w.set(w.know(kinds.TCP), dead)
	var refused time.Time
	w.onAction = func(a machine.Action) {
		switch ask, ok := a.(machine.Ask); {
		case ok && w.now.Sub(refused) < 3*time.Second:
			t.Errorf("it asked again after %v", w.now.Sub(refused))
		case ok && ask.Hold != nil && refused.IsZero():
			refused = w.now
			w.later(0, func() { w.fail(ask.ID, &machine.Failure{RetryAfter: 3 * time.Second}) })
		}
	}
	w.launch()
	if wrong := w.backWithin(10 * time.Second); wrong != "" || refused.IsZero() {
		t.Error("it was not refused, or", wrong)
	}
}

// keepGatewayBusy has it stand still again and again, for some time from now.
func (w *world) keepGatewayBusy(d, longest time.Duration) {
	end := w.now.Add(d)
	w.every(50*time.Millisecond, func() {
		if w.now.After(w.gatewayWakes) && w.now.Before(end) {
			w.gatewayWakes = machine.Earliest(end, w.now.Add(w.upTo(longest)))
		}
	})
}

// The lifeline's answers show that the line works, so the time that a gateway loses is not lost twice.
func TestAClientDecidesSoonAfterABusyGatewayRecovers(t *testing.T) {
	for _, longest := range []time.Duration{time.Second, 4 * time.Second} {
		for seed := range uint64(seeds() / 5) {
			w, r := online(seed, []kinds.Kind{kinds.TCP, kinds.UDP}[seed%2])
			w.set(r, blocked)
			w.keepGatewayBusy(6*time.Second, longest)
			if !w.within(10*time.Second, func() bool { return w.offered }) {
				t.Fatalf("seed %d, stalls of up to %v: it has not decided\n%s", seed, longest, strings.Join(w.log, "\n"))
			}
		}
	}
}

// A control that broke the line's steady time may not look so bad once the usual round trip has grown.
func TestControlsGoOnAfterOneThatWasLate(t *testing.T) {
	for seed := range uint64(seeds() / 5) {
		w, r := online(seed, kinds.TCP)
		w.set(r, blocked)
		w.muteGateways = true
		w.every(time.Second/4, func() { w.rtt = 100*time.Millisecond + w.upTo(2*time.Second) })
		w.every(time.Second/4, func() {
			if w.now.Sub(epoch) > 35*time.Second {
				w.rtt, w.muteGateways = 160*time.Millisecond, false
			}
		})
		if !w.within(45*time.Second, func() bool { return w.offered }) {
			t.Fatalf("seed %d: it has not decided\n%s", seed, w.lastEvidence())
		}
	}
}

// The gateway sheds the client after 4.5 s, and the next control waits for its hint. Nothing shows the line during a long one.
func TestTheCouncilsAnswerEndsALapse(t *testing.T) {
	for hint, limit := range map[time.Duration]time.Duration{time.Second: 6 * time.Second, 2500 * time.Millisecond: 8 * time.Second} {
		w, r := online(1, kinds.TCP)
		w.lifeline = nil
		w.set(r, blocked)
		w.gatewayWakes = w.now.Add(5500 * time.Millisecond)
		w.onAction = func(a machine.Action) {
			if open, ok := a.(machine.OpenGateway); ok && w.now.Before(w.gatewayWakes) {
				w.after(4500*time.Millisecond, func() { w.fail(open.ID, &machine.Failure{RetryAfter: hint}) })
			}
		}
		w.within(time.Minute, func() bool { return strings.Contains(w.lastTold, "seated") })
		if !w.within(limit, func() bool { return w.offered }) {
			t.Errorf("with a hint of %v, it has not decided\n%s", hint, strings.Join(w.log, "\n"))
		}
	}
}
