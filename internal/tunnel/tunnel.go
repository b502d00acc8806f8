// Package tunnel carries a client's streams through a relay to a portal. It has the
// client's end ([Dial], [Client]), the relay's part ([ServeRelay]), and the definitions that
// the portal's end, package tunnelserver, shares with them. From the top, the layers are:
//
//	mux        a stream for each connection that the user makes          \ a session
//	resumable  one ordered byte stream that survives its connections     /
//	TLS 1.3    client to portal, under the operator's key                \ a Conn
//	carrier    client to relay, under the relay's secret and key         /
//
// The relay is not trusted. Every Conn has fresh TLS keys, so a relay that alters, replays
// or drops bytes can only end that Conn, and the session continues over another. The
// portal is trusted with the destinations and contents of streams.
//
// No error from this package names a client's or a relay's address.
package tunnel

import "example.com/hopscotch/internal/carrier"

// This file has the parts of the protocol that lie outside package resumable.

const (
	// NoRoom is the one byte that a full relay sends, or a portal that has no time for a
	// handshake. No TLS record begins with it. Only the relay's key authenticates it,
	// so in both cases the client sees [ErrRelayFull].
	NoRoom = carrier.NoRoom

	// A stream opens with its target: one byte of length, and then "host:port" or one of these.

	// TimeTarget asks the portal for a [TimeAnswer].
	TimeTarget = ""
	// TestTarget asks it for TestBytes of zeros. That is several times what a line that freezes connections lets through.
	TestTarget, TestBytes = "test", 64 << 10
	// PieceTarget asks it for a quarter of that.
	PieceTarget, PieceBytes = "piece", TestBytes / 4
	// BulletinTarget, followed by a name, asks it for what package bulletin calls by that.
	BulletinTarget = "bulletin "
	// PortalTarget, followed by a portal's key, asks for a stream to that portal: see handover.go.
	PortalTarget = "portal "
	// UDPSuffix follows "host:port" to ask for a stream of [Datagrams].
	UDPSuffix = "/udp"
	// ConfirmSuffix follows "host:port" to ask for one byte, before the target's, once the portal has connected.
	ConfirmSuffix = "/confirm"
	maxTarget     = 255
)

// A TimeAnswer is in milliseconds since 1970. Both are zero if the portal does not know the time.
type TimeAnswer struct{ Earliest, Latest int64 }

// A Vacancy is one byte that says whether the portal will take a session. It is sent as the
// certificate's OCSP response, where it is encrypted and signed, and costs no round trip.
type Vacancy uint8

const (
	HasRoom Vacancy = iota
	PortalFull
	NotInService
)

// A Generation follows the [Vacancy], and is the start of the ID of a session that is opened on that connection.
// It is random, and tells the portal whether it would still remember such a session if that had ended.
type Generation [4]byte

// A Ticket follows the [Generation], there and in the ID. It is random, and new for each handshake. If the first
// Hello is lost and the client comes back through another portal, it shows which relay the session began through.
type Ticket [8]byte
