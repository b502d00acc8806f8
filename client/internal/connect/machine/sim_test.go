package machine_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/internal/carrier/kinds"
)

var seeds = flag.Int("seeds", 500, "how many random worlds each simulation tries")

var (
	badRelays = []string{blocked, dead, away, refuses, swallows, empty, freezes, fickle, full, unseated}
	councils  = append([]string{honest, busy, mute}, slices.Sorted(maps.Keys(results))...)
)

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

// simulate runs a schedule in many worlds, each with a home and a random round trip.
// The schedule returns what went wrong, if anything.
func simulate(t *testing.T, longestRTT time.Duration, schedule func(w *world, r *relay) string) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		w := newWorld(seed)
		w.rtt = 50*time.Millisecond + w.upTo(pick(w, longestRTT/8, longestRTT))
		r := w.seat(pick(w, kinds.TCP, kinds.UDP))
		w.saved.Relays = append(w.saved.Relays, r.Relay)
		if wrong := schedule(w, r); wrong != "" {
			t.Fatalf("seed %d, round trip %v: %s\n%s", seed, w.rtt, wrong, strings.Join(w.log[max(0, len(w.log)-80):], "\n"))
		}
	}
}

// chaos changes something at random.
func (w *world) chaos() {
	switch r := pick(w, w.relays...); w.random.IntN(8) {
	case 0:
		w.offline = w.random.IntN(3) == 0
	case 1:
		w.stallPortals(w.random.IntN(3) == 0)
	case 2:
		w.council, w.councilDelay = pick(w, append(councils, down)...), pick(w, 0, w.upTo(3*time.Second))
	case 3:
		w.launch()
	case 4:
		w.fresh = []string{pick(w, badRelays...)}
	default:
		if r.state != dead {
			w.set(r, pick(w, append(badRelays, works, works, works)...))
		}
	}
	w.say("  chaos")
}

// Whatever has happened, once the line and the servers are well the client gets back
// on line, though its relay may stay bad. Meanwhile all that it has open is bounded.
func TestItNeverWaitsForEver(t *testing.T) {
	simulate(t, 3*time.Second, func(w *world, _ *relay) (wrong string) {
		w.loss, w.vouchers = pick(w, 0, 0.01, 0.06), w.random.IntN(3)
		w.onAction = func(machine.Action) {
			open := map[string]int{}
			for _, a := range w.open {
				switch a := a.(type) {
				case machine.Dial:
					open[w.relay(a.Relay.Key).name]++
				case machine.Complain, machine.Move:
					open["home requests"] += 5
				}
			}
			for what, n := range open {
				if n > 5 {
					wrong = "too many are open: " + what
				}
			}
		}
		w.launch()
		for range 12 {
			w.run(w.upTo(pick(w, time.Second, 30*time.Second)))
			w.chaos()
		}
		return cmp.Or(w.heal(), wrong)
	})
}

// The same holds after several moves have led to nothing, whatever becomes of the last relay.
func TestItIsBackInTimeAfterBadRelaysInARow(t *testing.T) {
	simulate(t, time.Second, func(w *world, r *relay) string {
		tricks := []string{blocked, empty, freezes}
		w.set(r, pick(w, tricks...))
		for range 1 + w.random.IntN(4) {
			w.fresh = append(w.fresh, pick(w, tricks...))
		}
		w.launch()
		w.run(w.upTo(pick(w, 3*time.Minute, 20*time.Minute)))
		w.noSuccessors = w.random.IntN(2) == 0
		for _, r := range w.relays {
			w.set(r, pick(w, r.state, dead, dead, blocked))
		}
		w.run(w.upTo(10 * time.Second))
		return w.heal()
	})
}

// heal mends the line and the servers, and runs until the client is on line. It
// returns what went wrong, if anything.
func (w *world) heal() string {
	w.stallPortals(false)
	w.offline, w.council, w.councilDelay, w.fresh = false, honest, 0, nil
	for _, r := range w.relays {
		if r.state == fickle { // On a slow line that is a trickle, which is not left.
			r.state = empty
		}
	}
	w.say("  the line and the servers are well")
	start := slices.Clone(w.log[max(0, len(w.log)-60):])
	// Once the client has said why it waits, that excuses the time since it paid, because the
	// notice comes and goes. All other time adds up, across moves.
	healed, excusedUntil, excused := w.now, w.now, time.Duration(0)
	for ; w.conn == nil || w.conn.via.state != works || !w.online(); w.run(time.Second) {
		w.log = w.log[max(0, len(w.log)-20):]
		if w.view.Line != "" && w.now.Sub(w.lastPaid) < w.longestStay() {
			excused += min(w.now.Sub(excusedUntil), w.now.Sub(w.lastPaid))
			excusedUntil = w.now
		}
		if w.now.Sub(healed) > excused+5*time.Minute {
			w.log = append(start, w.log...)
			return fmt.Sprintf("it is not back after five minutes and %v more, having paid %d", excused, w.paid)
		}
	}
	return ""
}

// longestStay returns for how long after its last move the client may keep a bad
// relay. The figures are those of "The minute" in docs/promises.md.
func (w *world) longestStay() time.Duration {
	froze := func(r *relay) bool { return r.cuts > 1 }
	minutes := []time.Duration{0, 0, 0, 0, 4, 8, 16, 32} // by the number of moves
	switch {
	case w.dialled != nil && w.dialled.state == freezes:
		minutes = []time.Duration{0, 16, 128, 24 * 60}
	case slices.ContainsFunc(w.relays, froze):
		minutes = []time.Duration{0, 0, 16, 32}
	}
	return minutes[min(w.paid, len(minutes)-1)] * time.Minute
}

// See "The minute" in docs/promises.md. The relay may change its tricks at any time.
func TestNoRelayAndNoAnswerHoldsItForAMinute(t *testing.T) {
	simulate(t, time.Second, func(w *world, r *relay) string {
		w.loss, w.council = pick(w, 0, 0.01), pick(w, councils...)
		tricks := slices.DeleteFunc(slices.Clone(badRelays), func(s string) bool { return s == dead })
		if w.council == "stalled" {
			tricks = []string{blocked, refuses} // Otherwise it is right to stay.
		}
		w.set(r, pick(w, tricks...))
		w.launch()
		for every := pick(w, time.Second, 10*time.Second, time.Hour); w.paid == 0 && !w.trickled; w.run(100 * time.Millisecond) {
			if w.now.Sub(epoch) > time.Minute {
				return fmt.Sprintf("the relay %s, the council is %s, and it stays", r.state, w.council)
			}
			if w.upTo(every) < 100*time.Millisecond {
				w.set(r, pick(w, tricks...))
			}
		}
		return ""
	})
}

// Even a lying council cannot make it pay: it offers only after dials have failed.
func TestItNeverPaysWhileItsRelayWorks(t *testing.T) {
	simulate(t, 3*time.Second, func(w *world, r *relay) string {
		w.council, r.responsive, r.left = pick(w, councils...), epoch, true
		for range 10 {
			w.launch()
			w.run(w.upTo(time.Minute))
		}
		if w.paid > 0 {
			return "it paid"
		}
		return ""
	})
}

// Each of these ends by itself, or would be the same at any other relay.
func TestNobodyPaysForAPassingFault(t *testing.T) {
	simulate(t, time.Second, func(w *world, r *relay) string {
		w.councilDelay = pick(w, 0, w.upTo(2500*time.Millisecond))
		w.launch()
		for range 5 {
			w.run(20*time.Second + 20*w.rtt)
			if w.random.IntN(2) == 0 {
				w.after(w.upTo(time.Second), w.launch)
			}
			fault := pick(w, away, refuses, full, "line", "portals")
			w.say("  fault: %s", fault)
			switch fault {
			case "line":
				w.offline = true
				w.run(w.upTo(pick(w, 3*time.Second, 3*time.Minute)))
				w.offline = false
			case "portals":
				w.stallPortals(true)
				w.set(r, pick(w, works, full))
				w.run(w.upTo(3 * time.Minute))
				w.set(r, works)
				w.stallPortals(false)
			default:
				w.set(r, fault)
				w.run(w.upTo(pick(w, time.Second, 20*time.Second)))
				w.set(r, works)
			}
			w.say("  the fault is over")
			if w.run(15*time.Second + 10*w.rtt); w.paid > 0 || !w.online() {
				if w.paid > 0 {
					w.log = w.logAtPayment
				}
				return fmt.Sprintf("it paid %d, and online is %v", w.paid, w.online())
			}
		}
		return ""
	})
}

// Chance cannot be ruled out, so this counts. The council is at its most willing.
func TestLostPacketsSeldomCostAVoucher(t *testing.T) {
	t.Parallel()
	paid, launches := 0, 40**seeds
	for seed := range uint64(launches) {
		w := newWorld(seed)
		w.rtt, w.loss = 50*time.Millisecond+w.upTo(time.Second), 0.04
		r := w.seat(kinds.TCP)
		r.responsive, r.left, w.saved.Relays = epoch, true, append(w.saved.Relays, r.Relay)
		w.launch()
		w.run(10 * w.rtt)
		paid += w.paid
	}
	if paid > launches/2000 {
		t.Errorf("%d of %d launches paid", paid, launches)
	}
}

func TestTheMachineHasNoClockOrGoroutine(t *testing.T) {
	impure := regexp.MustCompile(`time\.(Now|Since|Until|After|Sleep|New)\w*\(|\tgo |"(sync|os|net|context|math/rand/v2)"`)
	files, _ := filepath.Glob("*.go")
	for _, file := range files {
		if source, _ := os.ReadFile(file); !strings.HasSuffix(file, "_test.go") && impure.Match(source) {
			t.Errorf("%s has %s", file, impure.Find(source))
		}
	}
}
