package portal

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/trunk"
)

// A health is the portal's own last finding about a relay.
type health uint8

const (
	present health = iota
	gone
	withdrawn
)

// A relay is all that the portal knows of one. It is guarded by portal.mu.
type relay struct {
	key     record.Key
	contact *record.Contact // nil until a ticket or a locator has been seen
	since   time.Time       // when the portal learned of it
	wanted  time.Time       // when there was last a reason to remember it

	trunk      *trunk.Trunk  // nil unless it is attached
	lag        *trunk.Lag    // of its last trunk, and of probes since
	rebrief    chan struct{} // nudges the briefer of that trunk
	attached   time.Time
	maxClients uint32
	consent    record.Signature
	copies     map[record.Region]registration

	health  health
	spent   bool      // it last withdrew because its monthly cap was used up
	judged  time.Time // when it was found gone, or withdrew
	trunked time.Time // when it was last heard on its trunk, or the portal was out of touch, roughly
	greeted time.Time // when it last answered a fresh connection
	asked   time.Time // when the council last asked about it, unless that was answered
	port    port
	probeAt time.Time // when a probe is due

	announced bool // the council has committed this attachment
	reportAt  time.Time
	rereport  time.Duration
	reports   *rate.Limiter // unlike the above, it outlasts an attachment

	views   map[uint16]view // by member
	agreed  *view           // nil until enough members say the same
	grants  []grant
	dropped time.Time // when its grants were last dropped
}

// A registration is a relay's latest for one region, unverified.
type registration struct {
	raw     []byte
	expires time.Time
}

// A view is what a council member says of a relay.
type view struct {
	standing message.Standing
	portal   record.Key
	gone     bool
	reason   string
	height   uint64
}

func (r *relay) heard() bool   { return r.trunk.Silence() < trunk.Quiet }
func (r *relay) failing() bool { return r.health == gone || r.health == withdrawn }

// urgent reports whether a client is probably waiting for news of r.
func (r *relay) urgent(now time.Time) bool { return now.Sub(r.asked) < callTimeout }

// stranded reports whether r answers at its address, but has long had no trunk.
func (r *relay) stranded(now time.Time) bool {
	return now.Sub(r.trunked) > moveWait && now.Sub(r.greeted) < greetTimeout
}

// justGone reports whether r has been found gone so lately that it can be reported.
func (r *relay) justGone(now time.Time) bool { return r.failing() && now.Sub(r.judged) < verdictLife }

// entry returns the relay that has a key, making an entry if there is none.
func (p *portal) entry(key record.Key) *relay {
	r := p.relays[key]
	if r == nil {
		r = &relay{key: key, since: time.Now(), trunked: time.Now(), lag: new(trunk.Lag), views: make(map[uint16]view)}
		r.reports = rate.NewLimiter(rate.Every(reportEvery), reportBurst)
		p.relays[key] = r
	}
	r.wanted = time.Now()
	return r
}

// holds reports whether the council counts on this portal for news of r.
func (p *portal) holds(r *relay) bool {
	return r.agreed != nil && r.agreed.standing != message.Stranger && r.agreed.portal == p.signer.Key()
}

// counts reports whether the council takes r to be alive at this portal.
func (p *portal) counts(r *relay) bool { return p.holds(r) && !r.agreed.gone }

// agree returns the view that most members hold, if enough do. Its reason is
// shown to the volunteer, so it is left out unless enough give that too.
func agree(views map[uint16]view, enough int) *view {
	var best *view
	var most [3]uint64
	for _, v := range views {
		var same, sameReason uint64
		for _, other := range views {
			if other.standing == v.standing && other.portal == v.portal && other.gone == v.gone {
				same++
				if other.reason == v.reason {
					sameReason++
				}
			}
		}
		if sameReason < uint64(enough) {
			v.reason, sameReason = "", 0
		}
		if score := [3]uint64{same, sameReason, v.height}; same >= uint64(enough) && slices.Compare(score[:], most[:]) > 0 {
			best, most = &v, score
		}
	}
	return best
}

// learn takes in one member's answer, to a question put at the time asked.
func (p *portal) learn(m *member, key record.Key, said *message.Seated, q *message.AskGrants, height uint64, asked time.Time) {
	r := p.relays[key]
	if r == nil {
		// One member's word makes an entry, so each may make only so many.
		if said.Portal != p.signer.Key() || said.Gone || m.entries >= 2*p.MaxRelays {
			return
		}
		r = p.entry(key)
	}
	old, known := r.views[m.ID]
	if height < old.height || asked.Before(r.attached) {
		return
	}
	if !known {
		m.entries++
	}
	r.views[m.ID] = view{said.Standing, said.Portal, said.Gone, said.Reason, height}
	if agreed := agree(r.views, p.Network.Roster().HonestAmong()); agreed != nil {
		r.agreed = agreed
	}
	if r.contact == nil {
		if contact, ok := p.locators.Open(key, said.Locator); ok {
			r.contact, p.unsaved[key] = &contact, true
		}
	}
	// The council may be about to replace a gone relay, and an answer from before
	// it knew must not bring the grants back. A relay with no locator may be one
	// member's invention; if it is real, its grants are read again when it attaches.
	grants := said.Grants
	if r.contact == nil || r.failing() || said.Gone || !asked.After(r.dropped) {
		grants = nil
	}
	p.endorse(r, m.ID, q, grants)
	host.Wake(r.rebrief)
}

// forgetViews leaves what was agreed, until members say otherwise.
func (p *portal) forgetViews(r *relay) {
	for _, m := range p.members {
		if _, ok := r.views[m.ID]; ok {
			m.entries--
		}
	}
	clear(r.views)
}
