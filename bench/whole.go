package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// throughput runs the public client against a demo's relay and portal.
func throughput() {
	d := startDemo()
	defer d.stop()
	target := serve(fountain)
	download := func(over link, lasts time.Duration) (firstByte time.Duration, mbit float64) {
		began := time.Now()
		c := open(d.state, over.dial)
		defer c.Close()
		stream := must(c.DialContext(context.Background(), "tcp", target))
		ask(stream)
		firstByte = time.Since(began)
		return firstByte, rate(stream, lasts)
	}

	plain := smuxRate(4 * time.Second)
	_, mbit := download(link{}, 4*time.Second)
	fmt.Printf("loopback    %6.0f Mbit/s, %.2f of TLS with smux (%.0f)\n", mbit, mbit/plain, plain)
	took, mbit := download(border, 10*time.Second)
	fmt.Printf("5 Mbit/s    %6.2f Mbit/s, %.0f%% of the link\n", mbit, 100*mbit*1e6/border.bitRate)
	fmt.Printf("first byte  %6d ms, %.1f round trips\n", took.Milliseconds(), float64(took)/float64(border.roundTrip))
}

// memory reads the resident size of a demo's processes. That includes the pages
// of the binary, which they all share.
func memory() {
	d := startDemo()
	defer d.stop()
	report := func(role, when string) {
		_, peak := d.mebibytes(role, "VmHWM")
		_, own := d.mebibytes(role, "RssAnon")
		fmt.Printf("%-6s %-34s peak %5.1f MiB; %5.1f MiB not shared\n", role, when, peak, own)
	}
	d.lookUp(5 * time.Second)
	report("node", "after lookups at full speed")

	report("relay", "at rest")
	d.download(100, link{}, 5*time.Second)
	report("relay", "100 downloads on loopback")
	d.download(100, border, 15*time.Second)
	report("relay", "100 downloads at 5 Mbit/s each")

	// Each session has been used, so its buffers have grown as far as they will.
	const sessions = 400
	d = startDemo() // whose portals have no garbage to reuse
	defer d.stop()
	before, _ := d.mebibytes("portal", "VmRSS")
	fmt.Printf("portal %.0f KiB per idle session\n", (d.idle(sessions)-before)*1024/sessions)
}

func (d *demo) lookUp(lasts time.Duration) {
	var clients []func()
	for range inFlight {
		c := open(d.state, nil)
		defer c.Close()
		clients = append(clients, func() { c.Lookup(context.Background()) })
	}
	drive(clients, lasts)
}

func (d *demo) download(clients int, over link, lasts time.Duration) {
	target := serve(fountain)
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			s := d.session(over)
			defer s.Close()
			stream := must(s.Open(context.Background(), target))
			ask(stream)
			rate(stream, lasts)
		})
	}
	all.Wait()
}

// idle returns the size of the portals with so many sessions that have each fetched a page.
func (d *demo) idle(sessions int) float64 {
	page := serve(func(c net.Conn) {
		c.Write(make([]byte, 200_000))
		c.Close()
	})
	for range sessions {
		s := d.session(link{})
		defer s.Close()
		stream := must(s.Open(context.Background(), page))
		must(io.Copy(io.Discard, stream))
		stream.Close()
	}
	time.Sleep(2 * time.Second)
	size, _ := d.mebibytes("portal", "VmRSS")
	return size
}
