// Package enroller decides which relays get a token, and has their addresses tagged so that the council can enrol them.
//
// It trusts no applicant: each must prove its work, its key and its address.
package enroller

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/puzzlecheck"
	"example.com/hopscotch/internal/uplink"
)

// maxCallbacks bounds the reachability checks that are under way.
const maxCallbacks = 256

// Config configures NewDesk.
type Config struct {
	Operator    *enrolment.Operator
	OperatorKey record.Key
	Clock       *host.Clock

	Price    func() puzzle.Price
	Room     func(relay record.Key, c record.Contact) uplink.Decision                                // whether it could attach
	Call     func(ctx context.Context, from *host.Host, c *record.Contact, skew time.Duration) error // nil if whoever answers there holds the contact's key
	CallsOut func(ctx context.Context, from *host.Host) bool                                         // the control for a call that has failed
}

// A Desk judges applications. It is safe for concurrent use.
type Desk struct {
	Config
	puzzles   *puzzlecheck.Queue
	callbacks *quota.Pool
}

// NewDesk returns one that is ready.
func NewDesk(cfg Config) *Desk {
	return &Desk{cfg, puzzlecheck.NewQueue(2, 256), quota.NewPool(maxCallbacks)}
}

// An Applicant is a connection to the enroller.
type Applicant struct {
	Relay      record.Key // that it has proved
	From       netip.Addr
	Enroller   *host.Host // dials from the address that it came to
	MarkProven func()     // called once it has solved its puzzle
}

// Decide judges an application, with the cheap checks first. A relay that has no token
// yet must solve a puzzle, and answer a call to its public port.
func (d *Desk) Decide(ctx context.Context, v Applicant, a *uplink.Application) uplink.Decision {
	if a.Contact == nil {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "an application needs a contact"}
	}
	held, hasToken := d.Operator.Tokens.Open(v.Relay, a.Token)
	hasToken = hasToken && held == *a.Contact
	// Without this check one machine could enrol at every address that will forward a port to
	// it, such as a CDN's, and have the portal call into its operator's own network.
	fromLocal := v.From.IsLoopback() || v.From.IsPrivate()
	if !hasToken && !fromLocal && record.HostPrefix(v.From) != record.HostPrefix(a.Contact.Addr.Addr()) {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "it must connect from the address that it offers; check --advertise, or give that address with --bind", Sound: true}
	}
	// Without this one an applicant could offer somebody else's relay, and let that answer the call.
	if !hasToken && !ed25519.Verify(a.Contact.Public[:], uplink.ListenerProof(d.OperatorKey, v.Relay, *a.Contact), a.Signature) {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "its application is not signed by its listener's key"}
	}
	room := d.Room(v.Relay, *a.Contact)
	// A lack of STUN servers is the whole network's. A sibling may have more room, or the other family of address.
	room.Sound = room.Outcome == uplink.Admitted || room.Outcome == uplink.Unreachable
	if room.Outcome != uplink.Admitted || hasToken {
		return room
	}

	day := uint64(d.Clock.Now().Unix()) / (24 * 60 * 60)
	today := d.Operator.Puzzle(v.Relay, a.Contact.Addr, day)
	price, err := d.Price(), puzzle.ErrWrong
	for _, set := range []uint64{day, day - 1} {
		if a.Puzzle == d.Operator.Puzzle(v.Relay, a.Contact.Addr, set) {
			err = d.puzzles.Verify(ctx, uint32(set), a.Puzzle[:], price, a.Solution)
		}
	}
	switch {
	case errors.Is(err, puzzle.ErrWrong):
		return uplink.Decision{Outcome: uplink.Solve, Puzzle: today, Price: price}
	case err != nil:
		return uplink.Decision{Outcome: uplink.Busy, Price: price}
	}
	v.MarkProven()
	if kinds.Kind(a.Contact.Carrier) == kinds.Punched { // It can be called only through an uplink. It must still pass a probe to be enrolled.
		return room
	}
	return d.callBack(ctx, v, a)
}

// callBack checks that whoever answers at a contact's address holds the key
// that signed the application. The relay has no uplink yet, so the check goes no further.
// It comes from the enroller's address, so that an applicant who fails never learns the ingress.
//
// A solution can be replayed for two days, so the places are shared by where the
// applicants connect from.
func (d *Desk) callBack(ctx context.Context, v Applicant, a *uplink.Application) uplink.Decision {
	ctx, evict := context.WithCancel(ctx)
	defer evict()
	place := d.callbacks.Take(quota.ByAddress(v.From), evict)
	if place == nil {
		return uplink.Decision{Outcome: uplink.Busy}
	}
	defer place.Close()
	switch {
	case d.Call(ctx, v.Enroller, a.Contact, a.Skew) == nil:
		return uplink.Decision{Outcome: uplink.Admitted, Sound: true}
	case ctx.Err() != nil:
		return uplink.Decision{Outcome: uplink.Busy}
	}
	return uplink.Decision{Outcome: uplink.Unreachable, Sound: d.CallsOut(ctx, v.Enroller)}
}
