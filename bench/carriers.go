package main

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// carriers compares two ways for a relay to reach its portal, with a fountain
// in the portal's place.
func carriers() {
	for _, design := range []struct {
		name  string
		start func(link) (open func() net.Conn)
	}{{"streams of one uplink", uplinkCarriers}, {"a connection each, two kept warm", pooledCarriers}} {
		fmt.Println(design.name)
		open := design.start(serverLink)
		time.Sleep(time.Second)
		waits := make([]time.Duration, 20)
		var burst sync.WaitGroup
		for i := range waits {
			burst.Go(func() {
				began := time.Now()
				conn := open()
				defer conn.Close()
				conn.Write([]byte{0})
				must(conn.Read(make([]byte, 1)))
				waits[i] = time.Since(began)
			})
		}
		burst.Wait()
		slices.Sort(waits)
		fmt.Printf("  20 at once  %6d ms to the first byte, median\n", waits[len(waits)/2].Milliseconds())
		for _, over := range []link{serverLink, {}} {
			conn := design.start(over)()
			ask(conn)
			fmt.Printf("  %4v apart  %6.0f Mbit/s\n", over.roundTrip, rate(conn, 3*time.Second))
			conn.Close()
		}
	}
}

// ingress returns how to dial a listener that hands each connection to handle.
func ingress(over link, handle func(net.Conn)) func() net.Conn {
	portal, relay := record.NewSeed(), record.NewSeed().Signer()
	ln := must(uplinkserver.ListenIngress(nil, "127.0.0.1:0", portal, time.Now))
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			go func() {
				if _, err := uplinkserver.ReadHello(conn); err == nil {
					handle(conn)
				}
			}()
		}
	}()
	to := uplinkserver.Ingress(portal, ln.Addr().String())
	return func() net.Conn {
		return must(uplink.Dial(context.Background(), &host.Host{DialFunc: over.dial}, to, relay, time.Now()))
	}
}

func uplinkCarriers(over link) func() net.Conn {
	dial := ingress(over, func(conn net.Conn) {
		t := must(uplinkserver.PortalEnd(conn, carrier.Shape{}, quota.NewPool(1<<30).Open(nil, nil)))
		for stream, err := t.Accept(); err == nil; stream, err = t.Accept() {
			go func() {
				must(uplink.ReadPurpose(stream))
				must(uplink.ReadClientGroups(stream))
				fountain(stream)
			}()
		}
	})
	t := must(uplink.RelayEnd(dial(), carrier.Shape{}))
	return func() net.Conn { return must(t.OpenForward(context.Background(), uplink.ClientGroups{})) }
}

func pooledCarriers(over link) func() net.Conn {
	dial, warm := ingress(over, fountain), make(chan net.Conn, 64)
	refill := func() { warm <- dial() }
	refill()
	refill()
	return func() net.Conn {
		go refill()
		return <-warm
	}
}
