package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/varnia/censor"
)

// jam floods a relay's port, and counts the clients that get through on their first try.
func jam() {
	for _, flood := range []struct {
		name      string
		addresses int
		hello     bool
	}{
		{"empty, from the clients' address", 1, false},
		{"empty, from 60,000 addresses", 60_000, false},
		{"replayed flights, from 60,000", 60_000, true},
	} {
		withEdge(func(e edgeServers) {
			var say []byte
			if flood.hello {
				say = clientHello(e.route)
			}
			ctx, stop := context.WithCancel(context.Background())
			began, used, opened := time.Now(), e.volunteer.cpu(), make(chan int)
			go func() {
				opened <- censor.Jam(ctx, func(ctx context.Context, n int) (net.Conn, error) {
					n = n % flood.addresses
					from := netip.AddrFrom4([4]byte{127, byte(n % 250), byte(n / 250), 1})
					conn, err := (&host.Host{Bind: from}).Dial(ctx, e.route.Addr.String())
					if err == nil && say != nil {
						conn.Write(say)
					}
					return conn, err
				})
			}()
			time.Sleep(4 * time.Second)
			fmt.Printf("%-33s of 20 clients at 150, 600 and 1600 ms:", flood.name)
			for _, roundTrip := range []time.Duration{150, 600, 1600} {
				fmt.Printf(" %2d", reached(20, link{roundTrip: roundTrip * time.Millisecond}, e.route))
			}
			took, size, cpu := time.Since(began), e.volunteer.mebibytes(), e.volunteer.cpu()-used
			stop()
			fmt.Printf("; %.0f a second; relay %.0f MiB, %.2f cores\n", float64(<-opened)/took.Seconds(), size, cpu.Seconds()/took.Seconds())
		})
	}
}

func reached(clients int, over link, route tunnel.Route) int32 {
	var all sync.WaitGroup
	var passed atomic.Int32
	for range clients {
		all.Go(func() {
			if tunnelserver.Probe(context.Background(), relayDialer(over.dial), route) == nil {
				passed.Add(1)
			}
		})
		time.Sleep(50 * time.Millisecond)
	}
	all.Wait()
	return passed.Load()
}

// clientHello returns a client's first flight.
func clientHello(route tunnel.Route) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tunnelserver.Probe(context.Background(), relayDialer(func(context.Context, string) (net.Conn, error) { return near, nil }), route)
	far.SetReadDeadline(time.Now().Add(100 * time.Millisecond)) // It comes in several writes.
	hello, _ := io.ReadAll(far)
	return hello
}
