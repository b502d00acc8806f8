// Package carrier defines the disguised transports by which a client reaches a relay, and
// a relay its portal. A listener sends nothing until a dialer's first message, called
// its first flight, shows that the dialer has the listener's secret. So a censor who
// scans the port, or replays what it has recorded, learns nothing (P8 in docs/promises.md).
//
// Each carrier is a package below this one, package kinds lists them, and package
// carriertest has the tests that all must pass. This package has what they share: keys,
// the [Shape] that varies the traffic of each relay, and the [ReplayFilter].
//
// The network is not trusted. Whoever holds a listener's secret is answered, but cannot
// pose as the listener, nor read what others send after their first flight.
//
// Errors may name addresses, as package net's do. Strip them before logging.
package carrier

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// MaxFirst is the most bytes that may travel with a first flight. It has room
// for a TLS ClientHello with a post-quantum key share.
const MaxFirst = 2560

// A Carrier is one disguise for a byte stream.
//
// Its connections are reliable and ordered, and cannot be half closed. What was
// written before a Close reaches a peer that is reading, but the network can
// end a stream early and make that look like a Close. After a Write has timed
// out, no other need succeed.
type Carrier interface {
	// Dial sends one first flight, and returns once the listener has proved its
	// key. A listener refuses by sending nothing, so Dial may wait until ctx ends.
	// Most callers want [Dialer.Dial], which chooses the timestamp.
	Dial(ctx context.Context, sockets Sockets, flight Flight) (net.Conn, error)

	// Listen returns a listener that accepts a stream only if its first flight is
	// sealed with the secret and is no replay. It sends nothing to anyone else. A stream
	// begins with [Flight.First], which one Read returns whatever its deadline. It is
	// accepted before the dialer has answered, so its remote address may be forged.
	// Accept fails only once the listener is closed, which may also end its streams.
	Listen(cfg ListenConfig) (net.Listener, error)
}

// A LifetimeConn is a stream whose end can be seen without reading it. Its buffers stay in
// memory while it is referred to, so its user must let go of it when Lifetime ends.
type LifetimeConn interface {
	Lifetime() context.Context
}

// A Route is what one needs in order to reach a listener.
type Route struct {
	Addr   netip.AddrPort
	Name   string // the web server's domain, for a carrier that is behind one
	Secret Secret
	Public PublicKey

	// Plain has a listener of package tls reached without TLS, at the same port. A border that sees
	// this and then probes the port knows a relay, so it is only for one that TLS has failed to reach.
	Plain bool

	// Seen is a recent time, by the listener's own clock, at which it was
	// listening: for a relay, the time in its registration. It lets a dialer
	// whose clock is wrong get through. It may be zero.
	Seen time.Time

	// MaxReceived, if not zero, ends a stream over datagrams once they add up to more
	// bytes than this. A carrier over TCP holds only what its caller reads.
	MaxReceived int64
}

// A Flight is one attempt to open a stream.
type Flight struct {
	Route
	Timestamp time.Time // see [ReplayFilter]
	Shape     Shape     // of the traffic both ways
	Now       time.Time // the dialer's best guess, by which a certificate is judged; zero means the date

	// First is the stream's first bytes, at most MaxFirst. They have no forward
	// secrecy, and others who hold the secret may be able to read them.
	First []byte

	// Sent, if not nil, is called after each datagram that is given to the socket. It must not wait.
	Sent func()

	// Answered, if not nil, is called when TCP connects, or at the first authentic datagram.
	Answered func()

	// Advanced, if not nil, is told of the stream's bytes that arrive over UDP, beyond all that came before. Read may
	// not have them yet, for want of earlier ones. Repeats are left out: a listener that hears nothing sends them too.
	Advanced func(bytes int)

	// HeedICMPAfter, if not zero, lets an ICMP error end a dial over UDP that has had no answer for so long. Anyone can
	// forge one, so it is only for a dialer that knows the round trip, and is in a hurry to find the listener dead.
	HeedICMPAfter time.Duration

	// Uncut has both ends of a carrier over UDP send each packet as one datagram. On a line that drops the tail of
	// every burst, no packet that is cut ever arrives. But the shape is then frugal, and the narrowest paths are too narrow.
	Uncut bool

	// Patience is how long a frugal flight over UDP waits for an answer before it is sent again, if that is over a second.
	Patience time.Duration

	// Thinned, if not nil, has both ends of a carrier over UDP space their packets, on a line that seems to pass only a few at a time.
	// A dial then takes many seconds, and others would take its place on the line. So this is called at each answer meanwhile.
	// On such a line Close does not wait for what was written to arrive.
	Thinned func()

	redate func() time.Time // see DialTCP
}

// ListenConfig configures a listener.
type ListenConfig struct {
	Sockets Sockets
	Addr    string // the local address, as ip:port
	Key     *Key   // no other listener may have the same, or each would answer replays of the other's flights

	// Now tells the network's time, or the zero time while that is unknown.
	Now func() time.Time

	// IgnoreTimestamps is for a stream listener whose dialers cannot know the time. It
	// then refuses only the replays that it remembers, and a restart forgets all.
	// So it is off but at an enroller, where a relay whose clock is hours out learns the time. Gain not measured; journal 180.
	IgnoreTimestamps bool

	// Leeway is how far a timestamp may be ahead of Now: see [ReplayFilter].
	Leeway time.Duration

	// NotBefore, if not nil, tells a time by which every earlier run of the listener had
	// certainly ended, or the zero time while none is known. See [ReplayFilter].
	NotBefore func() time.Time

	// Skew, if not zero, must be from [NewSkew], and be no other listener's. A flight whose timestamp is that far
	// out was made for this run, whatever the clocks say. So it is admitted without NotBefore.
	Skew time.Duration

	// Premature, if not nil, outlasts the listener.
	Premature Premature

	// Meter, if not nil, is called for each flight that is admitted. The listener then
	// pays for every packet that it sends to that peer, from its answer on.
	Meter func(peer net.Addr) Pay

	// Refused, if not nil, lets a listener that is short of processor time answer a flight with
	// just [NoRoom], if that is cheaper than a stream. It is called each time, and before peers are dropped for lack of memory. It must not wait.
	Refused func()
}

// NoRoom is the whole of a stream that was refused.
const NoRoom = 0

// Pay returns nil once so many bytes may be sent. After an error they must not be.
type Pay func(ctx context.Context, bytes int) error

// Sockets are a carrier's only way to the network, so that a proxy, or a
// test's border, can be put underneath. A carrier that needs a field that is
// nil fails with [ErrNoSocket], and never opens a socket by itself.
type Sockets struct {
	DialTCP   func(ctx context.Context, addr string) (net.Conn, error)
	ListenTCP func(addr string) (net.Listener, error)
	DialUDP   func(ctx context.Context, addr string) (net.Conn, error) // one datagram for each Read and Write
	ListenUDP func(addr string) (net.PacketConn, error)
}

// ErrNoSocket means that a carrier cannot be used here, as UDP cannot through a proxy.
var ErrNoSocket = errors.New("this host has no socket of the kind that the carrier needs")

// DisableKeepAlive turns off TCP's keep-alives, where conn has them. Go sends
// one every 15 s, a period that would be common to all relays.
func DisableKeepAlive(conn net.Conn) {
	if tcp, ok := conn.(interface{ SetKeepAlive(bool) error }); ok {
		tcp.SetKeepAlive(false)
	}
}
