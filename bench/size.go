package main

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
)

// size counts the bytes on the client's connections, both ways, TLS included.
func size() {
	fmt.Println(" nodes  lookup  with handshakes  with handshakes, header and row")
	for _, nodes := range []int{100, 1000, 10_000} {
		o := newOverlay(nodes)
		o.register(0)
		c := open(o.state(0, false), nil)
		until(func() error { return o.lookup(c) })
		c.Close()
		usual, later := o.sizes(o.state(0, true))
		most, _ := o.sizes(o.state(0, false))
		fmt.Printf("%6d  %6d  %15d  %31d\n", nodes, later, usual, most)
		o.stop()
	}
}

// sizes returns the bytes of a client's first lookup, and of the largest of its next hundred.
func (o *overlay) sizes(state saved) (first, later int64) {
	var bytes atomic.Int64
	c := open(state, func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := link{}.dial(ctx, addr)
		return counted{conn, &bytes}, err
	})
	defer c.Close()
	check(o.lookup(c))
	first = bytes.Swap(0)
	for range 100 {
		check(o.lookup(c))
		later = max(later, bytes.Swap(0))
	}
	return first, later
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
