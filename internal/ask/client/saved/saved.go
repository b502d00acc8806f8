// Package saved is what the client's machines keep between runs. It is part of the wallet, whose formats must stay readable.
package saved

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// MaxRelays is how many relays a client remembers.
const MaxRelays = 2 * record.Seats

// Paths are the relays that a client knows, and the carriers that have failed it.
type Paths struct {
	Relays   []Relay   // of its home, the last that worked first
	Failures reach.Log // the carriers of the relays that it has lately paid to leave
	Unserved Unserved
	Newcomer bool // it began with no home, and no relay has carried anything since
}

// Unserved is for how long a relay has failed the client, while its line worked and the council said that
// the relay was seated. It is saved so that someone who keeps restarting the app waits no longer for that.
type Unserved struct {
	Relay  record.Key
	At     time.Time     // when it was last counted, by the network's clock
	Poorly time.Duration // since a connection served
	AtAll  time.Duration // since one delivered anything
	// Thinned says that its answers have come on a line that passes few datagrams. A handshake with the portal then counts as a delivery.
	Thinned bool
}

// A Relay is what is remembered of a verified registration.
type Relay struct {
	Key      record.Key
	Operator record.Key
	Contact  record.Contact
	Seen     time.Time // when it was last known to be listening, by its own clock; may be zero
	// ExtraRTT is how much longer the relay's round trip is than a gateway's, whose
	// CDN may be in the client's own city.
	ExtraRTT time.Duration
	// RTT is its whole round trip, or zero. At a launch no gateway has been measured, and ExtraRTT comes out as nothing.
	RTT time.Duration
	// Opener is the secret of its sealed contact, or zero. The first question about it brings its registration, which would otherwise take a pairing.
	Opener record.Seed
	// Skew is that of its registration. It holds for one run of the relay, and is not saved.
	Skew time.Duration
}

// assumedExtraRTT is assumed of a relay that has not been reached yet.
const assumedExtraRTT = 250 * time.Millisecond

// Measured returns r with the round trip that one connection took, beside the line's. A slow
// one may only have lost a packet, so the estimates fall at once but rise by small steps.
func (r Relay) Measured(took, line time.Duration) Relay {
	const step = assumedExtraRTT / 2
	r.ExtraRTT = max(0, min(took-line, r.ExtraRTT+step))
	r.RTT = min(took, max(r.RTT+step, line+r.ExtraRTT))
	return r
}

// RoundTrip returns how long an answer may take, on a line with this round trip. RTT may be from a slower network, so it adds only so much.
func (r Relay) RoundTrip(line time.Duration) time.Duration {
	return line + max(r.ExtraRTT, min(r.RTT-line, 2*assumedExtraRTT))
}

// Remember converts verified registrations to the form that is saved.
func Remember(relays []record.Relay) (list []Relay) {
	for _, r := range relays {
		list = append(list, Relay{r.Grant().Relay, r.Grant().Operator, r.Contact(), r.Signed(), assumedExtraRTT, 0, r.Opener().Secret, r.Skew()})
	}
	return list
}

// AddRelay adds the relay that a private link names, unless it is known.
func (p *Paths) AddRelay(r record.PrivateRelay) {
	if !slices.ContainsFunc(p.Relays, func(known Relay) bool { return known.Key == r.Key }) {
		kept := slices.Clone(p.Relays[:min(len(p.Relays), MaxRelays-1)])
		p.Relays = append(kept, Relay{Key: r.Key, Operator: r.Operator, Contact: r.Contact, ExtraRTT: assumedExtraRTT})
	}
}

// Renewed returns r with the contact from o, another registration of the same relay, if o is the newer.
func (r Relay) Renewed(o Relay) Relay {
	if !o.Seen.Before(r.Seen) {
		r.Skew = o.Skew
	}
	if o.Seen.After(r.Seen) {
		r.Operator, r.Contact, r.Seen, r.Opener = o.Operator, o.Contact, o.Seen, o.Opener
	}
	return r
}

func (p *Paths) Code(c *wire.Codec) {
	wire.List(c, &p.Relays, MaxRelays)
	if c.Before(2) {
		p.readRestOfFormat1(c)
		return
	}
	p.Failures.Code(c)
	p.Unserved.Relay.Code(c)
	c.Time(&p.Unserved.At)
	c.Duration(&p.Unserved.Poorly)
	c.Duration(&p.Unserved.AtAll)
}

func (r *Relay) Code(c *wire.Codec) {
	r.Key.Code(c)
	r.Operator.Code(c)
	r.Contact.Code(c)
	c.Time(&r.Seen)
	if c.Reading() && r.Seen.UnixMilli() == 0 {
		r.Seen = time.Time{}
	}
	c.Duration(&r.ExtraRTT)
}

// readRestOfFormat1 passes over the relay of the home before, which is no longer dialled.
func (p *Paths) readRestOfFormat1(c *wire.Codec) {
	wire.Option(c, new(*Relay))
	c.Time(new(time.Time))
	p.Failures.Code(c)
}
