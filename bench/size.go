package main

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
)

// size counts the bytes on the client's connections, both ways, TLS included.
func size() {
	fmt.Println(" nodes  lookup  with handshakes, header and shard")
	for _, nodes := range []int{100, 1000, 10_000} {
		o := newOverlay(nodes)
		o.register(0)
		c := open(o.state(0), nil)
		until(func() error { return o.lookup(c) })
		c.Close()
		most, later := o.sizes(o.state(0))
		fmt.Printf("%6d  %6d  %31d\n", nodes, later, most)
		o.stop()
	}
}

// sizes returns the bytes of a client's first lookup and of its second, each the
// largest among fifty clients.
func (o *overlay) sizes(state saved) (first, second int64) {
	for range 50 {
		var bytes atomic.Int64
		c := open(state, func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := link{}.dial(ctx, addr)
			return counted{conn, &bytes}, err
		})
		check(o.lookup(c))
		first = max(first, bytes.Swap(0))
		check(o.lookup(c))
		second = max(second, bytes.Swap(0))
		c.Close()
	}
	return first, second
}

type counted struct {
	net.Conn
	bytes *atomic.Int64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c counted) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}
