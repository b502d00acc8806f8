// Package timing has the durations on which client, portal and council must agree when a
// relay fails. The first group is chosen, and the rest follow from it. The tests say how they
// must fit, and docs/protocol.md, "When the relay is silent", has the rule that uses them.
package timing

import "time"

const (
	// Beat is the least time between a portal's handshakes at a relay that it watches. Each gives a new fact.
	Beat = 250 * time.Millisecond
	// Settle is how long a passing fault may take to pass: a restart, a failover, a lost report.
	Settle = 5 * time.Second
	// MoveLife is how far the time in a signed move may be from the ledger's.
	MoveLife = 30 * time.Second
	// Failover covers the 25 s for which an idle relay may not notice that its uplink is dead, and its move to a sibling.
	Failover = 30 * time.Second
	// CloseFailover is Failover for a relay behind NAT, which no sibling can dial. It is dialling within Settle of any
	// fault of its uplink, and goes on until one of that length has passed. The rest is for attaching.
	CloseFailover = Settle + 2*time.Second
	// Minute is the promise: the longest that a relay can hold a client while the servers are well.
	Minute = time.Minute
	// DoubtBound is the published bound on doubt. A client that has had neither service nor
	// evidence for so long, while its line worked and the council answered, may move.
	DoubtBound = 5 * time.Minute
)

// The client's.
const (
	// LifelineAfter is the longest that a client goes without a relay before it dials a lifeline.
	LifelineAfter = 3 * Settle / 5
	// AskEvery is the longest between a waiting client's questions to all members, unless they tell it to wait.
	AskEvery = Settle
	// EvidenceLife is how long a failed attempt counts.
	EvidenceLife = MoveLife
	// Frozen is how long a client bears with a relay whose connections are all cut short or turned away.
	Frozen = Minute / 2
)

// DoorWait is the longest that a busy gateway or lifeline keeps a connection waiting, before it takes or refuses it.
const DoorWait = 2 * time.Second

// The portal's.
const (
	// WatchLife is how long a portal watches a relay after the last question about it.
	WatchLife = 3 * AskEvery
	// NeedAhead is how far ahead a client may say that it will need a fresh fact.
	NeedAhead = 2 * Settle
	// MaxGap is the longest that a run of good handshakes may go without one.
	MaxGap = Settle / 2
	// Steady is how long a run must last to show that its relay serves. That is enough
	// for a client to gather evidence, so a relay cannot hold its users by serving in bursts.
	Steady = Settle + MaxGap
	// GiveUp is how long a healthy portal bears with a relay that does not serve.
	GiveUp = 4 * Settle
)

// The council's.
const (
	// PassOnEvery is the least time between a member's requests that one relay be watched.
	PassOnEvery = 4 * Beat
	// FactLife is how long a member passes a fact on.
	FactLife = WatchLife
	// RestartWait is how long a relay that has gone may take to return, before its home is told that none will come.
	RestartWait = Settle
	// SearchAfter is how long a portal must have been silent before its siblings search for a relay that clients miss.
	// A search lasts for the rest of Failover.
	SearchAfter = 4 * Settle
	// SilenceBound is how long a portal may be silent, while another is heard, before its homes may have successors.
	// It is also how long a portal that is heard stays unsure of a relay, before it gives it up.
	SilenceBound = DoubtBound - Minute
)
