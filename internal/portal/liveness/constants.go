package liveness

import (
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// What the driver must keep to.
const (
	TickEvery    = 50 * time.Millisecond
	DialTimeout  = 4 * time.Second
	ProbeTimeout = 12 * time.Second
	// VerdictLife is how long a report of a verdict may be repeated. After that it must be given again. For the first, see Machine.Stands.
	VerdictLife = 2 * time.Second
	// MaxLook bounds the Wait of a Look, whose answer may take LookSlack longer.
	MaxLook   = lookWait + lookTrips*maxLag
	LookSlack = 2 * time.Second
)

// Suspicion.
const (
	// How much longer than its lag a relay may owe an answer before it is late, overdue and quiet. One that
	// is overdue has others pinged, and one that is quiet is Silent. While a client waits, late is enough for the first.
	late    = 100 * time.Millisecond
	overdue = 400 * time.Millisecond // by when a lost packet has been sent again
	quiet   = 900 * time.Millisecond
	// warmUp is how long a relay that has just attached may still ignore clients: after
	// a restart it cannot tell their first messages from replays.
	warmUp = 3 * time.Second
	// maxLag keeps a relay that stalls on purpose from long delaying its verdict.
	maxLag = time.Second

	// A relay that has just fallen silent is dialled firstDials times, a Tick apart: if its link has only become
	// slow, the answers to later dials would come after the verdict. Then it is dialled at each beat for hurryFor, if its verdict may be near.
	firstDials = 2
	hurryFor   = 3 * time.Second
	// slowBeat is the beat when nobody is in a hurry, and the slowest that a run survives.
	slowBeat = timing.MaxGap / 2
	// A relay that answers is dialled when a fact is needed, and otherwise at easyBeat while people ask.
	// Clients must outwait a run's gap, and one of that length fits within timing.Settle.
	easyBeat = 4 * timing.Beat
	// After longWatch it gets only the slow beat, or one client could use up its cap by asking.
	longWatch = 2 * timing.Minute
	// maxSuspects bounds the relays that are dialled for a fault, besides those that are watched.
	maxSuspects = 512
)

// The budget of handshakes.
const (
	// Relays in a hurry share one a second for each relay that the portal has, within these bounds, until the beat is at its slowest.
	minDials, maxDials = 40, 1000
	// A portal that is short of processors makes one in shortShare of those, with as much of its processor time, but leastDials a second.
	shortShare    = 3
	leastDials    = 4
	handshakeCost = 1500 * time.Microsecond // on tls, with its ping and its fact
	usageSpan     = timing.Settle
	// A portal that has been behind for strainedAfter of that span is strained, until that has halved.
	// One Tick counts for mostStrain at most, since a pause is no shortage.
	strainedAfter = 2 * usageSpan / 5
	mostStrain    = strainedAfter / 2
	// A turn lasts for a steady run, or for a verdict at a starved portal.
	turn = 2 * timing.Settle
)

// Verdicts.
const (
	// Each takes minRounds rounds in a row, and lagTrips of the relay's own delays after the first.
	minRounds     = 4
	lagTrips      = 4
	starvedRounds = 6 // in place of minRounds, since an answer may be waiting unread
	// A sibling dials for lookWait, and lookTrips of those delays.
	lookWait  = 900 * time.Millisecond
	lookTrips = 3
	failover  = timing.Failover
	// slowReturn bounds the wait for a relay behind NAT, and is that for one that has not told this portal that it is prompt. Two fit in the minute.
	slowReturn = timing.Minute / 3
	// A relay that has lately been slow may stand still for stallGrowth times as long again.
	stallGrowth = 4
	// One that is starved may do so for StarvedWait, which leaves the rest of the minute for its successor. It is starved once it has
	// kept saying so for sustained, with no gap of wordGap. One stall, as at a start, is no starvation. The worse that gets, the less
	// it can say. So its word covers, to the end, any trial that begins within starvedMemory,
	// unless it has meanwhile answered promptly and had nothing to say for wellAfter.
	sustained     = 2 * time.Second
	wordGap       = timing.Settle
	starvedMemory = timing.Minute
	wellAfter     = wordGap - time.Second
	StarvedWait   = timing.Minute - 3*timing.Settle
	// A machine that acknowledges sooner than nearby, or than half a relay's quickest answer, may be a proxy on the way to it.
	nearby = time.Millisecond
	// comeBack is how long a relay has to find a portal that has just started. One that has
	// started too answers nobody until it has, since it does not know the time.
	comeBack = 2 * timing.Settle
	// mostSteadies bounds trial.steady, in multiples of timing.Steady.
	mostSteadies = 3
	// maxHeld is how long a verdict that seats a successor waits for those on the reserve.
	maxHeld = 2 * timing.Beat
)

// The portal's own health.
const (
	// A round that is not good after maxRound has failed. If it lacks only the council, it
	// has councilTrips of that council's last round trip more.
	maxRound       = 2 * time.Second
	councilTrips   = 4
	maxCouncilTrip = 5 * time.Second
	// A control that is dialled needs handshakeTrips round trips to answer.
	handshakeTrips = 2
	// Trouble that has just ended may not have ended everywhere. So there is no quick verdict for twice as long as it
	// lasted, up to recovery or minRounds rounds. A portal that had lost nearly all its relays is no onlooker for up to longRecovery.
	recovery     = 4 * time.Second
	longRecovery = 20 * time.Second
	// A portal with fewRelays or fewer may have lost them all by chance.
	fewRelays = 3

	// A delay of usualDelay does not count, so the burst of an ordinary wave slows nothing.
	// Beyond that the beat is beatsPerDelay times the delay, so that checks do not keep a portal starved.
	usualDelay    = 50 * time.Millisecond
	beatsPerDelay = 8
	// A portal lacks processors while it has lost one part in lackingShare of the last maxRound.
	lackingShare = 5
	// maxBacklog bounds how long a portal that was paused takes to work through its clients' handshakes.
	maxBacklog = 10 * time.Second
)

// Probes.
const (
	routineProbe    = 48 * time.Second // on average, after one that passed
	probesPerSecond = 5                // of those, for all relays together
	scanEvery       = time.Second
)
