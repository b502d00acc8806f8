package censor

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/varnia/history"
)

// maxProbe bounds what is read of one answer.
const maxProbe = 64 << 10

// probe searches everything that a relay and its portal will say: to a scanner,
// and through the tunnel, where a careless error might name the portal.
func (c *campaign) probe(by history.Member, relay clienttest.Relay) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	tapped := c.Eye.Tap(by, c.Host)
	listen := func(conn net.Conn, say string) {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		io.WriteString(conn, say)
		answer, err := io.ReadAll(io.LimitReader(conn, maxProbe))
		if err != nil {
			answer = append(answer, err.Error()...)
		}
		c.Eye.Saw(by, answer)
	}

	// A relay that is sound never answers these, so they must not hold up the rest.
	var scanners sync.WaitGroup
	defer scanners.Wait()
	for _, request := range []string{"GET / HTTP/1.0\r\n\r\n", "CONNECT localhost:1 HTTP/1.0\r\n\r\n"} {
		scanners.Go(func() {
			if conn, err := tapped.Dial(ctx, relay.Contact.Addr.String()); err == nil {
				listen(tls.Client(conn, &tls.Config{InsecureSkipVerify: true}), request)
			}
		})
	}

	conn, err := tunnel.Dial(ctx, dialerAt(tapped), routeOf(relay), nil)
	if err != nil {
		return
	}
	session := tunnel.Over(conn)
	defer session.Close()
	for _, target := range []string{"127.0.0.1:1", "localhost:1", "127.0.0.1:no-port"} {
		if stream, err := session.Open(ctx, target); err == nil {
			listen(stream, "")
		}
	}
}
