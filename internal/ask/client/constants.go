package client

import (
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// These are all of this package's durations and counts. Those on which servers rely are in package timing, and those that pace dials in package paths.

// Evidence.
const (
	// factLead is how long before the last trial the one may come that the portal vouches for.
	factLead = 1500 * time.Millisecond
	// leastFailures is the weight of those that show a block, on a line that has delayed no control.
	leastFailures = 6
	// trialWeight is the most that one trial's dials weigh, since one short fault could lose them all.
	trialWeight = 3
	// lastRound is the weight of the dials that are held back until they are far enough from the first.
	lastRound = 2
	// flights is the most times that one dial waits for its relay: for the disguise, the relay's key and the portal's.
	flights = 3
	// callTrips is the most round trips from the first dial of a relay behind NAT to its receipt, if nothing holds that up.
	callTrips = 5
)

// Controls.
const (
	// controlEvery is the longest from one control to the next while a steady line is needed, if that has been answered.
	controlEvery = 500 * time.Millisecond
	// unwatched is the longest between two answers in which the line is taken to have worked, while controls are few. The last two trials are that far apart.
	unwatched = factLead - timing.Beat
	// slowestControl is the longest that the usual round trip may be on a steady line. A queue that deep loses dials.
	slowestControl = 4 * time.Second
	// fastestControl is the least that the usual round trip is taken to be.
	fastestControl = 50 * time.Millisecond
	// The usual round trip is the quickest of the last usualAmong pings. Until there are
	// trustedPings, all of which might have waited out an outage, a handshake's counts too.
	usualAmong   = 6
	trustedPings = 3
	// A control is forgotten after controlLife.
	controlLife = 2 * timing.EvidenceLife
	// It takes longSeries of them to show a rate of loss. A slow line needs longer than controlLife for that.
	longSeries = 100
	// After freeTrials that are remembered, each further one spaces them by another controlEvery.
	freeTrials = 6
)

// Dials and questions.
const (
	// firstDials is how many times a silent address is dialled before anything is known of it. A lost packet is the likeliest cause.
	firstDials = 4
	// Over UDP the third dial is the first to suit a line that drops bursts, and its answer may take seconds.
	firstDialsOverUDP = 3
	// councilWait is how long the council may take over a question, beyond the round trip, before the replicas are asked as well.
	councilWait = 2 * time.Second
)

// Trickles.
const (
	// A few frames crawl whenever packets are lost.
	suspectCrawls = 3
	// Comparisons are between one and two compareGaps apart, so that a relay cannot time its bursts.
	// Each in a row that shows nothing against the relay doubles that, up to mostDoublings times.
	compareGap    = 30 * time.Second
	mostDoublings = 4
	// leastProofs of them must have blamed the relay, and none have cleared it, over all of timing.DoubtBound.
	leastProofs = 4
)

// The client's own machine.
const (
	// A step that is leastPause overdue shows that the process was paused, as a phone's apps often are.
	leastPause = 3 * time.Second
	// dropsLate is how long the machine may take to learn of a drop.
	dropsLate = time.Second
	// mostLapses bounds those of each shortage that are remembered.
	mostLapses = 32
	// These give line.Reading.Slack.
	usualLateness, slackPerLateness, mostSlack = 100 * time.Millisecond, 16, timing.GiveUp
	// slackAfter is how long a relay is tried before there is any, so that the inquiry begins on time.
	slackAfter = time.Second
)
