package client

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/proto/timing"
)

// passedBy returns when the present fault would be over, if it were a passing one. Every fault that only the
// client has seen gets this time, which runs only while the line works and nothing else explains the failures.
func (e Evidence) passedBy() time.Time {
	began := machine.Latest(e.Relay.Lost, e.Relay.Answered)
	if !e.Relay.Connected {
		began = began.Add(e.roundTrip()) // It may have begun while the first dial's answer was on its way.
	}
	if e.Fact.Carrying().After(e.Fact.Since()) {
		began = machine.Latest(began, e.portalExplainsUntil())
	}
	if r := e.Relay; r.Punched && r.Introduced.Sub(r.Dialled) > callTrips*e.Line.RTT { // No fact tells of a stall before the portal's run.
		began = machine.Latest(began, machine.Earliest(e.runBegan(), r.Introduced).Add(e.roundTrip()))
	}
	began = machine.Latest(began, e.Excused)
	if !e.silent() { // A handshake may fail for the client's own slowness.
		return outside(timing.Settle, began, e.Line.lapses, e.Dropped, e.Starved)
	}
	// A stall delays an answer, and loses none. If one is long, the controls show it as a lapse of the line.
	passed := outside(timing.Settle, began, e.Line.lapses, e.Dropped)
	if e.Relay.OverUDP { // Controls say nothing of datagrams, and a starved machine may lose those uncounted.
		passed = machine.Latest(passed, outside(leastUnstarved, began, e.Line.lapses, e.Dropped, e.Starved))
	}
	return passed
}

// portalExplainsUntil returns how long a busy portal could have been the whole fault. It can stall a connection,
// and behind NAT hold up a call, but cannot otherwise keep dials from reaching the relay.
func (e Evidence) portalExplainsUntil() time.Time {
	until := e.Now.Surely(e.Fact.Carrying()).Add(e.Fact.Gap())
	switch held := slices.ContainsFunc(e.Relay.Attempts, heldByPortal); {
	case !held && e.Relay.Punched:
		return machine.Earliest(until, e.Relay.Introduced.Add(e.roundTrip()))
	case !held:
		return time.Time{}
	case e.silent() && !e.Relay.Punched:
		return machine.Earliest(until, e.Relay.Dialled.Add(e.roundTrip()))
	}
	return until
}

// outlasted says what is lacking to show that the relay has failed since then.
func (e Evidence) outlasted() Verdict {
	v := e.retry(e.passedBy())
	if v.Lacks == Nothing && e.Line.Until.Before(e.passedBy()) {
		v.Lacks = SteadyLine // It may be down still.
	}
	return v
}

// heldByPortal reports whether an attempt failed as it would if the portal were too busy to say so.
func heldByPortal(a paths.Attempt) bool { return pastTheRelay(a) && a.How != paths.TurnedAway }
