package client_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/ask/client"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/tier"
)

var (
	moreSeeds = flag.Int("seeds", 0, "how many random worlds each simulation tries")
	onlySeed  = flag.Int("seed", -1, "the one world that TestPromisesHoldInRandomWorlds tries")
)

func seeds() int { return cmp.Or(*moreSeeds, tier.Pick(10, 500)) }

var (
	hostile   = []string{blocked, swallows, empty, freezes, fickle}
	badRelays = append([]string{dead, away, refuses, shut, full, capped, feigns, unseated}, hostile...)
)

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

// A promise is held in worlds that have a home, and a random round trip. Its schedule returns what went wrong, if anything.
type promise struct {
	longestRTT time.Duration
	schedule   func(*world, *relay) string
}

// onlyOnQuickCarriers are promises of time whose terms do not allow for the round trips of tls, or of a relay behind NAT.
var onlyOnQuickCarriers = []string{"on a good line, clear cases take a few seconds", "no relay holds anyone for a minute", "nobody waits for ever"}

var promises = map[string]promise{
	"nobody waits for ever":                              {3 * time.Second, (*world).anythingHappens},
	"nor after bad relays in a row":                      {time.Second, (*world).badRelaysInARow},
	"no relay holds anyone for a minute":                 {time.Second, (*world).aRelayPlaysTricks},
	"nor by saying that it has no room":                  {time.Second, (*world).aRelayFeigns},
	"no portal holds anyone past the bound":              {time.Second, (*world).aPortalNeverSays},
	"nobody pays while their relay works":                {3 * time.Second, (*world).nothingIsWrong},
	"nobody pays for a relay's own fault":                {time.Second, (*world).aRelayFails},
	"nor for a blip that its portal does not see":        {100 * time.Millisecond, (*world).aRelayBlips},
	"nor for a passing fault of one path":                {time.Second, (*world).aPathFails},
	"nor for one that follows other faults":              {time.Second, (*world).faultsFollowOneAnother},
	"nor for a long history of them":                     {400 * time.Millisecond, (*world).aLongHistory},
	"nor for a fault that follows a guess at the time":   {400 * time.Millisecond, (*world).aFaultFollowsAGuess},
	"nor on a machine that is starved":                   {time.Second, (*world).theMachineIsStarved},
	"nor for a fault whose end it is slow to read":       {time.Second, (*world).stallsHideAFaultsEnd},
	"nor for a fault on both sides of its own drops":     {time.Second, (*world).dropsSplitAFault},
	"nor for one on both sides of its own starvation":    {time.Second, (*world).starvationSplitsAFault},
	"nor for one whose end its starvation hides":         {time.Second, (*world).starvationFollowsAFault},
	"nor for a relay that is starved":                    {time.Second, (*world).aRelayIsStarved},
	"nor for a fault on both sides of an outage":         {time.Second, (*world).anOutageSplitsAFault},
	"nor for a relay that is slow after a fault":         {time.Second, (*world).aRelayIsSlowAfterAFault},
	"a starved machine is held no longer than the bound": {time.Second, (*world).aStarvedMachineIsBlocked},
	"a relay that the machine cannot dial is left":       {time.Second, (*world).aRouteIsLost},
	"a bad line costs no voucher and no relay":           {time.Second, (*world).theLineFails},
	"nor does an outage of the servers":                  {time.Second, (*world).serversFail},
	"a late move is needed, and never lost":              {time.Second, (*world).aMoveIsHeldUp},
	"whoever has no relay is soon on the lifeline":       {400 * time.Millisecond, (*world).nobodyCanHelp},
	"on a good line, clear cases take a few seconds":     {200 * time.Millisecond, (*world).aClearCase},
}

// found are the seeds that have shown a fault. Every run tries them.
var found = map[string][]int{
	"nobody waits for ever":                            {237, 514, 1664},
	"nor for one that follows other faults":            {2, 82, 801, 920, 1023, 1369, 5176, 5367},
	"nor does an outage of the servers":                {585},
	"nor for a fault that follows a guess at the time": {711, 1015},
	"a bad line costs no voucher and no relay":         {718, 4851, 8193},
}

// brokenIn returns the story of one world if that breaks a promise, or "".
func (p promise) brokenIn(seed int, planted flaw) string {
	return p.brokenOn([]kinds.Kind{kinds.TCP, kinds.UDP}, seed, planted)
}

// brokenOn is brokenIn, with a first relay on one of some carriers.
func (p promise) brokenOn(carriers []kinds.Kind, seed int, planted flaw) string {
	w := newWorld(uint64(seed))
	w.flaw, w.rtt = planted, 50*time.Millisecond+w.upTo(pick(w, p.longestRTT/8, p.longestRTT))
	if state := pick(w, "", works, works, blocked, empty, full); state != "" {
		w.addLifeline(state)
	}
	w.clockDoubt = pick(w, 0, w.rtt)
	carrier := pick(w, carriers...)
	wrong := p.schedule(w, w.know(carrier))
	if wrong == "" {
		return ""
	}
	return fmt.Sprintf("seed %d, %v, round trip %v: %s\n%s\n%s", seed, carrier, w.rtt, wrong, strings.Join(w.log[max(0, len(w.log)-80):], "\n"), w.lastEvidence())
}

// broken returns the story of the first of some worlds that breaks a promise, or "".
func (p promise) broken(worlds int, planted flaw) string {
	for seed := range worlds {
		if story := p.brokenIn(seed, planted); story != "" {
			return story
		}
	}
	return ""
}

// seedsFor returns those to try a promise with.
func seedsFor(name string) (list []int) {
	if *onlySeed >= 0 {
		return []int{*onlySeed}
	}
	for seed := range seeds() {
		list = append(list, seed)
	}
	return append(list, slices.DeleteFunc(slices.Clone(found[name]), func(seed int) bool { return seed < seeds() })...)
}

func (w *world) lastEvidence() string {
	e := w.evidence
	v := client.Decide(e)
	return fmt.Sprintf("at %v: lacks %d, until %v, with %d attempts, a portal that says %v, and a line that has been steady for %v with %d setbacks",
		e.Now.Time.Sub(epoch), v.Lacks, max(v.At.Sub(epoch), 0), len(e.Relay.Attempts), e.Fact.State(), e.Line.Until.Sub(e.Line.Since), e.Line.Setbacks)
}

// These each take a third of the promises, since the gate gives a test one core.
func TestPromisesHoldInRandomWorlds(t *testing.T)        { holdInRandomWorlds(t, 0) }
func TestMorePromisesHoldInRandomWorlds(t *testing.T)    { holdInRandomWorlds(t, 1) }
func TestTheLastPromisesHoldInRandomWorlds(t *testing.T) { holdInRandomWorlds(t, 2) }

func holdInRandomWorlds(t *testing.T, third int) {
	tier.Slow(t)
	for i, name := range slices.Sorted(maps.Keys(promises)) {
		if i%3 != third {
			continue
		}
		p := promises[name]
		for batch := range slices.Chunk(seedsFor(name), 1000) {
			t.Run(fmt.Sprintf("%s/from %d", name, batch[0]), func(t *testing.T) {
				t.Parallel()
				for _, seed := range batch {
					story := p.brokenIn(seed, "")
					if story == "" && !slices.Contains(onlyOnQuickCarriers, name) && seed%2 == 0 {
						story = p.brokenOn([]kinds.Kind{kinds.TLS, kinds.Punched}, seed, "")
					}
					if story == "" {
						continue
					}
					if t.Failed() { // One whole story is enough.
						story, _, _ = strings.Cut(story, "\n")
					}
					t.Errorf("%s\nrepeat it with: go test ./internal/ask/client -run %q -seed %d", story, path.Dir(t.Name()), seed)
				}
			})
		}
	}
}

// About one world in 2,000 shows it. The round trip is near 1 s, and the app is restarted every 25 s.
func TestARelayThatKeepsChangingItsTricksHoldsNobodyForAMinute(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 2265, "and it stays")
	if story, _, _ := strings.Cut(promises["no relay holds anyone for a minute"].broken(4000, ""), "\n"); story != "" {
		t.Error(story)
	}
}

// A flaw is a mistake that is planted in one of the machines, or between them.
type flaw string

const (
	lineIsTrusted           flaw = "the client takes its line to be steady"
	silenceIsEvidence       flaw = "the client takes no fact for a good one"
	gapsAreIgnored          flaw = "the client overlooks the gaps between a portal's handshakes"
	busyPortalsAreIgnored   flaw = "the client overlooks that a portal turns people away"
	oneFailureIsEnough      flaw = "the client takes one failure for many"
	noFaultPasses           flaw = "the client does not wait for a fault of its own path to pass"
	shortagesAreIgnored     flaw = "the client overlooks that it is starved, or drops packets"
	answersAreReadAtOnce    flaw = "the client takes an answer that it has not read for none"
	dropsDoNotAddUp         flaw = "the client counts the time in which it drops packets"
	doubtHasNoBound         flaw = "the client waits for evidence for ever"
	restartsForget          flaw = "the client forgets at a restart how long it has waited"
	offersAreForgotten      flaw = "the client does not ask after a move that it gave up"
	noLifeline              flaw = "the client never takes the lifeline"
	portalTrustsItself      flaw = "a portal takes its own path to be sound"
	ledgerIgnoresSuccessors flaw = "the ledger spends a voucher though there is a successor"
	movesNeverExpire        flaw = "the ledger spends a move of any age"
)

// tamper plants the flaws that are in the client's decision.
func (w *world) tamper(e *client.Evidence) {
	w.evidence = *e
	if w.flaw == noFaultPasses || w.flaw == gapsAreIgnored || w.flaw == oneFailureIsEnough { // The wait hides the other two, unless faults come together.
		e.ForgetWhenTheFaultBegan()
	}
	f := e.Fact
	claim := fact.Claim{Relay: f.Relay(), State: f.State(), Since: f.Since(), Heard: f.Heard(), Gap: f.Gap(), Carrying: f.Carrying()}
	switch w.flaw {
	case lineIsTrusted:
		e.Line = client.Line{Since: epoch, Until: w.now, Prompt: 100, RTT: e.Line.RTT}
		for _, a := range e.Relay.Attempts {
			e.Line.Trials = append(e.Line.Trials, client.Trial{Sent: a.Began, Weight: 1})
		}
	case oneFailureIsEnough:
		e.Line.Trials = nil
		for _, a := range e.Relay.Attempts {
			e.Line.Trials = append(e.Line.Trials, client.Trial{Sent: a.Began, Weight: 12})
		}
		e.Relay.Attempts = slices.SortedStableFunc(slices.Values(slices.Repeat(e.Relay.Attempts, 12)), func(a, b paths.Attempt) int { return a.Began.Compare(b.Began) })
	case answersAreReadAtOnce:
		e.Line.Checked = machine.Never
	case dropsDoNotAddUp:
		e.ForgetEarlierDrops()
	case doubtHasNoBound:
		e.Unserved = saved.Unserved{Poorly: min(e.Unserved.Poorly, timing.Minute)}
	case silenceIsEvidence:
		e.Fact = verified(fact.Claim{State: fact.Serving, Since: epoch, Carrying: epoch, Heard: w.now})
	case gapsAreIgnored:
		claim.Gap = 0
		e.Fact = verified(claim)
	case busyPortalsAreIgnored:
		claim.Carrying = claim.Since
		e.Fact = verified(claim)
	}
}

func TestPlantedFlawsAreCaught(t *testing.T) {
	tier.Slow(t)
	for planted, by := range map[flaw]string{
		lineIsTrusted:           "a bad line costs no voucher and no relay",
		silenceIsEvidence:       "nobody pays for a relay's own fault",
		gapsAreIgnored:          "nor for a blip that its portal does not see",
		busyPortalsAreIgnored:   "nobody pays for a relay's own fault",
		noFaultPasses:           "nor for a passing fault of one path",
		shortagesAreIgnored:     "nor on a machine that is starved",
		answersAreReadAtOnce:    "nor for a fault whose end it is slow to read",
		dropsDoNotAddUp:         "nor for a fault on both sides of its own drops",
		doubtHasNoBound:         "no portal holds anyone past the bound",
		restartsForget:          "no relay holds anyone for a minute",
		offersAreForgotten:      "a late move is needed, and never lost",
		ledgerIgnoresSuccessors: "a late move is needed, and never lost",
		movesNeverExpire:        "a late move is needed, and never lost",
		noLifeline:              "whoever has no relay is soon on the lifeline",
		portalTrustsItself:      "nor does an outage of the servers",
	} {
		t.Run(string(planted), func(t *testing.T) {
			t.Parallel()
			story, _, caught := strings.Cut(promises[by].broken(200, planted), "\n")
			if t.Log(story); !caught {
				t.Error("no world noticed")
			}
		})
	}
}

// wasted returns what the client has paid, and with relays what its home has been given, if anything.
func (w *world) wasted(relays bool) string {
	if w.inService(); w.paid > 0 {
		w.log = w.logAtPayment
		return "it paid"
	} else if relays && w.successors() > 0 {
		return "its relay was replaced"
	}
	return ""
}

// backWithin returns what went wrong, unless the client is on a relay within some time.
func (w *world) backWithin(limit time.Duration) string {
	if !w.within(limit, func() bool { return w.online() && w.conn.via.state == works }) {
		return fmt.Sprintf("it is not back after %v, having paid %d", limit, w.paid)
	}
	return ""
}

// Once the line and the servers are well the client gets back on line, though its relay
// may stay bad. Meanwhile all that it has open is bounded.
func (w *world) anythingHappens(*relay) (wrong string) {
	w.loss, w.reportLoss, w.vouchers = pick(w, 0, 0.01, 0.06), pick(w, 0, 0.2), w.random.IntN(3)
	w.onAction = func(machine.Action) {
		open := map[string]int{}
		for _, a := range w.open {
			if dial, ok := a.(machine.Dial); ok {
				open[w.relay(dial.Relay.Key).name]++
			} else {
				open[fmt.Sprintf("%T", a)] += paths.MaxOpen
			}
		}
		if slices.ContainsFunc(slices.Collect(maps.Values(open)), func(n int) bool { return n > paths.MaxOpen }) {
			wrong = fmt.Sprint("too many are open: ", open)
		}
	}
	w.launch()
	for range 12 {
		w.run(w.upTo(pick(w, time.Second, 30*time.Second)))
		switch r := pick(w, w.relays...); w.random.IntN(8) {
		case 0:
			w.offline = w.random.IntN(3) == 0
		case 1:
			w.setPortal(pick(w, w.portals...), pick(w, works, stalled, unheard, cutOff, diskless))
		case 2:
			w.council, w.councilDelay = pick(w, honest, lying, mute, down), pick(w, 0, w.upTo(3*time.Second))
		case 3:
			w.launch()
		case 4:
			w.fresh = []string{pick(w, append(badRelays, sealed, unregistered)...)}
		default:
			if r.state != dead {
				w.set(r, pick(w, append(badRelays, works, works, works)...))
			}
		}
		w.say("  chaos")
	}
	return cmp.Or(w.heal(), wrong)
}

func (w *world) badRelaysInARow(r *relay) string {
	tricks := []string{blocked, empty, freezes}
	w.set(r, pick(w, tricks...))
	for range 1 + w.random.IntN(4) {
		w.fresh = append(w.fresh, pick(w, tricks...))
	}
	w.launch()
	w.run(w.upTo(pick(w, 3*time.Minute, 20*time.Minute)))
	if w.random.IntN(2) == 0 {
		w.seating.Restored(1, w.seating.Epoch())
	}
	for _, r := range w.relays {
		w.set(r, pick(w, r.state, dead, dead, blocked))
	}
	w.run(w.upTo(10 * time.Second))
	return w.heal()
}

// heal mends the line and the servers, and runs until the client is on line. It
// returns what went wrong, if anything.
func (w *world) heal() string {
	noRoom := false
	w.offline, w.council, w.councilDelay, w.fresh = false, honest, 0, nil
	for _, p := range w.portals {
		w.setPortal(p, works)
	}
	for _, r := range w.relays {
		if r.state == fickle { // On a slow line that is a trickle, which is not left.
			w.set(r, empty)
		}
		noRoom = noRoom || r.state == full || r.state == capped
	}
	w.say("  the line and the servers are well")
	start := slices.Clone(w.log[max(0, len(w.log)-60):])
	// Once the client has said why it waits, that excuses the time since it paid, because the
	// notice comes and goes. All other time adds up, across moves.
	healed, excusedUntil, excused := w.now, w.now, time.Duration(0)
	if noRoom || w.rtt > 2*time.Second && w.loss > 0.05 { // On such a line the controls may never suffice.
		excused = timing.DoubtBound
	}
	for ; !w.online() || w.conn.via.state != works; w.run(time.Second) {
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
	case len(w.saved.Relays) > 0 && w.relay(w.saved.Relays[0].Key).state == freezes:
		minutes = []time.Duration{0, 16, 128, 24 * 60}
	case slices.ContainsFunc(w.relays, froze):
		minutes = []time.Duration{0, 0, 16, 32}
	}
	return minutes[min(w.paid, len(minutes)-1)] * time.Minute
}

// See "The minute" in docs/promises.md. The relay may change its tricks at any time, and the person may keep restarting the app.
func (w *world) aRelayPlaysTricks(r *relay) string {
	w.loss, w.council = pick(w, 0, 0.01), pick(w, honest, lying)
	tricks := append([]string{away, refuses, shut}, hostile...)
	w.set(r, pick(w, tricks...))
	w.every(pick(w, 25*time.Second, time.Hour), w.launch)
	w.launch()
	for every := pick(w, time.Second, 10*time.Second, time.Hour); len(w.relays) == 1 && w.paid == 0 && !w.trickled; w.run(100 * time.Millisecond) {
		limit := time.Minute
		if r.cuts > 1 && slices.ContainsFunc(r.facts, func(k fact.Claim) bool { return k.State == fact.Unsure }) {
			limit += timing.Frozen // The client bears with it first, and then its portal does.
		}
		if w.now.Sub(epoch) > limit {
			return fmt.Sprintf("the relay is %q, the council is %s, and it stays", r.state, w.council)
		}
		if w.upTo(every) < 100*time.Millisecond {
			w.set(r, pick(w, tricks...))
			w.say("  A is now %s", r.state)
		}
	}
	return ""
}

func (w *world) aRelayFeigns(r *relay) string {
	w.loss, w.council = pick(w, 0, 0.01), pick(w, honest, lying)
	w.set(r, pick(w, feigns, unseated))
	w.launch()
	return w.backWithin(time.Minute)
}

// The relay's portal reports to the council, but none of its facts arrives.
func (w *world) aPortalNeverSays(r *relay) string {
	w.reportLoss = 1
	w.set(r, pick(w, blocked, swallows, empty, capped, full))
	w.launch()
	if w.run(timing.DoubtBound); w.paid > 0 {
		return w.wasted(false)
	}
	return w.backWithin(30*time.Second + 20*w.rtt)
}

func (w *world) nothingIsWrong(r *relay) string {
	w.council = pick(w, honest, lying, mute, down, forgot)
	w.every(timing.AskEvery, func() { w.watch(r) })
	for range 10 {
		w.launch()
		w.run(w.upTo(time.Minute))
	}
	return w.wasted(true)
}

// passingFaults has five faults come and go, some just as the app is opened. Others in the home may be asking too.
func (w *world) passingFaults(fault func(*relay) (earnsSuccessor bool)) string {
	keepsRelay := true
	w.councilDelay, w.reportLoss = pick(w, 0, 0, w.upTo(2500*time.Millisecond)), pick(w, 0, 0.2)
	if w.council = pick(w, honest, lying); w.random.IntN(2) == 0 {
		w.every(timing.AskEvery, func() { w.watch(w.relays[len(w.relays)-1]) })
	}
	w.launch()
	for range 5 {
		if w.run(20*time.Second + 20*w.rtt); w.inService() == nil || w.successors() > 1 { // More would be over the home's budget.
			break
		}
		if w.random.IntN(2) == 0 {
			w.after(w.upTo(pick(w, time.Second/10, time.Second)), w.launch)
		}
		keepsRelay = !fault(w.inService()) && keepsRelay
		w.say("  the fault is over")
		late := w.backWithin(15*time.Second + 10*w.rtt + 10*w.councilDelay)
		if wrong := cmp.Or(w.wasted(keepsRelay), late); wrong != "" {
			return wrong
		}
	}
	w.run(timing.MoveLife)
	return w.wasted(keepsRelay)
}

// The relay may be replaced, which is free.
func (w *world) aRelayFails(*relay) string {
	w.portLoss = pick(w, 0, 0.6)
	return w.passingFaults(func(r *relay) bool {
		w.set(r, pick(w, away, away, refuses, shut, full, capped, crowded))
		w.say("  %s is now %s", r.name, r.state)
		w.run(w.upTo(pick(w, 2*time.Second, 20*time.Second, time.Minute)))
		w.set(r, works)
		return true
	})
}

// The app is opened just as the relay drops out, for less than ends a run. Its portal is watching already.
func (w *world) aRelayBlips(r *relay) string {
	w.every(timing.AskEvery, func() { w.watch(r) })
	for range 5 {
		w.run(10*time.Second + w.upTo(30*time.Second))
		w.set(r, away)
		w.launch()
		w.run(w.upTo(timing.MaxGap))
		w.set(r, works)
	}
	w.run(timing.MoveLife)
	return w.wasted(false)
}

// Only the path between the client and its relay fails.
func (w *world) aPathFails(*relay) string {
	w.earlyProxy, w.rate = w.random.IntN(4) == 0, pick[uint64](w, 300, 3500)
	return w.passingFaults(func(r *relay) bool {
		for again := w.random.IntN(2); ; again-- {
			w.set(r, blocked)
			w.say("  the path fails")
			w.run(pick(w, timing.Settle, w.upTo(timing.Settle)))
			if w.set(r, works); again == 0 {
				return false
			}
			w.within(time.Minute, w.online)
			w.run(w.upTo(15 * time.Second))
		}
	})
}

func (w *world) theLineFails(*relay) string {
	w.earlyProxy, w.resets, w.rate = w.random.IntN(4) == 0, w.random.IntN(4) == 0, pick[uint64](w, 300, 3500)
	return w.passingFaults(func(*relay) bool {
		usual := w.rtt
		fault := pick(w, "is down", "keeps dropping out", "is full", "loses packets")
		switch w.say("  the line %s", fault); fault {
		case "is down":
			w.offline = true
			w.run(w.upTo(pick(w, 3*time.Second, 3*time.Minute)))
		case "keeps dropping out":
			w.dropLine(20, time.Second+w.upTo(6*time.Second), time.Second/2+w.upTo(4*time.Second))
		case "loses packets":
			w.rtt, w.loss = usual+pick(w, 0, 2*time.Second), pick(w, 0.1, 0.2, 0.3)
			w.run(w.upTo(3 * time.Minute))
		case "is full":
			w.rtt, w.dropsUDP = 5*time.Second+w.upTo(3*time.Second), true
			w.run(w.upTo(3 * time.Minute))
		}
		w.offline, w.rtt, w.loss, w.dropsUDP = false, usual, 0, false
		return false
	})
}

func (w *world) dropLine(times int, silent, working time.Duration) {
	for range times {
		w.offline = true
		w.run(silent)
		w.offline = false
		w.run(working)
	}
}

func (w *world) serversFail(*relay) string {
	return w.passingFaults(func(r *relay) bool {
		council, state := w.council, pick(w, stalled, unheard, cutOff, deaf)
		lasts := w.upTo(pick(w, 3*time.Second, 3*time.Minute))
		hit := pick(w, w.portals, []*portal{r.portal})
		for _, p := range hit {
			w.say("  a portal is %s", state)
			w.setPortal(p, state)
		}
		w.council = pick(w, council, down)
		w.run(lasts)
		for _, p := range w.portals {
			w.setPortal(p, works)
		}
		w.council = council
		return state == deaf && len(hit) == 1 && lasts > timing.GiveUp // Relays in this world do not fail over.
	})
}

// A gateway keeps the move back, while the block is lifted or the relay dies.
func (w *world) aMoveIsHeldUp(r *relay) string {
	w.set(r, blocked)
	held, then := pick(w, 15*time.Second, 15*time.Second, time.Minute)+w.upTo(10*time.Second), pick(w, works, dead)
	w.holdMoves = held
	w.launch()
	if !w.within(time.Minute, func() bool { return w.offered }) {
		return "it does not ask to move"
	}
	w.holdMoves = 0
	w.run(w.rtt)
	if w.set(r, then); w.random.IntN(2) == 0 {
		w.after(w.upTo(30*time.Second), w.launch)
	}
	switch w.run(3 * time.Minute); {
	case w.adopted != w.paid:
		return "it has paid, and does not know"
	case then == dead || held > timing.MoveLife:
		return w.wasted(false)
	}
	return w.backWithin(0)
}

func (w *world) nobodyCanHelp(r *relay) string {
	w.addLifeline(works)
	if w.launch(); w.random.IntN(2) == 0 {
		w.run(20 * time.Second)
	}
	w.set(r, pick(w, dead, blocked, swallows, refuses, full))
	if w.council = pick(w, down, mute, honest); w.council == honest {
		w.vouchers, w.puzzle = 0, time.Hour
	}
	for w.run(7 * time.Second); w.now.Sub(epoch) < 2*time.Minute; w.run(time.Second) {
		if !w.within(time.Second, w.carried) {
			return "it has no way out"
		}
	}
	w.set(r, works)
	return cmp.Or(w.backWithin(15*time.Second), w.wasted(false))
}

func (w *world) aClearCase(r *relay) string {
	state := pick(w, dead, blocked)
	w.set(r, state)
	w.launch()
	if state == blocked {
		return w.backWithin(timing.Settle + 3500*time.Millisecond)
	}
	return cmp.Or(w.backWithin(8*time.Second), w.wasted(false))
}

// mistakes counts how many launches pay to leave a relay that works, on a line that loses packets. Its portal is watching already.
func mistakes(launches int, loss float64, leastRTT time.Duration, planted flaw) (paid int) {
	for seed := uint64(0); launches > 0; seed++ {
		w := newWorld(seed)
		r := w.know(pick(w, kinds.TCP, kinds.TCP, kinds.UDP))
		w.flaw, w.loss, w.rtt = planted, loss, leastRTT+w.upTo(pick(w, time.Second/4, time.Second))
		w.every(timing.AskEvery, func() { w.watch(r) })
		w.run(10 * time.Second)
		for n := 0; n < 100 && !w.offered; n, launches = n+1, launches-1 {
			w.launch()
			w.within(time.Minute, func() bool { return w.online() || w.offered })
		}
		if w.offered {
			paid++
		}
	}
	return paid
}

// Chance cannot be ruled out, so this counts.
func TestLostPacketsSeldomCostAVoucher(t *testing.T) {
	tier.Slow(t)
	launches := 40 * seeds()
	for _, c := range []struct {
		loss     float64
		leastRTT time.Duration
	}{{0.04, 50 * time.Millisecond}, {0.2, 50 * time.Millisecond}, {0.2, 2 * time.Second}} {
		t.Run(fmt.Sprint(c.loss, " ", c.leastRTT), func(t *testing.T) {
			t.Parallel()
			paid := mistakes(launches, c.loss, c.leastRTT, "")
			if t.Logf("%d of %d launches paid", paid, launches); paid > launches/2000 {
				t.Fail()
			}
		})
	}
	t.Run("control: "+string(oneFailureIsEnough), func(t *testing.T) {
		t.Parallel()
		paid := mistakes(launches, 0.2, 50*time.Millisecond, oneFailureIsEnough)
		if t.Logf("%d of %d launches paid", paid, launches); paid <= launches/2000 {
			t.Fail()
		}
	})
}

func TestTheMachinesHaveNoClockOrGoroutine(t *testing.T) {
	impure := regexp.MustCompile(`time\.(Now|Since|Until|After|Sleep|New)\w*\(|\tgo |"(sync|os|net|context|math/rand/v2)"`)
	files, _ := filepath.Glob("*/*.go")
	own, _ := filepath.Glob("*.go")
	files = append(files, own...)
	for _, file := range files {
		if source, _ := os.ReadFile(file); !strings.HasSuffix(file, "_test.go") && impure.Match(source) {
			t.Errorf("%s has %s", file, impure.Find(source))
		}
	}
}
