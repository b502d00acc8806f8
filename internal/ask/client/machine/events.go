package machine

import (
	"time"

	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// An ID names a dial or a request, and is never 0.
type ID int

// An Action is one of the types below. A request must end in an event, unless it is
// cancelled. A dial needs no time limit, since the machine cancels it.
type Action any

type (
	// Dial dials a relay. It is first [Sent]. Each stage is a [Reached], and an error is a [DialFailed].
	Dial struct {
		ID      ID
		Relay   saved.Relay
		Attempt int  // see carrier.Dialer
		Plain   bool // see carrier.Route
		Short   bool // by a braid of the shortest strands, since the line may freeze a whole handshake
	}
	// DialLifeline dials a lifeline, whose front stands for the relay. It ends when it has [Reached] a portal, or in [DialFailed].
	DialLifeline struct {
		ID      ID
		Attempt int // from 1
	}
	// Use gives the tunnel the connection of a dial that has just reached its portal.
	// One that is not used in that step must be closed.
	Use struct {
		ID           ID
		ExpectFreeze bool
	}
	// Test downloads tunnel.TestBytes from the portal. What comes of it shows in [Tunnel].
	Test struct{ ID ID }
	// Compare sets what the tunnel carries against what the line does. It ends in [Compared].
	Compare struct{ ID ID }
	// OpenGateway connects to a gateway. Whether or not that works, it ends in [Done].
	OpenGateway struct{ ID ID }
	// Ping has a gateway answer, or the portal behind the lifeline. It ends in [Done].
	Ping struct {
		ID       ID
		Lifeline bool
		Wide     bool // any gateway may be shown the client's address, if the usual ones do not answer
	}
	// Lookup asks the replicas for the home's relays. It gives any number of [Found], and then [Done].
	Lookup struct{ ID ID }
	// Ask asks the council how the home stands. It ends in [Told], or else in [Done].
	Ask struct {
		ID    ID
		Have  record.Key    // see message.Question
		Renew bool          // likewise
		Need  time.Time     // likewise
		Hold  *message.Hold // likewise
	}
	// Survey finds out which relays the line could reach, since a [Move] is likely. It has no end.
	Survey struct{}
	// Move redeems a voucher for a new home. It ends in [Moved], or else in [Done].
	Move struct {
		ID       ID
		Relay    record.Key // see message.Move
		Reason   message.Reason
		Left     bool      // see Settle
		Log      reach.Log // without this move
		From     reach.Home
		Evidence string // for the record; empty for a newcomer
	}
	// Settle asks whether an earlier move was made after all. It ends in [Moved], or else
	// in [Done], which has no Failure if the answer is no.
	Settle struct {
		ID    ID
		Left  bool // members say that one was
		Final bool // that move has expired, so a no is for good
	}
	// Cancel ends a dial or a request.
	Cancel struct{ ID ID }
	// Save replaces what the wallet holds about relays.
	Save struct{ Paths saved.Paths }
)

// An Event is one of the types below. One with an unknown ID is ignored.
type Event any

type (
	// Tunnel is the state of the connection that was last used. It may be repeated,
	// so it also serves when nothing but [Now] has changed.
	Tunnel struct {
		State     tunnel.State
		Answered  bool
		Delivered uint64
		Owed      time.Duration     // for which an answer has been awaited
		Crawls    int               // see tunnel.Status
		Braided   bool              // the connection is a braid
		Full      *tunnel.FullError // if the portal ended the session because it is full
	}
	// Sent says that a dial's first packet has left. On a machine that is short of processors that can take many seconds.
	Sent struct{ ID ID }
	// Reached says how far a dial has come.
	Reached struct {
		ID    ID
		Stage tunnel.Stage
	}
	// Introduced says that a relay behind NAT has opened a hole for a dial.
	Introduced struct{ ID ID }
	// HoleHeard says that the datagram which opened that hole has come, or one that the border has forged.
	HoleHeard struct{ ID ID }
	// Thinned says that a dial or a connection has had another answer, on a line that passes few datagrams: see carrier.Flight.
	Thinned struct{ Relay record.Key }
	// Held says that a dial has sent nothing yet, because it waits for the line's resolver, or that the resolver has answered.
	Held struct {
		ID       ID
		Released bool
	}
	// DialFailed ends a dial.
	DialFailed struct {
		ID       ID
		Full     *tunnel.FullError // if that is why
		Unusable bool              // this machine lacks the relay's carrier, or its family of addresses
	}
	// Compared ends a [Compare].
	Compared struct {
		ID     ID
		Narrow Narrow
	}
	// Found reports relays of the current home.
	Found struct {
		Relays []saved.Relay
		All    bool // it has no others
	}
	// Told is the answer to an [Ask], from enough members to include an honest one. See message.Standing.
	Told struct {
		ID ID
		message.Summary
		HearsSTUN bool          // the client did, at its last dial behind NAT
		Fact      fact.Fact     // the newest about Relay, if any
		Relays    []saved.Relay // that came with it
		Sealed    bool          // Relay's registration is genuine, and does not open
	}
	// Done ends a request.
	Done struct {
		ID      ID
		Failure *Failure
	}
	// Moved says that a voucher has bought a new home.
	Moved struct{ Relays []saved.Relay }
	// GotVoucher says that there is a new voucher.
	GotVoucher struct{}
	// Sleep says that the tunnel, which was up, has been closed because nothing used it.
	Sleep struct{}
	// Wake says that the tunnel is wanted.
	Wake struct{}
	// NetworkChanged says that the line has changed, and that the tunnel's connection has been given up, unless it is through a lifeline.
	NetworkChanged struct{ KeptLifeline bool }
)

// A Narrow is where bytes are held to a trickle.
type Narrow int

const (
	MaybeTheLine Narrow = iota // it has not shown that it carries more
	TheRelay                   // or whatever else is on that path alone
	Nowhere
)

// A Failure is why a request did not work.
type Failure struct {
	Reason     string // for the person
	RetryAfter time.Duration
	Offline    bool // no gateway could be reached
	Unknown    bool // the council has forgotten the identity
	Refused    bool // the voucher was no good, and has been thrown away
	Stay       bool // the move was not made, since a successor exists or is due
}
