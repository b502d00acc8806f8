package paths

import (
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// These are all of this package's durations and counts.

// Dials.
const (
	// MaxOpen is how many dials of one relay may be open.
	MaxOpen = 14
	// PortalLeg is how long a relay may usually take to hear from its portal.
	PortalLeg = 400 * time.Millisecond
	// LongStall replaces PortalLeg if the relay is busy, or is changing portals.
	LongStall = 2500 * time.Millisecond
	// mostLag bounds Record.Lag, which a border can bring about.
	mostLag = timing.Settle
	// slowestDial is the longest gap between one round of dials and the next.
	slowestDial = 5 * time.Second
	// oneTry is more dials than any one try at evidence presses for.
	oneTry = 18
	// These replace slowestDial and MaxOpen while the servers are Awaited. Dials then prove nothing, and may be what keeps them busy.
	slowestAwaiting = 20 * time.Second
	maxAwaiting     = 3
)

// Connections.
const (
	// A connection has served once it has answered for goodLife, or has delivered tunnel.TestBytes.
	// A braid must do the first: its strands together can deliver that much, though the relay soon cuts each.
	// One that stalls sooner is Cut if it delivered leastProgress bytes, and Empty if not.
	goodLife      = 15 * time.Second
	leastProgress = 1 << 10
	// radioWakeUp is how much longer a round trip may take when a phone's radio has been idle.
	radioWakeUp = 400 * time.Millisecond
)

// Relays that keep stalling.
const (
	// A relay is suspect once so many of its connections in a row have stalled before they served.
	// If as many were Cut it is frozen too, and for frozenLife after the last of them.
	suspectStalls = 2
	frozenLife    = 2 * time.Minute
)

// Lifelines.
const (
	// lifelineTrips replaces timing.LifelineAfter on a slow line, where a lifeline's handshakes would hold up those of a relay that works.
	lifelineTrips = 6
	// successorTrips is how long it takes to open a gateway and hear the council, with some to spare.
	successorTrips = 5
	// lifelinesInARow may be dialled without a pause. More would add to an overload of them all.
	lifelinesInARow = 3
	// lifelineSilence is how long a dial goes on alone, if there is another lifeline. A CDN takes many
	// seconds to say that one is down. One that is only busy has refused by then, or is about to finish.
	lifelineSilence = timing.DoorWait + 3*time.Second/2
	// frontSilence replaces it until the front has shaken hands, which a busy one has done or refused by then.
	frontSilence = timing.DoorWait + time.Second/2
)
