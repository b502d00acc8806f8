//go:build linux

package main

import (
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// Each carrier is measured on so many networks, since relays differ in shape.
const networksEach = 3

// firstByte times a client that knows its relay, from its first packet on the
// border to the first byte of an answer. Each run is a new process.
func firstByte() {
	const runs = 11 // on each network
	answer := func(conn net.Conn) {
		defer conn.Close()
		conn.Read(make([]byte, 512))
		conn.Write(make([]byte, 512))
	}
	target := serveLocally(answer)
	borders := []path{
		{roundTrip: borderRoundTrip, bitRate: 50e6, queue: borderRoundTrip},
		{roundTrip: borderRoundTrip, bitRate: 50e6, queue: borderRoundTrip, loss: 0.01},
		{roundTrip: borderRoundTrip, bitRate: 150e3, queue: 2 * time.Second},
	}
	fmt.Printf("ms to the first byte at 150 ms, the portal 40 ms behind; %d runs\n", runs*networksEach)
	fmt.Printf("%-38s %-20s %6s %6s %6s %6s %14s\n", "", "", "least", "median", "p90", "worst", "bytes up, down")

	// An asker opens a new connection across a line, and reads one byte.
	type asker struct {
		*line
		ask func() (done func())
	}
	measure := func(name string, askers []asker) {
		for _, border := range borders {
			var mu sync.Mutex
			var waits []float64
			var flows []flow
			inParallel(len(askers), len(askers), func(i int) {
				askers[i].set(border)
				for range runs {
					captured := capture(askers[i].line)
					done := askers[i].ask()
					answered := time.Now()
					seen, began := captured()
					done()
					mu.Lock()
					waits, flows = append(waits, answered.Sub(began).Seconds()*1000), append(flows, seen...)
					mu.Unlock()
					askers[i].awaitQuiet()
				}
			})
			slices.Sort(waits)
			n := len(waits)
			up, down := totals(flows)
			fmt.Printf("%-38s %-20s %6.0f %6.0f %6.0f %6.0f %7d,%6d\n", name, border, waits[0], waits[n/2], waits[n*9/10], waits[n-1], up/n, down/n)
		}
	}
	request := func(conn net.Conn) {
		defer conn.Close()
		must(io.ReadFull(sendFirst(conn, make([]byte, 100)), make([]byte, 1)))
	}

	for _, s := range chosenSetups() {
		askers, networks := make([]asker, networksEach), make([]*network, networksEach)
		inParallel(networksEach, networksEach, func(i int) {
			n := newNetwork(s, borders[0])
			ask := func() func() {
				c := n.connect("client")
				request(dialThrough(c.socks, target))
				return c.stop
			}
			ask()() // and so learn a relay
			n.border.awaitQuiet()
			askers[i], networks[i] = asker{n.border, ask}, n
		})
		measure(s.name, askers)
		inParallel(networksEach, networksEach, func(i int) { networks[i].close() })
	}

	for _, distance := range []time.Duration{portalRoundTrip, 0} {
		at, dial := newLine(path{roundTrip: distance}).endpoint()
		go serve(must(net.Listen("tcp", at.String())), answer)
		askers := make([]asker, networksEach)
		for i := range askers {
			l := newLine(borders[0])
			socks := shadowsocks(l)
			askers[i] = asker{l, func() func() {
				request(dialThrough(socks, dial.String()))
				return func() {}
			}}
		}
		measure(fmt.Sprintf("shadowsocks, the target %v behind", distance), askers)
	}
}
