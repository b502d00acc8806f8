package portal

import "time"

// Judging relays. The rule's own constants are in package liveness.
const (
	judgeEvery   = 50 * time.Millisecond // while some relay is in doubt
	glanceEvery  = 2 * time.Second       // while none is, unless p.doubts is nudged
	greetTimeout = 4 * time.Second
	// firstAttachWait is how long a relay whose address is not known has to attach.
	firstAttachWait = time.Minute
	// moveWait is well over the time that a relay takes to find another portal.
	moveWait = 20 * time.Second
	// decisionLife is how long a decision may wait to be reported. After that the
	// relay is judged again.
	decisionLife = 2 * time.Second
	// askedLife is how long a client is taken to be waiting, after a member has asked about its relay.
	askedLife = 5 * time.Second
)

// Probes of relays' ports.
const (
	probeTimeout    = 12 * time.Second
	routineProbe    = 48 * time.Second // at the usual pace, after one that passed
	probesPerSecond = 5                // of those, for all relays together
	recheckProbe    = 5 * time.Second  // after one that failed
	maxProbes       = 1024             // at once
)

// When a portal goes by its cache rather than by the council.
const (
	// quorumGap is the longest that a member may fail its polls and still be in touch.
	quorumGap = 5 * time.Second
	// starting is how long a portal that has just started looks for the council.
	starting = 2 * time.Second
	// settling is how long it waits for a council that is there to confirm a
	// relay's grants.
	settling = 10 * time.Second
)

// Dealings with the council.
const (
	callTimeout  = 15 * time.Second
	memberRetry  = 250 * time.Millisecond
	reportEvery  = time.Second           // at least
	reportGather = 15 * time.Millisecond // and no more often
	lastResend   = 4 * time.Second       // the waits before a registration is sent again double up to this
	// After going through its relays for a poll or a review, the portal rests this long for each.
	restPerRelay = 10 * time.Microsecond
	// With no news, it reviews its relays less often the more there are, within these bounds.
	reviewPerRelay = time.Millisecond
	minReviewGap   = 200 * time.Millisecond
	maxReviewGap   = 2 * time.Second
	minRereport    = 2 * time.Second
	maxRereport    = time.Minute
	// After a burst, one relay is reported on only every so often, unless it is gone.
	eventBurst = 10
	eventEvery = 5 * time.Second
	maxTagging = 8 // addresses at once
	// tagTimeout leaves time for members that ration tags to give maxTagging of them.
	tagTimeout = 5 * time.Minute
	tagRefresh = 5 * time.Second // after which a member that has answered is asked again
)

// Bounds.
const (
	maxUnread       = 256 << 20 // bytes, in all uplinks
	maxVisitors     = 1024      // connections to the enroller
	maxCallbacks    = 256       // reachability checks at once
	maxNodeConns    = 8192
	maxGrants       = 16      // for one relay and epoch, from one member
	maxUnsent       = 1 << 14 // registrations, for the council
	writesPerSecond = 20      // for one relay
	writeBurst      = 100
	maxWrites       = 1 << 16 // on their way, from all relays
	maxAddressTags  = 1 << 16
	// forgetAfter is how long an entry is kept for a relay that is not this portal's.
	forgetAfter = 30 * time.Second
)
