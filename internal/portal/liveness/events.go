package liveness

import (
	"net/netip"
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

// An Event is something that the portal has seen.
type Event interface{ event() }

type (
	// Tick must come every TickEvery. One that is late shows the portal to be paused or starved.
	Tick struct {
		Lone    bool          // the roster lists no other portal of this operator
		Lost    time.Duration // since the last, by its host's meter
		Crowded bool          // since the last, a client has been turned away or kept waiting for lack of a processor
		Backlog time.Duration // the longest that the traffic of a relay's client has waited for one
		Worked  time.Duration // the processor time that the portal has used since then
	}
	// Listed is what the council says of a relay.
	Listed struct {
		Relay      record.Key
		Here       bool // it counts as alive at this portal, which must say if it is not
		Seated     bool // it has a home
		Awaited    bool // it has yet to register, so that home is waiting, and has not been shown it
		BehindNAT  bool // only a portal that has its uplink can dial it
		WidePrefix netip.Prefix
		Addr       netip.Addr
	}
	// Attached says that a relay has a new uplink, and Detached that it has none.
	Attached struct {
		Relay  record.Key
		Prompt bool // it says that it would replace this one within timing.CloseFailover
	}
	Detached struct{ Relay record.Key }
	// Withdrew says that a relay is leaving.
	Withdrew struct{ Relay record.Key }
	// Forgotten says that the portal keeps no entry for a relay.
	Forgotten struct{ Relay record.Key }
	// Asked says that clients have asked enough members about a relay to include an honest one.
	Asked struct {
		Relay record.Key
		Need  time.Time // one of them waits for a handshake that begins no sooner; if zero, it wants one at every beat
	}
	// Owes says that a ping is unanswered which the uplink sent by itself, as a routine or with clients' traffic.
	Owes struct {
		Relay record.Key
		Since time.Time
	}
	// Trip is a round trip to a relay's machine. It is no sign of life, since a frozen relay's kernel answers.
	Trip struct {
		Relay record.Key
		Took  time.Duration
	}
	// Brought says that a relay has forwarded a client's connection.
	Brought struct{ Relay record.Key }
	// TurnedAway says when the portal last refused one of a relay's clients, or kept it waiting.
	TurnedAway struct {
		Relay record.Key
		At    time.Time
	}
	// Strained says that a relay is short of room or of processors, by its own word.
	Strained struct {
		Relay record.Key
		Drops bool          // it lacks processors, and may be losing clients' packets though the portal's pass
		For   time.Duration // it has done so for at least so long
	}
	// Acknowledged says that a machine has taken all that was sent on a relay's uplink, though the relay has not answered.
	Acknowledged struct {
		Relay record.Key
		Trip  time.Duration // the quickest to that machine
	}
	// Registration says whether a relay has registered in the seat that it has been given.
	Registration struct {
		Relay record.Key
		Entry Entry
	}
	// Onlooking says that the portal is dialling a relay for a sibling, and will need Machine.Testify.
	Onlooking struct{}
	// An Answer is the outcome of a Question. One that never comes counts as Unsure.
	Answer struct {
		Question
		Outcome Outcome
	}
)

// An Entry is the state of a relay's registration.
type Entry uint8

const (
	Registered Entry = iota // or it has no seat
	Missing                 // it has its grant, and has not used it
	Withheld                // the portal cannot give it its grant
)

// An Action is a Question, a Change or a Fact.
type Action interface{ action() }

// A Question is for the driver to put, without waiting for the Answer.
type Question struct {
	Kind  Kind
	Relay record.Key
	At    time.Time
	Wait  time.Duration // of a Look, for how long the sibling is to dial; of a Dial, how much longer than DialTimeout it may take

	round uint64 // of a control, or of PingCouncil
}

// A Kind says whom to ask, and how. Each can be answered Passed or Unsure, and as noted.
type Kind uint8

const (
	Ping        Kind = iota // on the uplink; any byte that then arrives is a pass
	Dial                    // a handshake at the public port: Failed, Refused or NoAddress
	Probe                   // an echo through the public port: Failed
	Look                    // a sibling dials the relay: Failed, Unchecked or Elsewhere
	PingCouncil             // passes when a threshold of the members have answered
	Knock                   // a new connection to the portal's own ingress: Failed
)

func (k Kind) String() string {
	return [...]string{"ping", "dial", "probe", "look", "ping council", "knock"}[k]
}

// An Outcome is what became of a Question.
type Outcome uint8

const (
	Unsure    Outcome = iota // it shows nothing
	Passed                   // the answer came
	Failed                   // it did not; from a sibling, although its controls answered
	Refused                  // the relay's machine said that nothing listens there
	NoAddress                // a founding relay has never attached, so it has no path to lose
	Unchecked                // a sibling failed, which has no relay to compare with
	Elsewhere                // it has attached to a sibling, which cannot tell the council
)

func (o Outcome) String() string {
	return [...]string{"unsure", "passed", "failed", "refused", "no address", "unchecked", "elsewhere"}[o]
}

// A Change is a step in a relay's life, which the council may need to hear of. A verdict is
// repeated for as long as the evidence holds and the council has not recorded it.
type Change struct {
	Relay    record.Key
	From, To State
	Evidence Evidence // of a verdict
}

// A Fact is for the portal to sign, and give to every member. Its times are the Machine's.
type Fact struct {
	fact.Claim
	Routine bool // nobody is known to wait for it, so it may go with the next report
}

// Dated returns the claim in the network's time, given a span that holds that at one of the Machine's times.
// Without one the portal cannot place a run, and so is unsure.
func (f Fact) Dated(now time.Time, span timebound.Span) fact.Claim {
	k := fact.Claim{Relay: f.Relay}
	if !span.Known() {
		return k
	}
	if k.State, k.Said = f.State, span.Earliest.Add(f.Said.Sub(now)); k.State == fact.Serving {
		k.Since, k.Carrying = span.Latest.Add(f.Since.Sub(now)), span.Latest.Add(f.Carrying.Sub(now))
		k.Heard, k.Gap = span.Earliest.Add(f.Heard.Sub(now)), f.Gap
	}
	return k
}

type relayEvent interface{ relay() record.Key }

func (e Detached) relay() record.Key     { return e.Relay }
func (e Withdrew) relay() record.Key     { return e.Relay }
func (e Forgotten) relay() record.Key    { return e.Relay }
func (e Asked) relay() record.Key        { return e.Relay }
func (e Owes) relay() record.Key         { return e.Relay }
func (e Trip) relay() record.Key         { return e.Relay }
func (e Acknowledged) relay() record.Key { return e.Relay }
func (e Brought) relay() record.Key      { return e.Relay }
func (e TurnedAway) relay() record.Key   { return e.Relay }
func (e Strained) relay() record.Key     { return e.Relay }
func (e Registration) relay() record.Key { return e.Relay }

func (Tick) event()         {}
func (Listed) event()       {}
func (Attached) event()     {}
func (Detached) event()     {}
func (Withdrew) event()     {}
func (Forgotten) event()    {}
func (Asked) event()        {}
func (Owes) event()         {}
func (Trip) event()         {}
func (Acknowledged) event() {}
func (Brought) event()      {}
func (TurnedAway) event()   {}
func (Strained) event()     {}
func (Registration) event() {}
func (Onlooking) event()    {}
func (Answer) event()       {}

func (Question) action() {}
func (Change) action()   {}
func (Fact) action()     {}
