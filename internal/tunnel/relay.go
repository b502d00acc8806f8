package tunnel

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/tunnel/carrier"
)

// noRoom is all that a full relay sends. Any other stream opens with the portal's
// TLS record, which never begins so.
const noRoom = 0

// RelayConfig configures [ServeRelay].
type RelayConfig struct {
	// Admit, if not nil, says whether there is room for one more carrier from
	// the address remote. A client that is turned away gets [ErrRelayFull].
	Admit func(remote string) bool
	// Forward copies a carrier to and from the portal. It must return when ctx
	// ends. The carrier is closed then, or when Forward returns.
	Forward func(ctx context.Context, carrier net.Conn)
}

// ServeRelay accepts carriers until ctx ends, from a listener that package
// carrier has made. It then closes ln and every carrier, waits for each Forward,
// and returns nil.
func ServeRelay(ctx context.Context, ln net.Listener, cfg RelayConfig) error {
	var running sync.WaitGroup
	defer running.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	// This is waited for, so that the caller can listen at the same address again.
	running.Go(func() {
		<-serving.Done()
		ln.Close()
	})
	for {
		conn, err := ln.Accept()
		if err != nil && ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("accepting carriers: %w", anonymous(err))
		}
		running.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(serving, func() { conn.Close() })()
			first := firstBytes(conn)
			if len(first) == 0 {
				return // it is a greeting, and has had its answer
			}
			if cfg.Admit != nil && !cfg.Admit(conn.RemoteAddr().String()) {
				conn.Write([]byte{noRoom}) // if it fails, the client tries again all the same
				return
			}
			cfg.Forward(serving, &relayed{conn, first})
		})
	}
}

// firstBytes returns what came with a stream's first flight, and waits for no more.
func firstBytes(conn net.Conn) []byte {
	conn.SetReadDeadline(time.Unix(1, 0))
	defer conn.SetReadDeadline(time.Time{})
	first := make([]byte, carrier.MaxFirst)
	n, _ := conn.Read(first)
	return first[:n]
}

// relayed is a carrier as the relay sees it.
type relayed struct {
	net.Conn
	first []byte // what is unread of them
}

func (c *relayed) Read(p []byte) (int, error) {
	if len(c.first) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.first)
	if c.first = c.first[n:]; len(c.first) == 0 {
		c.first = nil // lets the buffer go
	}
	return n, nil
}
