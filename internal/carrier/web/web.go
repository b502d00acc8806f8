// Package web is the carrier behind a volunteer's own web server, domain and
// certificate. That server passes one secret path on to the relay, so a
// scanner meets only the server, and an observer sees a visit to the site.
//
// The dialer asks to upgrade that path to a WebSocket, with package stream's
// first flight in a header. Web servers then pass bytes both ways unread, and
// package stream's records follow with no WebSocket framing. A CDN that reads
// the frames will not do.
//
// The web server is trusted only to report a client's address.
package web

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha1"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/browser"
	"example.com/hopscotch/internal/carrier/stream"
)

const (
	// flightHeader holds the first flight. Web servers keep it out of their logs.
	flightHeader = "Authorization"
	flightScheme = "Bearer "

	// maxHead bounds the head of a request or a response. The longest flight
	// fits the 8 KiB that nginx allows a header.
	maxHead = 16 << 10
)

var encoding = base64.RawURLEncoding

// Path returns the one path that the web server must pass on to the listener.
func Path(secret carrier.Secret) string {
	key := secret.Derive("web path")
	return "/" + encoding.EncodeToString(key[:18])
}

// Carrier implements [carrier.Carrier]. A route's address and name are the web
// server's, and a listener's address is the one on loopback that it proxies to.
type Carrier struct {
	// Roots are the authorities that may vouch for a web server. Nil means the
	// system's. The path would be shown to whoever could pose as the server.
	Roots *x509.CertPool
}

func (c Carrier) Dial(ctx context.Context, sockets carrier.Sockets, flight carrier.Flight) (net.Conn, error) {
	if !IsDomain(flight.Name) {
		return nil, errors.New("the route does not name its web server")
	}
	raw, err := flight.DialTCP(ctx, sockets)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	conn, err := c.upgrade(ctx, raw, flight)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// IsDomain reports whether a route may have this name. The check stops a hostile
// relay from injecting text into the request.
func IsDomain(name string) bool {
	foreign := func(r rune) bool { return !strings.ContainsRune("abcdefghijklmnopqrstuvwxyz0123456789-.", r) }
	return name != "" && len(name) <= 253 && !strings.ContainsFunc(name, foreign)
}

func (c Carrier) upgrade(ctx context.Context, raw net.Conn, flight carrier.Flight) (net.Conn, error) {
	carrier.DisableKeepAlive(raw)
	handshake, err := stream.Begin(flight, nil)
	if err != nil {
		return nil, err
	}
	// A timestamp that has not passed is of no use anyway, since the relay ignores the flight.
	passed := slices.MaxFunc([]time.Time{flight.Seen, flight.Timestamp}, time.Time.Compare)
	secured, err := browser.Handshake(ctx, raw, browser.Trusting(flight.Name, c.Roots, passed, cmp.Or(flight.Now, time.Now())), browser.WebSocket)
	if err != nil {
		return nil, err
	}
	if err := stream.WritePackets(secured, request(flight, handshake.Hello)); err != nil {
		return nil, err
	}
	head := bufio.NewReader(io.LimitReader(secured, maxHead))
	resp, err := http.ReadResponse(head, nil)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusSwitchingProtocols {
		return nil, fmt.Errorf("the web server answered %d, so the relay is not running behind it", resp.StatusCode)
	}
	return handshake.Finish(&upgraded{Conn: secured, in: after(head, secured), remote: raw.RemoteAddr()})
}

// request returns the upgrade request, cut and padded to the shape's sizes.
func request(flight carrier.Flight, hello [][]byte) [][]byte {
	var key [16]byte
	rand.Read(key[:])
	text := fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: %s\r\n%s: %s%s\r\nX-Padding: 0",
		Path(flight.Secret), flight.Name, base64.StdEncoding.EncodeToString(key[:]),
		flightHeader, flightScheme, encoding.EncodeToString(bytes.Join(hello, nil)))
	const end = "\r\n\r\n"
	sizes, padding := flight.Shape.Sizer(carrier.Dialing).Plan(len(text) + len(end))
	return stream.Cut(append(text, strings.Repeat("0", padding)+end...), sizes)
}

// acceptKey is the answer to a Sec-WebSocket-Key, by RFC 6455.
func acceptKey(key string) string {
	sum := sha1.Sum([]byte(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
	return base64.StdEncoding.EncodeToString(sum[:])
}

// upgraded is a connection after the heads of its request and response.
type upgraded struct {
	net.Conn
	in     io.Reader // what was read along with the peer's head, and then Conn
	head   []byte    // ours, which leaves with the first Write
	remote net.Addr
}

// after returns the bytes of conn that follow a head.
func after(head *bufio.Reader, conn net.Conn) io.Reader {
	return io.MultiReader(io.LimitReader(head, int64(head.Buffered())), conn)
}

func (c *upgraded) Read(p []byte) (int, error) { return c.in.Read(p) }

func (c *upgraded) Write(p []byte) (int, error) {
	head := c.head
	if head == nil {
		return c.Conn.Write(p)
	}
	c.head = nil
	n, err := c.Conn.Write(append(head, p...))
	return max(n-len(head), 0), err
}

func (c *upgraded) RemoteAddr() net.Addr { return c.remote }
