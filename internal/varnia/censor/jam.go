package censor

import (
	"context"
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// JamRate is how many connections a second the strategy jam_relays opens at one relay.
	JamRate = 3000
	// jamHeld is how many of them it keeps open, which is more than a relay will.
	jamHeld = 15_000
	// The connections are shared among jamWorkers, who each wake once in jamTick.
	jamWorkers = 2
	jamTick    = 10 * time.Millisecond
)

// Jam opens empty connections until ctx ends, and returns how many. Dial makes the nth.
func Jam(ctx context.Context, dial func(ctx context.Context, n int) (net.Conn, error)) (opened int) {
	var (
		workers sync.WaitGroup
		counts  [jamWorkers]int
	)
	for w := range counts {
		workers.Go(func() {
			counts[w] = jamShare(ctx, func(ctx context.Context, n int) (net.Conn, error) { return dial(ctx, n*jamWorkers+w) })
		})
	}
	workers.Wait()
	for _, n := range counts {
		opened += n
	}
	return opened
}

// Knock is UDP's nearest thing to an empty connection: a datagram from a new port.
func Knock(ctx context.Context, from *host.Host, addr string) (net.Conn, error) {
	conn, err := from.Sockets().DialUDP(ctx, addr)
	if err == nil {
		_, _ = conn.Write(noise(1200)) // It may be lost in any case.
	}
	return conn, err
}

func jamShare(ctx context.Context, dial func(ctx context.Context, n int) (net.Conn, error)) (opened int) {
	held := make([]net.Conn, jamHeld/jamWorkers)
	drop := func(i int) {
		if held[i] != nil {
			tunnel.Abort(held[i]) // A reset leaves no port waiting.
			held[i] = nil
		}
	}
	began := time.Now()
	for n := 0; ctx.Err() == nil; time.Sleep(jamTick) {
		due := int(time.Since(began).Seconds() * JamRate / jamWorkers)
		// What was missed in a stall is not made up for in a rush.
		for n = max(n, due-JamRate/jamWorkers/10); n < due; n++ {
			i := n % len(held)
			drop(i)
			if conn, err := dial(ctx, n); err == nil {
				held[i] = conn
				opened++
			}
		}
	}
	for i := range held {
		drop(i)
	}
	return opened
}
