package portal

import (
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A health is the portal's own latest conclusion about a relay.
type health uint8

const (
	present health = iota
	gone
	withdrawn
)

// A relay is all that the portal knows of one. It is guarded by portal.mu.
type relay struct {
	key     record.Key
	contact *record.Contact // nil until a token or a contact backup has been seen
	since   time.Time       // when the portal learned of it
	wanted  time.Time       // when there was last a reason to remember it

	uplink        *uplink.Uplink // nil unless it is attached
	place         *quota.Claim   // of that uplink, in portal.uplinks
	lag           *uplink.Lag    // of its last uplink, and of probes since
	statusChanged chan struct{}  // wakes that uplink's sendStatus
	grantsChanged chan struct{}  // and its backUpGrants
	attached      time.Time
	maxClients    uint32
	private       bool // it last attached as a private relay
	consent       record.Signature

	health        health
	spent         bool      // it last withdrew because its monthly cap was used up
	judged        time.Time // when it was found gone, or withdrew
	heardOnUplink time.Time // when it was last heard on its uplink, or the portal was out of touch, roughly
	cutOff        time.Time // when it was last out of reach, along with nearly all the others or during firstDoubt, roughly
	firstDoubt    *doubt    // since it was last heard on its uplink
	shookHands    time.Time // when it last answered a handshake at its public port
	refusedAt     time.Time // when its machine last refused one
	asked         time.Time // when a client last complained of it; zero once it has answered
	askers        []asker
	doubt         *doubt // read it through doubted
	port          port
	probeAt       time.Time // when a probe is due

	turnedAway bool      // the portal is overloaded, and has lately refused one of its clients
	shed       time.Time // when it was last asked to try a sibling
	firstShed  time.Time // and first, unless that was long ago

	unanswered *uplink.Shard // to which a write of its got no answer, until that has been looked into

	attachment uint64        // see control.Event
	refused    bool          // a member says that it is not enrolled, though it was offered twice
	reportAt   time.Time     // before which it is not reported again
	rereport   time.Duration // the last wait between two reports
	reports    *rate.Limiter // unlike the above, it outlasts an attachment

	agreedAt time.Time           // when agreed last changed
	pinged   <-chan struct{}     // see stillHere
	agreed   *control.RelayState // nil until a threshold of members say the same
	grants   []grant
	saved    host.Notifier // after each write of them to the cache
	dropped  bool          // the portal has found it gone, and dropped its grants, and the council has not yet taken it back
}

func (r *relay) heard() bool   { return r.uplink.Silence() < uplink.Quiet }
func (r *relay) failing() bool { return r.health == gone || r.health == withdrawn }

// urgent reports whether a client is probably waiting for news of r.
func (r *relay) urgent(now time.Time) bool { return now.Sub(r.asked) < askedLife }

// detached reports whether r answers at its public port, but has had no uplink for some time in which it could be reached.
func (r *relay) detached(now time.Time, atLeast time.Duration) bool {
	return now.Sub(r.heardOnUplink) > atLeast && now.Sub(r.cutOff) > atLeast && now.Sub(r.shookHands) < handshakeTimeout
}

// justGone reports whether r has been found gone so lately that it can be reported.
func (r *relay) justGone(now time.Time) bool { return r.failing() && now.Sub(r.judged) < decisionLife }

// entry returns the relay that has a key, making an entry if there is none.
func (p *portal) entry(key record.Key) *relay {
	r := p.relays[key]
	if r == nil {
		r = &relay{key: key, since: time.Now(), heardOnUplink: time.Now(), lag: new(uplink.Lag), agreed: p.agreedOn(key)}
		r.reports = rate.NewLimiter(rate.Every(eventEvery), eventBurst)
		p.relays[key] = r
	}
	r.wanted = time.Now()
	return r
}

// enrolled reports whether the council takes r to be alive, at this portal or a sibling.
func (r *relay) enrolled() bool { return r.agreed != nil && r.agreed.Live() }

// enrolledHere reports whether the council takes r to be alive at this portal.
func (r *relay) enrolledHere() bool { return r.enrolled() && r.agreed.Here }

// confirmed reports whether r's grants are up to date: the council has recorded this very
// attachment, or has no place for r at all. Until then they may be from an old disk,
// or from before a sibling reported it gone.
func (r *relay) confirmed() bool {
	if r.agreed == nil {
		return false
	}
	recorded := r.agreed.Here && r.agreed.Attachment == r.attachment
	return recorded || !r.agreed.Live()
}
