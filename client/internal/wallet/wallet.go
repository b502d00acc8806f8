// Package wallet is what a client keeps between runs: the network's rosters, its
// identity, its spare vouchers and its relays.
//
// It trusts the disk to keep secrets. A checksum catches damage.
package wallet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/schedule"
)

const (
	// UsualSpares is how many vouchers a wallet holds before those that have lapsed make room for new ones.
	UsualSpares = 16
	// MaxSpares bounds them all. Only a flood of invitations could reach it.
	MaxSpares = 1024
	// maxInvited is how many earlier invitations are remembered.
	maxInvited = 16
)

// These parts of a wallet belong to the client's state machines.
type (
	Paths    = saved.Paths
	Relay    = saved.Relay
	Unserved = saved.Unserved
)

// A Wallet is a client's saved state.
type Wallet struct {
	Rosters  []record.Roster
	Gateways []string // URLs of the few that it sticks to, the preferred one first
	Fronts   []record.Fronts
	Ways     []record.Hash // to gateways, that have worked
	// Countersigned has the fronts that the council has agreed on.
	Countersigned *record.Countersigned
	// These are of the epoch's directory, as last fetched. They are verified again before they are used.
	Header *keyspace.Header
	Shard  *keyspace.Proof

	Identity *Identity
	Spares   []Spare
	Offered  record.Key // of the spare that was last sent in a move, until it is known to be unspent
	Armed    []Armed    // for the next moves
	Puzzle   *Puzzle
	Pass     *pass.Held // for the lifelines
	// SpareDue is when to begin the next puzzle. It is random: see [ladder.Climb.Rest].
	SpareDue time.Time
	Climb    ladder.Climb
	Work     ladder.Work
	// HashMicros is how long one hash of the last puzzle took on this machine.
	HashMicros uint32

	Paths
	Frozen bool   // the line seems to have frozen a connection, and has not since been seen to carry a long one
	Clock  []byte // from host.Clock.Save

	Invited       record.Key   // of the voucher in the last invitation that it took
	InvitedBefore []record.Key // and of those before that, the oldest first
	// Gave is the voucher in the last invitation that it made, in case the link never reached the user.
	Gave      *Spare
	GaveUntil time.Time // when to forget that
	// Private says that Identity came from a private relay's link. The council does not
	// know it. The client's own, if it has one, waits in Parked.
	Private bool
	Parked  *Identity
	// Own and Friend are the relays of the parked identity, and of the last private link that was left.
	// While the gateways are blocked they could not be found again.
	Own, Friend Shelved
}

// HoldsNothing reports whether its network has given it no identity, voucher or relay.
func (w *Wallet) HoldsNothing() bool {
	return (w.Identity == nil || w.Private) && w.Parked == nil && w.Gave == nil && len(w.Spares)+len(w.Relays)+len(w.Friend.Relays) == 0
}

// Shelved are the Paths of an identity that is not in use.
type Shelved struct {
	Of record.Hash // of the identity's key
	Paths
}

// UsePrivate switches to a private relay or, if link is nil, back to the client's own identity.
func (w *Wallet) UsePrivate(link *record.PrivateLink) {
	if !w.Private {
		w.Parked = w.Identity
	}
	next, shelf := w.Parked, &w.Own
	if link != nil {
		next, shelf = &Identity{Home: record.Home{Secret: link.Secret}, Key: link.Key}, &w.Friend
	} else {
		w.Parked = nil
	}
	if next == nil || w.Identity == nil || *next != *w.Identity {
		left := Shelved{w.Identity.tag(), w.Paths}
		if w.Paths = (Paths{}); shelf.Of == next.tag() {
			w.Paths, *shelf = shelf.Paths, Shelved{}
		}
		if !w.Private {
			w.Own = left
		} else if len(left.Relays) > 0 { // A link that never worked displaces none that did.
			w.Friend = left
		}
	}
	w.Identity, w.Private = next, link != nil
}

func (id *Identity) tag() record.Hash {
	if id == nil {
		return record.Hash{}
	}
	return record.Sum("shelved paths", wire.Marshal(&id.Key))
}

// A Spare is an unspent voucher, and the seed of the identity that it will buy.
type Spare struct {
	Seed    record.Seed
	Voucher record.Voucher
	// Given is the seed of the voucher's key, if it came in an invitation. Otherwise that is Seed.
	Given   *record.Seed
	Claimed bool // the council keeps that invitation for Seed
}

// Armed says that the council has armed a spare for a move from some key. It has the members' tickets for both, none of which has been used.
type Armed struct {
	From, Spare record.Key
	Tickets     ticket.Set
}

func (a *Armed) Code(c *wire.Codec) {
	a.From.Code(c)
	a.Spare.Code(c)
	wire.List(c, (*[]ticket.Held)(&a.Tickets), record.MaxMembers)
}

// AddSpare adds a voucher, in place of the oldest if there are too many.
func (w *Wallet) AddSpare(s Spare) {
	spares := append(slices.Clone(w.Spares), s)
	w.Spares = spares[max(len(spares)-MaxSpares, 0):]
}

// NoteInvitation remembers the voucher of an invitation, even once it is spent.
func (w *Wallet) NoteInvitation(voucher record.Key) {
	if w.Invited != (record.Key{}) {
		before := append(slices.Clone(w.InvitedBefore), w.Invited)
		w.InvitedBefore = before[max(len(before)-maxInvited, 0):]
	}
	w.Invited = voucher
}

// Took reports whether a voucher is a spare, or came in one of the latest invitations.
func (w *Wallet) Took(voucher record.Key) bool {
	return w.Invited == voucher || slices.Contains(w.InvitedBefore, voucher) ||
		slices.ContainsFunc(w.Spares, func(s Spare) bool { return s.Voucher.Key == voucher })
}

// A Puzzle is a voucher that is still being solved or signed.
type Puzzle struct {
	Spare
	Beacon   record.Hash
	Progress []byte // for puzzle.Solver.Resume
	Solution []byte
}

func (w *Wallet) Code(c *wire.Codec) {
	c.Format(2)
	wire.List(c, &w.Rosters, record.MaxRosters)
	wire.ListOf(c, &w.Gateways, record.MaxGateways, func(url *string) { c.String(url, record.MaxName) })
	wire.Option(c, &w.Identity)
	wire.List(c, &w.Spares, MaxSpares)
	wire.Option(c, &w.Puzzle)
	c.Time(&w.SpareDue)
	w.Climb.Code(c)
	w.Work.Code(c)
	w.Paths.Code(c)
	c.Bytes(&w.Clock, host.MaxSavedClock)
	if c.More() {
		w.Invited.Code(c)
		for i := range w.Spares {
			wire.Option(c, &w.Spares[i].Given)
		}
	}
	if c.More() {
		c.Bool(&w.Private)
		wire.Option(c, &w.Parked)
	}
	if c.More() {
		wire.Option(c, &w.Gave)
		c.Time(&w.GaveUntil)
	}
	if c.More() {
		w.Own.Code(c)
		w.Friend.Code(c)
	}
	if c.More() {
		wire.List(c, &w.InvitedBefore, maxInvited)
	}
	if !c.Before(2) {
		w.Offered.Code(c)
		wire.Option(c, &w.Pass)
		for i := range w.Spares {
			c.Bool(&w.Spares[i].Claimed)
		}
		wire.List(c, &w.Fronts, record.MaxGateways)
		wire.List(c, &w.Ways, schedule.MaxWorked)
		c.Bool(&w.Frozen)
	}
	if !c.Before(2) && c.More() {
		wire.Option(c, &w.Header)
		wire.Option(c, &w.Shard)
	}
	if !c.Before(2) && c.More() {
		c.Bool(&w.Newcomer)
		c.Bool(&w.Own.Newcomer)
	}
	if !c.Before(2) && c.More() {
		wire.List(c, &w.Armed, UsualSpares)
		c.U32(&w.HashMicros)
	}
	if !c.Before(2) && c.More() {
		c.Bool(&w.Unserved.Thinned)
	}
	if !c.Before(2) && c.More() {
		for _, relays := range [][]Relay{w.Relays, w.Own.Relays, w.Friend.Relays} {
			for i := range relays {
				c.Duration(&relays[i].RTT)
			}
		}
	}
	if !c.Before(2) && c.More() {
		for i := range w.Relays { // The Friend's would outlast the key that they came by.
			w.Relays[i].Opener.Code(c)
		}
	}
	if !c.Before(2) && c.More() {
		for _, id := range []*Identity{w.Identity, w.Parked} {
			if id != nil {
				wire.Option(c, &id.Receipt)
			}
		}
	}
	if !c.Before(2) && c.More() {
		w.Identity.codeLater(c)
		w.Parked.codeLater(c)
	}
	if !c.Before(2) && c.More() {
		wire.Option(c, &w.Countersigned)
	}
}

func (s *Shelved) Code(c *wire.Codec) {
	s.Of.Code(c)
	s.Paths.Code(c)
}

func (s *Spare) Code(c *wire.Codec) {
	s.Seed.Code(c)
	s.Voucher.Code(c)
}

func (p *Puzzle) Code(c *wire.Codec) {
	p.Spare.Code(c)
	p.Beacon.Code(c)
	c.Bytes(&p.Progress, 1024)
	c.Bytes(&p.Solution, message.MaxSolution)
}

// Encode returns the bytes to save.
func (w *Wallet) Encode() []byte {
	const usualSize = 16 << 10 // To grow to that would take five times as much, at each of a move's saves.
	b := wire.Append(make([]byte, 0, usualSize), w)
	sum := record.Sum("wallet", b)
	return append(b, sum[:]...)
}

// ErrDamaged means that saved bytes are not a wallet.
var ErrDamaged = errors.New("the saved state is damaged")

// Decode reverses Encode. No bytes make an empty wallet.
func Decode(b []byte) (*Wallet, error) {
	w := new(Wallet)
	if len(b) == 0 {
		return w, nil
	}
	end := len(b) - len(record.Hash{})
	if end < 0 || record.Sum("wallet", b[:end]) != record.Hash(b[end:]) {
		return nil, ErrDamaged
	}
	if err := wire.UnmarshalPrefix(b[:end], w); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return w, nil
}
