package portal

import "time"

// How long a probe must fail before its relay is gone.
const (
	// silentPatience is for a relay that answers neither its trunk nor its address.
	silentPatience = time.Second
	// stuckPatience is for one whose trunk is heard, while a client waits.
	stuckPatience = 4 * time.Second
	// slowPatience is the same when nobody waits. The relay may only be overloaded.
	slowPatience = 8 * time.Second
	// movingPatience is for one that shows any other sign of life. Its portal may
	// be at fault, and this is well over the time that it takes to find another.
	movingPatience = 20 * time.Second
	// absentPatience is for one that never attached, and whose address is lost.
	absentPatience = time.Minute
	// lagTrips is how many of a path's worst recent delays a sign of life may take.
	lagTrips = 6
)

// The pace of probes.
const (
	probeHedge   = 250 * time.Millisecond // the least between two attempts
	probeAttempt = 10 * time.Second
	maxProbeGap  = 4 * time.Second
	probeGiveUp  = 45 * time.Second // with no verdict, because the portal doubts itself
	routineProbe = time.Minute      // on average, for a relay that seems well
	recheckProbe = 5 * time.Second  // for one that is attached but failed
	maxProbes    = 1024             // at once, besides those that the council asks for
	patrolEvery  = 200 * time.Millisecond
)

// How long a verdict serves. A stale "alive" costs a client its voucher, so it
// only has to cover the members' several requests for one Check.
const (
	aliveLife = 400 * time.Millisecond
	goneLife  = 2 * time.Second
)

// When a portal doubts itself rather than its relays.
const (
	pingEvery = 300 * time.Millisecond // each council member
	// contactGap is the longest that the whole council may be silent before the
	// portal takes itself to have been paused or cut off.
	contactGap = 800 * time.Millisecond
	// quorumGap is the same for a threshold of members.
	quorumGap = 5 * time.Second
	// starting is how long a portal that has just started looks for the council
	// before it goes by its cache.
	starting = 2 * time.Second
	// settling is how long after a start it volunteers no bad news, and how long
	// it waits for a council that is there to confirm a relay's grants.
	settling = 10 * time.Second
	// A portal that hears under a tenth of its relays, having at least
	// isolationSample, blames itself for isolationDoubt.
	isolationSample = 4
	isolationDoubt  = time.Minute
)

// Dealings with the council.
const (
	callTimeout  = 5 * time.Second
	watchTimeout = 40 * time.Second
	memberRetry  = 250 * time.Millisecond
	fetchBatch   = 64 // relays in one AskGrants
	copiers      = 8  // for each member
	reportGather = 15 * time.Millisecond
	maxReports   = 16 // in flight, of each kind
	minRereport  = 2 * time.Second
	maxRereport  = time.Minute
	// endorseWait is how long a new grant waits for the last members' endorsements.
	endorseWait = 100 * time.Millisecond
)

// Bounds.
const (
	maxVisitors            = 1024 // connections to the desk
	maxCallbacks           = 256  // reachability checks at once
	callbackTimeout        = 4 * time.Second
	defaultRelaysPerPrefix = 8
	maxNodeConns           = 8192
	maxGrants              = 256 // for one relay, from one member
	maxCopies              = 64  // for one relay
	writesPerSecond        = 20  // for one relay
	writeBurst             = 100
	maxQueue               = 1 << 17
	// forgetAfter is how long an entry is kept for a relay that is not this portal's.
	forgetAfter = 30 * time.Second
)
