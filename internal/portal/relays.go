package portal

import (
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A relay is all that the portal knows of one. It is guarded by portal.mu.
type relay struct {
	key     record.Key
	contact *record.Contact // nil until a token or a contact backup has been seen
	since   time.Time       // when the portal learned of it
	wanted  time.Time       // when there was last a reason to remember it

	uplink        *uplink.Uplink // nil unless it is attached
	socket        net.Conn       // under that uplink
	place         *quota.Claim   // of that uplink, in portal.uplinks
	statusChanged chan struct{}  // wakes that uplink's sendStatus
	grantsChanged chan struct{}  // and its backUpGrants
	attached      time.Time
	detour        netip.Addr // the enroller's, if it last attached there
	maxClients    uint32
	private       bool // it last attached as a private relay
	partTime      bool
	consent       record.Signature

	// Its state is in portal.liveness.
	listing     liveness.Listed // as that was last told
	entry       liveness.Entry  // likewise
	registered  time.Time       // until when, by what has come through its uplink
	unshown     bool            // it has had no home, and has been here and sent no registration since
	askers      []asker
	judged      time.Time // when it was last found lost
	unreported  bool      // the council has yet to be told of that
	toldFailing time.Time // when the last trial began of which the council was told
	stopped     bool      // its machine then refused connections, and it had no uplink
	spent       bool      // it last withdrew because its monthly cap was used up

	drained    time.Time     // when it came from a sibling that drains
	shed       time.Time     // when it was last asked to try a sibling
	surplus    bool          // that was only to even out the load
	crowd      uint32        // how many relays the portal had then
	unanswered *uplink.Shard // to which a write of its got no answer, until that has been looked into

	attachment uint64        // see control.Event
	refused    bool          // a member says that it is not enrolled, though it was offered twice
	reportAt   time.Time     // before which it is not reported again
	rereport   time.Duration // the last wait between two reports
	reports    *rate.Limiter // unlike the above, it outlasts an attachment

	agreedAt time.Time           // when agreed last changed
	pinged   <-chan struct{}     // see stillHere
	agreed   *control.RelayState // nil until a threshold of members say the same
	escrow   func() []byte       // see escrowOf
	escrowTo bls.Key
	tenure   tenure
	dropped  bool // the portal has found it gone, and dropped its grants, and the council has not yet taken it back
}

func (r *relay) heard() bool { return r.uplink.Silence() < uplink.Quiet }

// entry returns the relay that has a key, making an entry if there is none.
func (p *portal) entry(key record.Key) *relay {
	r := p.relays[key]
	if r == nil {
		r = &relay{key: key, since: time.Now(), agreed: p.council.AgreedOn(key)}
		r.reports = rate.NewLimiter(rate.Every(eventEvery), eventBurst)
		p.relays[key] = r
		p.council.Follow(key)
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
