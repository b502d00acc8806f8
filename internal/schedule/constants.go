package schedule

import "time"

// Of gateways.
const (
	// Guards is how many gateways a client sticks to while they work, as with Tor's
	// guards: each one that it contacts learns its address.
	Guards = 2
	// Usual is how many one request may try, if the guards are late or fail.
	Usual = 4
	// hideAgain is how long after the tunnel has failed a request the direct paths are still used beside it.
	hideAgain = time.Minute
	// bypassFor is how long a guard is dialled directly, once it has been missed. It outlasts any wait before a retry.
	bypassFor = 20 * time.Minute
)

// Of races.
const (
	// HandshakeWork is the time allowed for a TLS handshake, beyond its round trip.
	HandshakeWork = 200 * time.Millisecond
	// MaxBusy is how many gateways must say "busy" before no other is tried. One may
	// be lying. If two say so it is likely to be true, and more requests would add to it.
	MaxBusy = 2
	// MaxHint is the longest wait that a gateway can ask for, until many have: see hintLimit.
	MaxHint = 4 * time.Second
	// maxAlone is the longest that one attempt goes unhedged. The line's round trip would
	// not do as a bound, since one slow handshake can be all that is known of it.
	maxAlone = 5 * time.Second
	// maxHeldByGuards outlasts a wave in which every gateway is late with each of a person's requests.
	maxHeldByGuards = 10 * time.Second
	// excusedFor is how long it is remembered that a gateway has used up its grace.
	excusedFor = time.Minute
	// retryEvery is how often what has failed is tried again, while something slow is waited for.
	retryEvery = 2 * time.Second
	// maxHeld is how long requests may be held up before more gateways are tried: twice as many
	// after each retryEvery, so that a lookup reaches the last of them within P1's 30 s.
	maxHeld = 15 * time.Second
	// tunnelLeg is allowed for a round trip through a relay and a portal, either of which may be busy. Each hedge would add to that.
	tunnelLeg = time.Second
	// maxHidden is how long a request goes unanswered through the tunnel before it is sent directly.
	// A brief one has briefWork more, and any other as long as its servers may take.
	maxHidden, briefWork = 10 * time.Second, time.Second
	// directShare is how much of a lookup's time is kept for the direct paths: a handshake, the time, and three rounds.
	directShare = 20 * time.Second
	// readEvery is how often a race looks at the line, and at the tunnel.
	readEvery = time.Second
)

// Of dials.
const (
	// The next way is tried once those under way have had no answer for so long.
	// One that involves a public resolver waits longer, since it shows the client's address to one more party.
	nextAfter, resolveAfter = time.Second, 3 * time.Second
	// suspectAfter is how long a way may be silent before the gateway is reported as out of reach, or a name that may be banned is shown.
	suspectAfter = 5 * time.Second
	// leaveBusyAfter is how long a way may say only "busy". It also bounds the handshakes that a real overload adds.
	leaveBusyAfter = 10 * time.Second
	// maxAddresses is how many of one name's are taken from each kind of resolver.
	maxAddresses = 16
)

// Of the budget.
const (
	// maxShaking is how many handshakes are under way, besides one with each server that was chosen: see [Trial.isFree].
	maxShaking = 3 * Usual
	// firstTurn is how long one may keep its place while others wait. Five such turns reach the last of 64 gateways.
	firstTurn, maxDoublings = 3 * time.Second / 2, 6
	// UnansweredTurn is how long a dial that nothing has answered takes a place. It costs nobody any work, so it then goes on without one.
	UnansweredTurn = 700 * time.Millisecond
	// turnsEvery is how often turns that are over are looked for.
	turnsEvery = 100 * time.Millisecond
)

// Of the memory.
const (
	// MaxWorked bounds [Scheduler.Worked], and maxRemembered the ways and addresses of one run.
	MaxWorked, maxRemembered = 16, 2048
	// Failures are an obstacle once they have gone on for failuresCount, by when another gateway
	// would have answered. They are remembered for FailuresLast after the latest.
	failuresCount, FailuresLast = 2 * time.Second, 5 * time.Minute
	// overloadLasts is how long failures that overload would explain must go on before a front counts as lost.
	// It is ownOverloadLasts for refusals that look like the gateway's own.
	overloadLasts, ownOverloadLasts = 30 * time.Second, 2 * time.Minute
	// passingCut is how long handshakes at an address may be cut before its names take terms, and passingCutIfProven if the first to be cut had worked.
	passingCut, passingCutIfProven = 5 * time.Second, 30 * time.Second
	// spoilerRests is how long a name is not shown at an address, once it has twice seemed to spoil that for another.
	spoilerRests = 100 * time.Second
)

// terms are how long each name in turn has an address to itself, round after round. A border's penalty must end within one.
var terms = [...]time.Duration{30 * time.Second, 100 * time.Second, 200 * time.Second, 400 * time.Second, 800 * time.Second}

// Some borders renew a penalty at any attempt. So a long term is silent from its middle until its last lastTries.
const lastTries = 15 * time.Second
