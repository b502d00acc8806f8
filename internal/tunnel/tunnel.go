// Package tunnel carries a client's streams through a relay to a portal.
//
//	streams    yamux: one for each connection that the user makes        \ a session
//	resumable  one ordered byte stream that outlives its connections     /
//	TLS 1.3    client to portal, under the operator's key                \ a Conn
//	carrier    client to relay, under the relay's secret and key         /
//
// The relay is trusted with nothing. Every Conn has fresh inner keys, so a
// relay that alters, replays or swallows bytes can only end that one, and
// the session goes on over another. The portal is trusted with destinations
// and with what the streams hold; it does not trust the client.
//
// No error from this package names a client's or a relay's address.
package tunnel

import (
	"context"
	"net"
	"time"
)

// DialFunc opens a TCP connection.
type DialFunc = func(ctx context.Context, addr string) (net.Conn, error)

const (
	// version opens every hello.
	version = 1

	// window is the most that one end of a session may send beyond what the other
	// has consumed. It bounds the replay buffer and the receive buffer alike,
	// and is enough for 80 Mbit/s at 200 ms.
	window = 2 << 20

	// maxPayload keeps a frame, in its TLS record, within one record of the
	// disguise.
	maxPayload = 16<<10 - 128

	// maxRepeated is about the most that a client sends on resuming, before it hears
	// how much the portal has. It is enough for a request.
	maxRepeated = 2 << 10

	// maxStreams bounds the open streams of one session.
	maxStreams = 256

	// upWindow is a stream's window at the portal, which must hold one for every
	// stream of every client. At a client, the window of a stream that is read quickly
	// doubles up to downDoublings times. Yamux keeps only half of a window open for
	// certain, and by then that half is as large as the session's window.
	upWindow      = 256 << 10
	downDoublings = 4
)

const (
	// helloTimeout is how long a server waits for a peer to say what it wants.
	// It is long enough for the slowest line: idle connections are kept in check
	// by making room for new ones, and not by this.
	helloTimeout = time.Minute

	// These bound a [rhythm].
	maxAckDelay  = 250 * time.Millisecond
	maxFirstPing = 1400 * time.Millisecond
	minIdlePing  = 40 * time.Second // a phone pays for each in battery
	maxIdlePing  = 100 * time.Second

	// An answer is late after lateMargin more than the dial took. That allows for a
	// delayed acknowledgement and one lost packet.
	lateMargin = 400 * time.Millisecond
	// Each late answer that comes after all adds that time again, up to maxFalseAlarms
	// times, until prompt ones have made up for it. Otherwise a slow portal would have
	// all its clients dialling, and be slower still.
	maxFalseAlarms = 4

	// clientPatience is how long a client waits for an answer before it gives up a
	// connection. It looks for another long before that: see [Late].
	clientPatience = 45 * time.Second
	// portalPatience is the silence after which a portal gives one up.
	portalPatience = maxIdlePing + clientPatience

	// linger is how long a session waits for a new connection.
	linger = 2 * time.Minute

	// farewell is how long a closing session tries to tell its peer.
	farewell = time.Second
)
