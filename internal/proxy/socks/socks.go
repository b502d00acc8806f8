// Package socks is the SOCKS5 proxy (RFC 1928 and 1929) through which a user's
// programs enter the tunnel. It offers CONNECT only, and never resolves a name:
// that is for the portal.
//
// It trusts whoever can reach its listener, which should be on loopback.
package socks

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

const (
	maxConns         = 1024
	handshakeTimeout = 30 * time.Second
	// dialTimeout is how long a program is kept waiting for a tunnel.
	dialTimeout = 2 * time.Minute
)

// A Proxy serves SOCKS5.
type Proxy struct {
	// Dial connects to a host:port. The program is told of success as
	// soon as Dial returns, so that its first bytes need not wait a round trip
	// for the portal. If the portal then refuses, the connection is reset.
	Dial func(ctx context.Context, network, target string) (net.Conn, error)
	// Refused, if not nil, is called for each such refusal, since SOCKS has no
	// way to give the program the reason.
	Refused func(tunnel.Refusal)
}

// Serve accepts connections until ctx ends. It then closes ln and every
// connection, and returns nil.
func (p Proxy) Serve(ctx context.Context, ln net.Listener) error {
	var conns sync.WaitGroup
	defer conns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { ln.Close() })

	slots := make(chan struct{}, maxConns)
	for {
		slots <- struct{}{}
		conn, err := ln.Accept()
		switch {
		case err == nil:
			conns.Go(func() {
				p.serve(ctx, conn)
				<-slots
			})
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("serving SOCKS: %w", err)
		default: // Most likely it is out of file descriptors, which is temporary.
			<-slots
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func (p Proxy) serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { tunnel.Abort(conn) })()

	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	target, err := handshake(conn)
	if err != nil {
		return
	}
	conn.SetDeadline(time.Time{})

	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	stream, err := p.Dial(dialing, "tcp", target)
	cancel()
	if err != nil {
		reply(conn, generalFailure)
		return
	}
	defer context.AfterFunc(ctx, func() { tunnel.Abort(stream) })()
	reply(conn, succeeded)
	if refusal, ok := errors.AsType[tunnel.Refusal](tunnel.Join(conn, stream)); ok && p.Refused != nil {
		p.Refused(refusal)
	}
}
