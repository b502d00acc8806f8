package message

import (
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// A portal sends each of its requests Signed, to every council member. A Report is
// signed under Network.EraID, and any other under Network.Recipient.

// Bounds on a portal's requests.
const (
	MaxNotices    = 1 << 16
	MaxAsked      = 256     // relays in one AskGrants
	MaxEvents     = 1024    // in one Report
	maxCheckpoint = 8 << 10 // bytes
	MaxTicket     = 256     // bytes, of a ticket or a locator
)

// Watch waits, for half a second at most, for news of a portal's relays. The
// answer is Notices.
type Watch struct {
	// Both are from this member's last Notices, and empty at first.
	Cursor     uint64
	Checkpoint []byte
	// Stalled says that the portal cannot tell which of its relays are gone, so
	// that it should count as silent.
	Stalled bool
}

func (*Watch) Kind() Kind { return KindWatch }
func (w *Watch) Code(c *wire.Codec) {
	c.U64(&w.Cursor)
	c.Bytes(&w.Checkpoint, maxCheckpoint)
	c.Bool(&w.Stalled)
}

// Notices is what has happened since a cursor.
type Notices struct {
	// Checkpoint proves how far the council has come. It is opaque to the portal,
	// which keeps it on disk for the next Watch.
	Checkpoint []byte

	Cursor  uint64
	All     bool         // the cursor was not known, so Changed lists every relay the portal has
	Changed []record.Key // their standing or their seats
	Probe   []record.Key // a client says that these are silent
}

func (n *Notices) Code(c *wire.Codec) {
	c.Bytes(&n.Checkpoint, maxCheckpoint)
	c.U64(&n.Cursor)
	c.Bool(&n.All)
	wire.List(c, &n.Changed, MaxNotices)
	wire.List(c, &n.Probe, MaxNotices)
}

// AskGrants asks for the standing of some of an operator's relays, and their
// grants for a run of epochs. The answer is Grants.
type AskGrants struct {
	Relays      []record.Key
	First, Last uint32
}

func (*AskGrants) Kind() Kind { return KindGrants }

func (a *AskGrants) Code(c *wire.Codec) {
	wire.List(c, &a.Relays, MaxAsked)
	c.U32(&a.First)
	c.U32(&a.Last)
}

// Grants has one Seated for each relay asked about, in order.
type Grants struct {
	Height uint64 // of the committed state that it was read from
	Relays []Seated
}

func (g *Grants) Code(c *wire.Codec) {
	c.U64(&g.Height)
	wire.List(c, &g.Relays, MaxAsked)
}

// A Standing is where a relay is in its life.
type Standing uint8

const (
	Stranger  Standing = iota // not enrolled
	Probation                 // in the reserve, and too new to be drawn
	Reserve
	Serving
	Retired // its users left, so it is taken to be blocked
)

// Seated is one member's view of a relay.
type Seated struct {
	Standing Standing
	Reason   string     // for the volunteer
	Portal   record.Key // the one whose word on it counts
	Gone     bool       // as last reported
	Locator  []byte     // as last reported
	Grants   []Endorsed
}

func (s *Seated) Code(c *wire.Codec) {
	wire.Enum(c, &s.Standing, Retired)
	c.String(&s.Reason, maxReason)
	s.Portal.Code(c)
	c.Bool(&s.Gone)
	c.Bytes(&s.Locator, MaxTicket)
	wire.List(c, &s.Grants, 4096)
}

// Endorsed is a grant with one member's endorsement.
type Endorsed struct {
	Grant       record.Grant
	Endorsement record.Vote
}

func (e *Endorsed) Code(c *wire.Codec) {
	e.Grant.Code(c)
	e.Endorsement.Code(c)
}

// Report tells the council what a portal has seen. An empty reply says that it
// is committed. An empty report says that the portal is up.
type Report struct{ Events []Event }

func (*Report) Kind() Kind           { return KindReport }
func (r *Report) Code(c *wire.Codec) { wire.List(c, &r.Events, MaxEvents) }

// A Change is what happened to a relay.
type Change uint8

const (
	// Attached: it is with this portal, and in working order. It is enrolled if it
	// is new, moved if it was with a sibling, and back if it was gone.
	Attached Change = iota
	// Gone: it gave no sign of life while others did.
	Gone
	// Withdrawn: it said that it was leaving.
	Withdrawn
	// Closed: it is alive, but its port fails its probes. It leaves the reserve; if it
	// has a home, nothing changes.
	Closed
)

// AskTag asks for a member's part of an address's tag. The answer is a TagPart.
type AskTag struct{ Blinded bls.Signature }

func (*AskTag) Kind() Kind           { return KindTag }
func (a *AskTag) Code(c *wire.Codec) { a.Blinded.Code(c) }

// A TagPart is a member's blind signature, and the sharing that it is under.
type TagPart struct {
	Sharing bls.Sharing
	Value   bls.Signature
}

func (t *TagPart) Code(c *wire.Codec) {
	t.Sharing.Code(c)
	t.Value.Code(c)
}

// Tags let the council compare addresses that it never learns. Address is the same
// for all relays at an IP address, and may be zero for one that the council knows.
// The others are the same for one portal's relays in a prefix, or in a network.
type Tags struct{ Address, Prefix, Network record.Hash }

func (t *Tags) Code(c *wire.Codec) {
	t.Address.Code(c)
	t.Prefix.Code(c)
	t.Network.Code(c)
}

// An Event is news of one relay.
type Event struct {
	Change Change
	Relay  record.Key
	Asked  bool // a complaint is waiting for this

	// Only when Attached:
	Commitment record.Hash
	Tags       Tags
	Carrier    uint8  // as in the relay's contact
	MaxClients uint32 // the volunteer's cap; 0 for none
	// Locator is the relay's contact, sealed under the portal's own key, so that
	// it can find the relay again if it loses its disk.
	Locator []byte
	// Consent is the relay's signature of [Consent]. A portal needs it to take a
	// relay over from a sibling.
	Consent record.Signature
}

// Consent is what a relay signs to say that a portal may speak for it.
func Consent(network record.Hash, portal record.Key) []byte {
	return record.Statement(network, "attach", &portal)
}

// Consents reports whether e shows that its relay has attached to a portal.
func (e *Event) Consents(network record.Hash, portal record.Key) bool {
	return e.Change == Attached && e.Relay.Verify(Consent(network, portal), e.Consent)
}

func (e *Event) Code(c *wire.Codec) {
	wire.Enum(c, &e.Change, Closed)
	e.Relay.Code(c)
	c.Bool(&e.Asked)
	if e.Change == Attached {
		e.Commitment.Code(c)
		e.Tags.Code(c)
		c.U8(&e.Carrier)
		c.U32(&e.MaxClients)
		c.Bytes(&e.Locator, MaxTicket)
		e.Consent.Code(c)
	}
}
