package tls

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2/hpack"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
	"example.com/hopscotch/internal/carrier/tls/site"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A relay is a listener that echoes its streams.
type relay struct {
	*listener
	route carrier.Route
	look  site.Look
}

func startRelay(t testing.TB, program site.Program, addr string) *relay {
	var key *carrier.Key
	var look site.Look
	for i := byte(0); look.Program != program || look.Name == ""; i++ {
		key = carrier.NewKey([32]byte{i})
		look = site.LookOf(key.Secret)
	}
	ln := must(Carrier{}.Listen(carrier.ListenConfig{Sockets: carriertest.SystemSockets(), Addr: addr, Key: key, Now: time.Now}))
	t.Cleanup(func() { ln.Close() })
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			go func() {
				defer conn.Close()
				io.CopyBuffer(conn, conn, make([]byte, 64<<10))
			}()
		}
	}()
	route := carrier.Route{Addr: netip.MustParseAddrPort(ln.Addr().String()), Name: look.Name, Secret: key.Secret, Public: key.Public}
	return &relay{ln.(*listener), route, look}
}

func (r *relay) dial(sockets carrier.Sockets) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return Carrier{}.Dial(ctx, sockets, carrier.Flight{Route: r.route, Timestamp: time.Now(), Shape: r.route.Secret.Shape()})
}

func (r *relay) connect() net.Conn { return must(net.Dial("tcp", r.Addr().String())) }

// visit opens a stream, and returns what the dialer sent.
func (r *relay) visit(t testing.TB) (sent [][]byte) {
	t.Helper()
	conn, err := r.dial(carrier.Sockets{DialTCP: func(context.Context, string) (net.Conn, error) { return recorded{r.connect(), &sent}, nil }})
	if err != nil {
		t.Fatal("a client could not get in:", err)
	}
	conn.Close()
	return sent
}

type recorded struct {
	net.Conn
	sent *[][]byte
}

func (c recorded) Write(p []byte) (int, error) {
	*c.sent = append(*c.sent, append([]byte(nil), p...))
	return c.Conn.Write(p)
}

// headerBlock returns a request for a page, by HTTP/2, with more fields as names and values.
func headerBlock(more ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk(append([]string{":method", "GET", ":scheme", "https", ":path", "/", ":authority", "a.test"}, more...), 2) {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	return block.Bytes()
}
