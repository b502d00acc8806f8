package uplink

import (
	"net/netip"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Bounds on messages.
const (
	MaxHello  = 1 << 10  // bytes in a Hello, an Application or an Attach
	MaxWrite  = 64 << 10 // bytes in a Write
	maxStore  = 4 << 10  // bytes in its sealed Store, with the endorsements of the largest council and an assurance
	MaxAnswer = 4 << 20  // bytes in anything that a portal sends

	MaxEnrollers = 128
	MaxSeats     = 512      // in a Status
	MaxRosters   = 16       // in a Status
	MaxBackups   = 80       // one for each epoch
	MaxBackup    = 48 << 10 // bytes
	maxReason    = 200
	maxSignature = 64
)

// An Application is sent to an enroller. The answer is a Decision.
type Application struct {
	// Contact is nil if the relay only wants to know its own address.
	Contact   *record.Contact
	Signature []byte // of the [ListenerProof], by the contact's key
	Token     []byte // from an earlier Decision, at any of the operator's enrollers
	Puzzle    record.Hash
	Solution  []byte
	// Detour, which comes alone and has no answer, has the connection go on as one to the ingress would.
	Detour bool
	// Skew is for the enroller's call, from a relay that cannot trust the time: see [carrier.ListenConfig.Skew].
	Skew time.Duration
}

func (a *Application) Code(c *wire.Codec) {
	c.Version()
	wire.Option(c, &a.Contact)
	c.Bytes(&a.Signature, maxSignature)
	c.Bytes(&a.Token, message.MaxToken)
	a.Puzzle.Code(c)
	c.Bytes(&a.Solution, message.MaxSolution)
	if c.More() {
		c.Bool(&a.Detour)
	}
	if a.Skew != 0 || c.Reading() && c.More() {
		skew := uint64(a.Skew)
		c.U64(&skew)
		a.Skew = time.Duration(skew)
	}
}

// ListenerProof is what a relay signs with its listener's key, to show that it owns that
// listener. Without it anyone could enrol another's address. The label separates it from
// what that key signs in handshakes.
func ListenerProof(operator, relay record.Key, contact record.Contact) []byte {
	return wire.Marshal(wire.Func(func(c *wire.Codec) {
		c.Fixed([]byte("hopscotch claim to a listener\x00"))
		c.Version()
		operator.Code(c)
		relay.Code(c)
		record.CodeAddr(c, &contact.Addr)
	}))
}

// An Outcome is a portal's answer to a relay's request.
type Outcome uint8

const (
	Admitted    Outcome = iota
	Solve               // come back with a solution
	Unreachable         // the enroller could not reach the relay at its address
	Busy                // try again shortly, or try a sibling
	Refused             // see the reason
)

// A Decision answers an Application or an Attach. A relay that an ingress has Admitted
// signs its [message.Consent], and the uplink begins after that signature.
type Decision struct {
	Outcome Outcome
	Reason  string
	Seen    netip.AddrPort // where the connection came from
	Time    time.Time      // by the portal's clock; a relay needs it to accept clients, and to dial the ingress

	Puzzle record.Hash // with Solve: the seed, and its price
	Price  puzzle.Price

	Token   []byte // with Admitted, from an enroller
	Ingress Endpoint

	Portal    record.Key // from an ingress
	Enrollers []string   // of the operator's other portals

	Guessed bool // the council has not confirmed Time
	// IngressTime, from an enroller whose time is Guessed, is what its ingress goes by meanwhile, in Unix nanoseconds.
	IngressTime int64
	// KeyedBeacons, from an ingress, says that it heeds [Attach.BeaconKey].
	KeyedBeacons bool
	// Sound, from an enroller, says that any portal would answer the same, and that its own ingress
	// takes connections. So a relay that still fails has no reason to show itself to more of them.
	Sound bool
}

// ForIngress returns the timestamp with which to dial the ingress that an enroller has named.
func (d *Decision) ForIngress() time.Time {
	if d.IngressTime != 0 {
		return time.Unix(0, d.IngressTime)
	}
	return d.Time
}

func (d *Decision) Code(c *wire.Codec) {
	c.Version()
	wire.OpenEnum(c, &d.Outcome)
	c.String(&d.Reason, maxReason)
	record.CodeAddr(c, &d.Seen)
	c.Time(&d.Time)
	d.Puzzle.Code(c)
	c.U32(&d.Price.MemoryKiB)
	c.U32(&d.Price.Effort)
	c.Bytes(&d.Token, message.MaxToken)
	d.Ingress.Code(c)
	d.Portal.Code(c)
	codeEnrollers(c, &d.Enrollers)
	c.Bool(&d.Guessed)
	bits := uint64(d.IngressTime)
	c.U64(&bits)
	d.IngressTime = int64(bits)
	if c.More() {
		c.Bool(&d.KeyedBeacons)
	}
	if c.More() {
		c.Bool(&d.Sound)
	}
}

func codeEnrollers(c *wire.Codec, enrollers *[]string) {
	wire.ListOf(c, enrollers, MaxEnrollers, func(enroller *string) { c.String(enroller, record.MaxName) })
}

// Attach follows the Hello at an ingress. The answer is a Decision.
type Attach struct {
	Token      []byte
	MaxClients uint32 // the most users that seating should give the relay; 0 for no cap
	Rosters    uint32 // how many versions of the roster it has
	Private    bool   // it is not to be enrolled with the council
	IfSpare    bool   // it has a portal, and wants this one only if that is not overloaded too
	Optional   bool   // with IfSpare: and only if that has less than its share of the operator's relays
	PartTime   bool   // it expects to be up for only a few hours
	// BeaconKey seals its beacons, and is new for each uplink. If it is zero they are under the contact's secret, which its users have.
	BeaconKey record.Seed
	Drained   bool   // it comes from a portal that drains, and can go back if this one will not do
	Returning bool   // with IfSpare: it is going back, so the portal's drain is no reason to refuse it
	Crowd     uint32 // with Optional: see Status
	Prompt    bool   // it is back within timing.CloseFailover of a fault of its uplink, which no relay of revision 3 is
}

func (a *Attach) Code(c *wire.Codec) {
	c.Version()
	c.Bytes(&a.Token, message.MaxToken)
	c.U32(&a.MaxClients)
	c.U32(&a.Rosters)
	c.Bool(&a.Private)
	c.Bool(&a.IfSpare)
	c.Bool(&a.Optional)
	c.Bool(&a.PartTime)
	if c.More() {
		c.Fixed(a.BeaconKey[:])
	}
	if c.More() {
		c.Bool(&a.Drained)
		c.Bool(&a.Returning)
	}
	if c.More() {
		c.U32(&a.Crowd)
	}
	if c.More() {
		c.Bool(&a.Prompt)
	}
}

// MayReturn is for how long a relay that was drained may go back. It outlasts the operator's usual wait.
const MayReturn = time.Hour

// Needed tells a relay that has withdrawn whether to carry on, and ask again, because a successor is on its way.
type Needed bool

func (n *Needed) Code(c *wire.Codec) { c.Bool((*bool)(n)) }

// MaxStatusDelay is how long a status message may wait, before the relay ignores its seats.
// The relay also allows one round trip, which it measures when the message arrives. The portal
// repeats a message that took longer.
const MaxStatusDelay = 500 * time.Millisecond

// A Status is all that a portal has to tell a relay. It sends one when the
// relay attaches, and another whenever any of it changes.
type Status struct {
	Time    time.Time
	Timed   bool            // Time is the network's, not just the portal's wall clock
	Rosters []record.Roster // that the relay lacks
	State   message.RelayState
	Reason  string
	Failing bool   // the portal's probes have found the relay's public port closed
	Seats   []Seat // for this epoch and, in its last lease, the next
	Final   bool   // the council has confirmed Seats, so the relay has no others
	// TrySibling says that the portal is overloaded, so the relay should move if another is not.
	TrySibling bool
	// Stranger says that the portal has lost the council, and has no grants for the relay though a sibling may.
	Stranger bool
	// Surplus, with TrySibling, says that the portal only has more than its share, so the move is optional.
	Surplus bool
	Portals []Portal // of the operator, this one first
	// Draining, with TrySibling, says that the portal is about to stop.
	Draining bool
	// Crowd, with Surplus, is how many relays the portal has. A sibling that would still have fewer takes one, even above its share.
	Crowd uint32
	// Left says that the relay's people have paid to leave it, so its address is probably blocked.
	Left bool
}

// A Portal is one that a relay may choose. Its address may change, but only the council can give it another key.
type Portal struct {
	Key      record.Key
	Enroller string
}

func (p *Portal) Code(c *wire.Codec) {
	p.Key.Code(c)
	c.String(&p.Enroller, record.MaxName)
}

func (status *Status) Code(c *wire.Codec) {
	c.Version()
	c.Time(&status.Time)
	c.Bool(&status.Timed)
	wire.List(c, &status.Rosters, MaxRosters)
	wire.OpenEnum(c, &status.State)
	c.String(&status.Reason, maxReason)
	c.Bool(&status.Failing)
	wire.List(c, &status.Seats, MaxSeats)
	c.Bool(&status.Final)
	c.Bool(&status.TrySibling)
	c.Bool(&status.Stranger)
	c.Bool(&status.Surplus)
	wire.List(c, &status.Portals, MaxEnrollers)
	if c.More() {
		c.Bool(&status.Draining)
	}
	if c.More() {
		c.U32(&status.Crowd)
	}
	if c.More() {
		c.Bool(&status.Left)
	}
}

// A Seat is a grant, with all that is needed to register under it.
type Seat struct {
	Grant        record.Grant
	Endorsements []record.Vote
	Header       keyspace.Header
	Shard        keyspace.Proof
}

func (s *Seat) Code(c *wire.Codec) {
	s.Grant.Code(c)
	wire.List(c, &s.Endorsements, record.MaxMembers)
	s.Header.Code(c)
	s.Shard.Code(c)
}

// A Backup is a relay's grants for one epoch, which only the portal that sealed them can read.
type Backup []byte

func (b *Backup) Code(c *wire.Codec) { c.Bytes((*[]byte)(b), MaxBackup) }

// Backups are all of a relay's.
type Backups []Backup

func (b *Backups) Code(c *wire.Codec) { wire.List(c, (*[]Backup)(b), MaxBackups) }

// A Look asks a sibling to dial a relay that its own portal cannot reach.
type Look struct {
	Relay   record.Key
	Contact record.Contact
	Wait    time.Duration // for the relay's answer
}

func (l *Look) Code(c *wire.Codec) {
	c.Version()
	l.Relay.Code(c)
	l.Contact.Code(c)
	c.Duration(&l.Wait)
}

// A Sighting answers a Look. One that is not known counts as Unsure.
type Sighting uint8

const (
	Unsure Sighting = iota
	Reached
	Missed    // its machine refused, or it was silent while the sibling's own relays answered
	Unchecked // it was silent, and the sibling has no relay to compare with
)

func (s *Sighting) Code(c *wire.Codec) { wire.OpenEnum(c, s) }

// Seen is the whole answer to a Look.
type Seen struct {
	Sighting Sighting
	// Consent is the relay's signature of [message.Consent], if it has attached to the sibling.
	Consent *record.Signature
}

func (s *Seen) Code(c *wire.Codec) {
	s.Sighting.Code(c)
	wire.Option(c, &s.Consent)
}

// Doors are where relays reach a portal.
type Doors struct {
	Ingress  Endpoint
	Enroller netip.AddrPort
	Time     time.Time // with which to dial the ingress
}

func (d *Doors) Code(c *wire.Codec) {
	c.Version()
	d.Ingress.Code(c)
	record.CodeAddr(c, &d.Enroller)
	c.Time(&d.Time)
}

// Spare says whether a portal would take a relay that attaches with IfSpare.
type Spare bool

func (s *Spare) Code(c *wire.Codec) { c.Bool((*bool)(s)) }

// A Load is how a portal stands, as it tells a sibling.
type Load struct {
	Spare  Spare
	Relays uint32 // attached
}

func (l *Load) Code(c *wire.Codec) {
	l.Spare.Code(c)
	c.U32(&l.Relays)
}

// A Shard names the replicas that a relay needs its portal to reach.
type Shard struct{ Epoch, Index uint32 }

func (s *Shard) Code(c *wire.Codec) {
	c.Version()
	c.U32(&s.Epoch)
	c.U32(&s.Index)
}

// A Write asks the portal to pass a registration's sealed requests on to its replicas,
// and to give the council a copy. With no sealed requests it does only the second.
type Write struct {
	Registration []byte
	Batch        message.Batch
	Repeat       bool // the council needs no copy, since this portal has had the registration before
}

func (w *Write) Code(c *wire.Codec) {
	c.Version()
	c.Bytes(&w.Registration, record.MaxRegistration)
	w.Batch.CodeWithin(c, maxStore)
	c.Bool(&w.Repeat)
}
