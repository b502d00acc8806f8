package tunnel

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
)

// noRoom is the one byte that a full relay sends. Any other stream opens with the
// portal's TLS record, which never begins so. A portal that has no time for a handshake
// sends it too. Only the relay's key authenticates it, so the client takes it as the
// relay's word either way.
const noRoom = 0

// sayNoRoom ignores a failure, after which the client tries again all the same.
func sayNoRoom(conn net.Conn) { conn.Write([]byte{noRoom}) }

// Once its portal has turned a client away, a relay does so itself for one to eight
// times holdOff: at random, or all relays would come back together. Refusing a connection
// takes a portal a sixth of the time of a handshake, so a large enough crowd would
// otherwise leave it time for nothing else.
const holdOff = 125 * time.Millisecond

// RelayConfig configures [ServeRelay].
type RelayConfig struct {
	// Admit, if not nil, says whether there is room for one more connection from
	// the address remote. A client that is turned away gets [ErrRelayFull].
	Admit func(remote string) bool
	// Forward copies a connection to and from the portal. It must return when ctx
	// ends. The connection is closed then, or when Forward returns.
	Forward func(ctx context.Context, carrier net.Conn)
}

// ServeRelay accepts connections until ctx ends, from a listener that package
// carrier has made. It then closes ln and every connection, waits for each Forward,
// and returns nil.
func ServeRelay(ctx context.Context, ln net.Listener, cfg RelayConfig) error {
	var busyUntil atomic.Pointer[time.Time] // until when the portal is taken to have no room
	busyUntil.Store(new(time.Time))
	return anonymous(host.Serve(ctx, ln, func(serving context.Context, conn net.Conn) {
		first := firstBytes(conn)
		if len(first) == 0 {
			return // it is from Greet, which wants only the handshake
		}
		portalBusy := time.Now().Before(*busyUntil.Load())
		if portalBusy || cfg.Admit != nil && !cfg.Admit(conn.RemoteAddr().String()) {
			sayNoRoom(conn)
			return
		}
		forwarding, cancel := context.WithCancel(serving)
		defer cancel()
		if mortal, ok := conn.(carrier.Mortal); ok {
			defer context.AfterFunc(mortal.Lifetime(), cancel)()
		}
		cfg.Forward(forwarding, &relayed{Conn: conn, in: io.MultiReader(bytes.NewReader(first), conn), busyUntil: &busyUntil})
	}))
}

// firstBytes returns what came with a stream's first flight, and waits for no more.
func firstBytes(conn net.Conn) []byte {
	conn.SetReadDeadline(time.Unix(1, 0)) // long past
	defer conn.SetReadDeadline(time.Time{})
	first := make([]byte, carrier.MaxFirst)
	n, _ := conn.Read(first)
	return first[:n]
}

// relayed is a connection as the relay sees it.
type relayed struct {
	net.Conn
	in        io.Reader // the first flight's bytes, and then Conn
	busyUntil *atomic.Pointer[time.Time]
	answered  atomic.Bool // the portal has sent its first byte
}

func (c *relayed) Write(p []byte) (int, error) {
	firstByte := len(p) > 0 && !c.answered.Swap(true)
	if firstByte && p[0] == noRoom {
		c.busyUntil.Store(new(time.Now().Add(holdOff + rand.N(7*holdOff))))
	}
	return c.Conn.Write(p)
}

func (c *relayed) Read(p []byte) (int, error) { return c.in.Read(p) }
