// Package control has the messages that only servers send: portals, nodes, gateways and
// council members. It has no network, disk or clock, and trusts nothing that it decodes.
//
// A portal keeps in step with the council by two requests, which it sends to every
// member: a Poll for what the council has decided, and a Report of what the portal
// sees. Each is Signed under Network.Recipient, so one member cannot replay it to another.
package control

import (
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Bounds on a portal's requests, and on their answers.
const (
	MaxRelays        = 1 << 18   // of one operator
	MaxEvents        = 256       // in one Events
	MaxRegistrations = 64        // in one Report
	MaxFacts         = 1024      // in one Report
	MaxAsked         = 1 << 15   // in one Changes
	MaxGuests        = 1024      // in one request
	MaxReport        = 1 << 19   // bytes
	maxEpochs        = 128       // in one Poll
	MaxCheckpoint    = 8 << 10   // bytes
	maxKept          = 512 << 10 // of what a portal saves: a checkpoint, and any roster that is being signed
)

// MaxPollWait is the longest that a Poll waits for news.
const MaxPollWait = 2 * time.Second

// Poll asks what has changed for a portal's relays since a height, and waits for something to. The answer is Changes.
type Poll struct {
	// Both are from this member's last Changes, and empty at first.
	Since      uint64
	Checkpoint []byte

	Epochs []Cursor // for which the portal wants grants

	// Doubtful says that the portal has no checkpoint from this member, or only one from a copy of its disk.
	Doubtful bool
	// Roster is the version of the portal's newest. A member with an earlier one may be
	// unable to verify the checkpoint, and may not know of every portal.
	Roster uint32
	// Reached is a time that the network's has reached, by what the council has told the portal
	// in this era and the portal has counted since. It is zero if the portal has been told none.
	Reached time.Time
	// Wants is what the portal needs of a snapshot, before it can drop this member's older blocks.
	Wants *Place
}

// A Cursor gives the height up to which the portal has a member's grants for an epoch.
type Cursor struct {
	Epoch uint32
	Since uint64
}

func (*Poll) Kind() message.Kind { return message.KindPoll }

func (p *Poll) Code(c *wire.Codec) {
	c.U64(&p.Since)
	c.Bytes(&p.Checkpoint, maxKept)
	wire.List(c, &p.Epochs, maxEpochs)
	c.Bool(&p.Doubtful)
	c.U32(&p.Roster)
	c.Time(&p.Reached)
	if c.More() {
		wire.Option(c, &p.Wants)
	}
}

func (k *Cursor) Code(c *wire.Codec) {
	c.U32(&k.Epoch)
	c.U64(&k.Since)
}

// Changes brings a portal's copy of one member's state up to a height.
type Changes struct {
	Height uint64
	// Checkpoint proves how far the council has come. It is opaque to the portal,
	// which saves it before it uses the grants, or shows it in the next Poll.
	Checkpoint []byte
	// Held says that the relays and grants are left for a later poll, since too few witnesses have saved their block.
	Held bool

	All       bool          // Relays has every one of the portal's, and not only those that have changed
	Relays    []RelayStatus // also those that have just left it, or that it has reported on
	Grants    []Grants      // for those of the epochs asked that are issued, as far as there is room
	Asked     []Asked       // the portal should watch these
	Sought    []record.Key  // and search for these, which are a silent sibling's
	Elsewhere uint32        // about how many relays are live at its siblings

	Parcel Parcel // the blocks up to Checkpoint that the portal is to keep, and saves before that
}

func (n *Changes) Code(c *wire.Codec) {
	c.U64(&n.Height)
	c.Bytes(&n.Checkpoint, maxKept)
	c.Bool(&n.Held)
	c.Bool(&n.All)
	wire.List(c, &n.Relays, MaxRelays)
	wire.List(c, &n.Grants, maxEpochs)
	wire.List(c, &n.Asked, MaxAsked)
	wire.List(c, &n.Sought, MaxAsked)
	c.U32(&n.Elsewhere)
	n.Parcel.Code(c)
}

// Asked says that clients have asked about a relay.
type Asked struct {
	Relay record.Key
	Need  time.Time // one waits for a fact that was heard after this; if zero, for one at every beat
}

func (a *Asked) Code(c *wire.Codec) {
	a.Relay.Code(c)
	timed := !a.Need.IsZero()
	c.Bool(&timed)
	if timed {
		c.Time(&a.Need)
	}
}

// Guests asks how some relays stand, which a portal knows of but the council may not count as its own. It is answered at once, with Statuses.
type Guests []record.Key

func (*Guests) Kind() message.Kind { return message.KindGuests }

func (g *Guests) Code(c *wire.Codec) { wire.List(c, (*[]record.Key)(g), MaxGuests) }

// Statuses has one for each of Guests, in order.
type Statuses []RelayStatus

func (s *Statuses) Code(c *wire.Codec) { wire.List(c, (*[]RelayStatus)(s), MaxGuests) }

// RelayStatus is what one member says of a relay.
type RelayStatus struct {
	Relay record.Key
	RelayState
	ContactBackup []byte // as last reported, if the relay is Here
}

// RelayState is the part of a status that members at one height agree on. It is
// zero for a relay that is NotEnrolled.
type RelayState struct {
	State      message.RelayState
	Gone       bool   // as last reported
	Here       bool   // it is with the portal that asks, and not with a sibling
	Attachment uint64 // as last reported: see Event
	MaxClients uint32 // likewise
	Needed     bool   // it has withdrawn, and a successor of its has yet to register
	Left       bool   // its people have paid to leave it
}

// Live reports whether the council counts the relay as enrolled and alive.
func (s RelayState) Live() bool { return s.State != message.NotEnrolled && !s.Gone }

func (s *RelayStatus) Code(c *wire.Codec) {
	s.Relay.Code(c)
	wire.Enum(c, &s.State, message.Serving)
	c.Bool(&s.Gone)
	if c.Bool(&s.Here); s.Here {
		c.U64(&s.Attachment)
		c.U32(&s.MaxClients)
		c.Bool(&s.Needed)
		c.Bool(&s.Left)
		c.Bytes(&s.ContactBackup, message.MaxToken)
	}
}

// Grants replaces one member's endorsements for an epoch: those of some relays, or
// of All. Only live relays that are with the portal have any.
type Grants struct {
	Epoch    uint32
	All      bool
	Relays   []record.Key
	Endorsed []Endorsed
}

func (g *Grants) Code(c *wire.Codec) {
	c.U32(&g.Epoch)
	c.Bool(&g.All)
	wire.List(c, &g.Relays, MaxRelays)
	wire.List(c, &g.Endorsed, MaxRelays)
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

// Report tells a member what a portal sees now. It is answered at once, with nothing.
// A portal sends one every second at least, to show that it is up.
type Report struct {
	// Stalled says that the portal cannot tell which of its relays are gone, or can seat none, so
	// that it should count as silent.
	Stalled bool
	// Registrations are copies, with which the member answers clients. Among them
	// are their relays' Escrows, which earlier members pass over as malformed.
	Registrations [][]byte
	// Events are signed under Network.EraID, for the ledger. The portal sees in its
	// polls whether they got there.
	Events *Signed
	// Facts has the newest of each watched relay, if that is new since the last report.
	Facts []fact.Signed
	// Strained says that the portal is short of processors, so that other portals' relays should come first.
	Strained bool
	// Unsaving says that its disk fails, so that none of its relays could register in a new seat.
	Unsaving bool
}

// MayAvoid reports whether people may be sent away from those of one operator's portals that are strained. If over a third are,
// the rest could not bear them, and whoever floods portals could steer everyone to its own relays.
func MayAvoid(strained, portals int) bool { return strained < portals && strained <= max(1, portals/3) }

func (*Report) Kind() message.Kind { return message.KindReport }

func (r *Report) Code(c *wire.Codec) {
	c.Bool(&r.Stalled)
	c.Blobs(&r.Registrations, MaxRegistrations, record.MaxRegistration)
	wire.Option(c, &r.Events)
	wire.List(c, &r.Facts, MaxFacts)
	if c.More() {
		c.Bool(&r.Strained)
	}
	if c.More() {
		c.Bool(&r.Unsaving)
	}
}

// Events correct the council wherever its record of a portal's relays is out of date.
type Events []Event

func (*Events) Kind() message.Kind { return message.KindEvents }

func (e *Events) Code(c *wire.Codec) { wire.List(c, (*[]Event)(e), MaxEvents) }

// A Change is what happened to a relay.
type Change uint8

const (
	// Attached: it is with this portal, and in working order. It is enrolled if it
	// is new, transferred if it was with a sibling, and back if it was gone.
	Attached Change = iota
	// Gone: it gave no sign of life while others did.
	Gone
	// Withdrawn: it said that it was leaving.
	Withdrawn
	// PortClosed: it may be alive, but is failing. It leaves the reserve; if it has homes,
	// they keep it, and take no more people.
	PortClosed
	// GivenUp: it may be alive, but has not served for timing.GiveUp while its portal was healthy. It
	// counts as gone until it is Attached again. Its homes' successors are charged to the portal's budget too.
	GivenUp
	// Spent: it has used up its monthly cap, which its users can bring about.
	Spent
)

// AskSTUN asks whether two STUN servers answer a member now.
type AskSTUN struct{}

func (*AskSTUN) Kind() message.Kind { return message.KindSTUN }
func (*AskSTUN) Code(*wire.Codec)   {}

// HearsSTUN is the answer.
type HearsSTUN struct{ Hears bool }

func (h *HearsSTUN) Code(c *wire.Codec) { c.Bool(&h.Hears) }

// AskTag asks for a member's part of an address's tag. The answer is a TagPart.
type AskTag struct{ Blinded bls.Signature }

func (*AskTag) Kind() message.Kind   { return message.KindTag }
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
// The others are the same for one portal's relays in a prefix, or in a wide prefix.
type Tags struct{ Address, Prefix, WidePrefix record.Hash }

func (t *Tags) Code(c *wire.Codec) {
	t.Address.Code(c)
	t.Prefix.Code(c)
	t.WidePrefix.Code(c)
}

// MostClients is the largest Event.MaxClients that the council records.
const MostClients = 1 << 30

// An Event is news of one relay.
type Event struct {
	Change Change
	Relay  record.Key
	Asked  bool // a client is waiting for this
	// Refused, only when Gone, says that its machine has ended its uplink and refuses connections. So it was not flooded.
	Refused bool

	// Only when Attached:
	Attachment uint64 // drawn at random whenever the relay attaches, or is found gone
	Commitment record.Hash
	Tags       Tags
	Carrier    uint8  // as in the relay's contact
	IPv6       bool   // its address is a public IPv6 one; coded at the end of the Events
	MaxClients uint32 // the volunteer's cap; 0 for none
	PartTime   bool   // it expects to be up for only a few hours
	// ContactBackup is the relay's contact, sealed under the portal's own key, so that
	// it can find the relay again if it loses its disk.
	ContactBackup []byte
	// Consent is the relay's signature of [message.Consent]. A portal needs it to take a
	// relay over from a sibling.
	Consent record.Signature
}

// Consents reports whether e shows that its relay has attached to a portal.
func (e *Event) Consents(network record.Hash, portal record.Key) bool {
	return e.Change == Attached && e.Relay.Verify(message.Consent(network, portal), e.Consent)
}

func (e *Event) Code(c *wire.Codec) {
	wire.Enum(c, &e.Change, Spent)
	e.Relay.Code(c)
	c.Bool(&e.Asked)
	if e.Change == Attached {
		c.U64(&e.Attachment)
		e.Commitment.Code(c)
		e.Tags.Code(c)
		c.U8(&e.Carrier)
		c.U32(&e.MaxClients)
		c.Bool(&e.PartTime)
		c.Bytes(&e.ContactBackup, message.MaxToken)
		e.Consent.Code(c)
	}
	if e.Change == Gone {
		c.Bool(&e.Refused)
	} else {
		c.Bool(&e.IPv6)
	}
}
