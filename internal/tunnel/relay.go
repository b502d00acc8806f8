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
	"example.com/hopscotch/internal/carrier/braid"
	"example.com/hopscotch/internal/host"
)

// After its portal has answered a client with [NoRoom], a relay refuses new clients itself
// for one to eight times holdOff. The time is random, so that relays do not all resume
// together. A refusal costs a portal a sixth of a handshake, so without this a large
// enough crowd would leave it no time for anything else.
const holdOff = 125 * time.Millisecond

// RelayConfig configures [ServeRelay].
type RelayConfig struct {
	// Admit, if not nil, says whether there is room for one more connection from
	// the address remote. It may wait briefly. A client that is turned away
	// gets [ErrRelayFull].
	Admit func(remote string) bool
	// Forward copies a connection to and from the portal. It must return when ctx
	// ends. The connection is closed then, or when Forward returns.
	Forward func(ctx context.Context, conn net.Conn)
}

// ServeRelay accepts connections until ctx ends, from a listener that package
// carrier has made. It then closes ln and every connection, waits for each Forward,
// and returns nil.
func ServeRelay(ctx context.Context, ln net.Listener, cfg RelayConfig) error {
	var busyUntil atomic.Pointer[time.Time] // until when the portal is taken to have no room
	busyUntil.Store(new(time.Time))
	loom := braid.NewLoom()
	return WithoutAddress(host.Serve(ctx, ln, func(serving context.Context, conn net.Conn) {
		first := firstBytes(conn)
		if braid.IsStrand(first) {
			if conn, first = loom.Take(serving, conn, first); conn == nil {
				return
			}
			defer conn.Close()
		}
		if len(first) == 0 {
			return // A portal is checking the port, and wants only the handshake.
		}
		portalBusy := time.Now().Before(*busyUntil.Load())
		if portalBusy || (cfg.Admit != nil && !cfg.Admit(conn.RemoteAddr().String())) {
			conn.Write([]byte{NoRoom}) // If this fails, the client retries all the same.
			return
		}
		forwarding, cancel := context.WithCancel(serving)
		defer cancel()
		if withLifetime, ok := conn.(carrier.LifetimeConn); ok {
			defer context.AfterFunc(withLifetime.Lifetime(), cancel)()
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

// relayed is a client's connection. It sets busyUntil if the portal answers with [NoRoom].
type relayed struct {
	net.Conn
	in        io.Reader // the first flight's bytes, and then Conn
	busyUntil *atomic.Pointer[time.Time]
	answered  atomic.Bool // the portal has sent its first byte
}

func (c *relayed) Write(p []byte) (int, error) {
	firstByte := len(p) > 0 && !c.answered.Swap(true)
	if firstByte && p[0] == NoRoom {
		c.busyUntil.Store(new(time.Now().Add(holdOff + rand.N(7*holdOff))))
	}
	return c.Conn.Write(p)
}

func (c *relayed) Read(p []byte) (int, error) { return c.in.Read(p) }
