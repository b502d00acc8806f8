package machine

import (
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// An ID names a dial or a request, and is never 0.
type ID int

// An Action is one of the types below. A request must end in an event, unless it is
// cancelled. A dial needs no time limit, since it is cancelled once too many are open.
type Action any

type (
	// Dial dials a relay. Each stage is a [Reached], and an error is a [DialFailed].
	Dial struct {
		ID      ID
		Relay   wallet.Relay
		Attempt int // see carrier.Dialer
	}
	// Use gives the tunnel the connection of a dial that has just reached its portal.
	// One that is not used in that step must be closed.
	Use struct {
		ID           ID
		ExpectFreeze bool
	}
	// OpenGateway connects to a gateway, so that a complaint need not wait for a
	// handshake. Whether or not that works, it ends in [Done].
	OpenGateway struct{ ID ID }
	// Ping has a gateway answer, within [line.Reading.PingLimit] if the line works. That shows in [Now]. It ends in [Done].
	Ping struct{ ID ID }
	// Lookup asks the replicas for the home's relays. It gives any number of [Found], and then [Done].
	Lookup struct{ ID ID }
	// Complain tells the council that relays do not work. It ends in [Done] or [Moved].
	Complain struct {
		ID       ID
		Tried    []record.Key
		FailedAt time.Time // they were all out of reach at this time or later
		Hasty    bool      // see message.Complaint
		Offer    bool      // offer a voucher, which is spent only if the relays are blocked or gone
		Avoid    []uint8   // the carriers that the new home should preferably not use
	}
	// Move redeems a voucher for a new home. It ends in [Moved], or else in [Done].
	Move struct {
		ID    ID
		Avoid []uint8
		Full  []record.Key // the relays that last said that there is no room, and so are not blocked
		Tried []record.Key
		// Insists says to move even if the home has a relay that is not in Tried.
		Insists bool
	}
	// Cancel ends a dial or a request.
	Cancel struct{ ID ID }
	// Save replaces what the wallet holds about relays.
	Save struct{ Paths wallet.Paths }
)

// An Event is something that has happened. One with an unknown ID is ignored, except that
// any [Failure] that is Offline shows that the line has failed.
type Event interface{ apply(*Machine) }

type (
	// Tunnel is the state of the connection that was last used. It may be repeated,
	// so it also serves when nothing but [Now] has changed.
	Tunnel struct {
		State     tunnel.State
		Answered  bool
		Delivered uint64
		Owed      time.Duration     // for which an answer has been awaited
		Full      *tunnel.FullError // if the portal ended the session because it is full
	}
	// Reached says how far a dial has come.
	Reached struct {
		ID    ID
		Stage tunnel.Stage
	}
	// DialFailed ends a dial.
	DialFailed struct {
		ID   ID
		Full *tunnel.FullError // if that is why
	}
	// Found reports relays of the current home.
	Found struct {
		Relays []wallet.Relay
		All    bool // it has no others
	}
	// Done ends a request.
	Done struct {
		ID       ID
		Result   message.CheckResult // of a complaint that did not fail
		Relays   []wallet.Relay      // that came with it
		NoRecord bool                // no registration came with it, usable or not
		Failure  *Failure
	}
	// Moved says that a voucher has bought a new home.
	Moved struct{ Relays []wallet.Relay }
	// GotVoucher says that there is a new voucher.
	GotVoucher struct{}
	// Sleep says that the tunnel, which was up, has been closed because nothing used it.
	Sleep struct{}
	// Wake says that the tunnel is wanted.
	Wake struct{}
	// NetworkChanged says that the line has changed, and that the tunnel's connection has been given up.
	NetworkChanged struct{}
)

// A Failure is why a request did not work.
type Failure struct {
	Reason     string // for the person
	RetryAfter time.Duration
	Offline    bool // no gateway could be reached
	Unknown    bool // the council has forgotten the identity
	Refused    bool // the voucher was no good, and has been thrown away
}
