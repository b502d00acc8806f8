package main

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"

	"example.com/hopscotch/internal/tunnel"
)

// hoard has one Sybil start downloads through a relay, and read none of them.
func hoard() {
	withEdge(func(e edgeServers) {
		const sessions, streams = 2000, 6
		target := serve(func(c net.Conn) {
			c.Write(make([]byte, 256<<10))
			c.Close()
		})
		sybil := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 66, 0, 1)}, Control: smallSegments}
		var relayPeak, portalPeak float64
		for range sessions {
			raw := new(deafConn)
			conn, err := tunnel.Dial(context.Background(), relayDialer(func(ctx context.Context, addr string) (_ net.Conn, err error) {
				raw.Conn, err = sybil.DialContext(ctx, "tcp", addr)
				return raw, err
			}), e.route, nil)
			if err != nil {
				continue
			}
			raw.deaf.Store(true)
			defer raw.Conn.Close()
			session := tunnel.Over(conn)
			for n := 0; n < streams && err == nil; n++ {
				_, err = session.Open(context.Background(), target)
			}
			relayPeak, portalPeak = max(relayPeak, e.volunteer.mebibytes()), max(portalPeak, e.portal.mebibytes())
		}
		fmt.Printf("%d stalled sessions: at most %.0f MiB at the relay and %.0f at the portal; %d of 20 clients get through\n",
			sessions, relayPeak, portalPeak, reached(20, border, e.route))
	})
}

// smallSegments gives a socket the buffers that it would have on a real path.
// On loopback they would take in megabytes.
func smallSegments(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		check(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentSize))
	})
}

// A deafConn stops reading when it is told to, and never closes.
type deafConn struct {
	net.Conn
	deaf atomic.Bool
}

func (c *deafConn) Read(p []byte) (int, error) {
	if c.deaf.Load() {
		select {}
	}
	return c.Conn.Read(p)
}

func (c *deafConn) Close() error { return nil }
