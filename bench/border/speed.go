//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
	"example.com/hopscotch/internal/carrier/udp"
)

const borderRoundTrip = 150 * time.Millisecond

// throughput alternates downloads by a client and by plain TCP, on one line.
func throughput() {
	const runs, length = 3, 20 * time.Second
	fmt.Printf("\nMbit/s over %v at 150 ms, with a queue of 150 ms: median and range of %d\n", length, runs)
	const row = "%-12s %-20s %-24s %-24s %s\n"
	fmt.Printf(row, "", "", "a client", "plain TCP, BBR", "ratio")
	source, setups := serveLocally(fountain), chosenSetups()
	inParallel(len(setups), len(setups), func(i int) {
		border := path{roundTrip: borderRoundTrip, bitRate: 50e6, queue: borderRoundTrip}
		n := newNetwork(setups[i], border)
		defer n.close()
		for _, border.loss = range []float64{0, 0.01} {
			n.border.set(border)
			var ours, plain []float64
			for range runs {
				// Each download has a new connection, so that both have a slow start.
				c := n.connect("client")
				ours = append(ours, download(sendFirst(dialThrough(c.socks, source), []byte{0}), length))
				c.stop()
				n.border.awaitQuiet()
				plain = append(plain, download(kernelBBR.start(n.border, fountain)([]byte{0}), length))
				n.border.awaitQuiet()
			}
			slices.Sort(ours)
			slices.Sort(plain)
			fmt.Printf(row, n.name, border, spread(ours), spread(plain), fmt.Sprintf("%.2f", ours[runs/2]/plain[runs/2]))
		}
	})
}

func bareThroughput() {
	const runs, length = 5, 20 * time.Second
	paths := []path{{}, {loss: 0.01}, {loss: 0.05}, {loss: 0.03, wander: 100 * time.Millisecond}}
	fmt.Printf("Mbit/s over %v at 150 ms, 50 Mbit/s and a queue of 150 ms: median and range of %d\n", length, runs)
	const row = "%-34s %-24s %-24s %-24s %s\n"
	fmt.Printf(row, "", "no loss", "1% each way", "5% each way", "3%, and 150 to 250 ms")
	for _, d := range slices.Concat([]design{kernelBBR, kernelCubic}, ours, rivals) {
		if !chosen(d.name) {
			continue
		}
		cells := make([]string, len(paths))
		inParallel(len(paths), len(paths), func(i int) {
			p := paths[i]
			p.roundTrip, p.bitRate, p.queue = borderRoundTrip, 50e6, borderRoundTrip
			cells[i] = spread(repeat(runs, runs, func() float64 {
				l := newLine(p)
				defer l.close()
				return download(d.start(l, fountain)([]byte{0}), length)
			}))
		})
		fmt.Printf(row, d.name, cells[0], cells[1], cells[2], cells[3])
	}
}

// narrow has a listener of its own for each run, since sizes differ by relay. A
// limit of 1,260 bytes over IPv4 leaves a datagram the room that it has in IPv6's 1,280.
func narrow() {
	const runs, length = 5, 10 * time.Second
	fmt.Printf("Mbit/s over %v at 150 ms, 20 Mbit/s and a queue of 150 ms: median and range of %d\n", length, runs)
	const row = "%-28s %-24s %s\n"
	fmt.Printf(row, "", "down", "up")
	for _, p := range []path{{mtu: 1500}, {mtu: 1500, loss: 0.01}, {mtu: 1500, loss: 0.05}, {mtu: 1308}, {mtu: 1280}, {mtu: 1260}} {
		p.roundTrip, p.bitRate, p.queue = borderRoundTrip, 20e6, borderRoundTrip
		// measure gives 0 for a transfer that does not begin.
		measure := func(up bool) string {
			return spread(repeat(runs, runs, func() float64 {
				l, rate := newLine(p), make(chan float64, 1)
				defer l.close()
				send := func(conn net.Conn) {
					defer conn.Close()
					io.Copy(conn, rand.Reader)
				}
				receive := func(conn net.Conn) {
					defer conn.Close()
					conn.SetReadDeadline(time.Now().Add(length))
					n, _ := io.Copy(io.Discard, conn)
					rate <- float64(n) * 8 / 1e6 / length.Seconds()
				}
				atListener, atDialer := send, receive
				if up {
					atListener, atDialer = receive, send
				}
				at, dial := l.endpoint()
				ln, route := listen(udp.Carrier{}, at.String(), atListener)
				defer ln.Close()
				route.Addr, route.Seen = dial, time.Now()
				ctx, cancel := context.WithTimeout(context.Background(), length)
				defer cancel()
				conn, err := carrier.Dialer{Sockets: carriertest.SystemSockets(), Now: time.Now}.Dial(ctx, udp.Carrier{}, route, []byte{0})
				if err != nil {
					return 0
				}
				go atDialer(conn)
				return <-rate
			}))
		}
		fmt.Printf(row, fmt.Sprintf("MTU %d, %g%% lost", p.mtu, 100*p.loss), measure(false), measure(true))
	}
}

func fairness() {
	const runs, length = 3, 40 * time.Second
	fmt.Printf("The share (%%) that each takes of 10 Mbit/s at 150 ms from one other download, over %v:\n", length)
	fmt.Printf("median and range of %d, then the share of all packets that the queue drops\n", runs)
	type contest struct {
		other design
		queue time.Duration
	}
	var contests []contest
	fmt.Printf("%-34s", "")
	for _, other := range []design{kernelCubic, kernelBBR} {
		for _, queue := range []time.Duration{borderRoundTrip / 5, borderRoundTrip, 4 * borderRoundTrip} {
			contests = append(contests, contest{other, queue})
			fmt.Printf(" %-27s", fmt.Sprint(other.name[len("plain TCP, "):], ", queue ", queue))
		}
	}
	fmt.Println()
	for _, d := range slices.Concat([]design{kernelBBR, udpCarrier}, rivals) {
		if !chosen(d.name) {
			continue
		}
		cells := make([]string, len(contests))
		inParallel(len(contests), len(contests), func(i int) {
			var mu sync.Mutex
			var offered, dropped int64
			shares := repeat(runs, runs, func() float64 {
				l := newLine(path{roundTrip: borderRoundTrip, bitRate: 10e6, queue: contests[i].queue})
				defer l.close()
				theirs := make(chan float64)
				go func() { theirs <- download(contests[i].other.start(l, fountain)([]byte{0}), length) }()
				own := download(d.start(l, fountain)([]byte{0}), length)
				share := 100 * own / (own + <-theirs)
				mu.Lock()
				defer mu.Unlock()
				offered, dropped = offered+l.offered.Load(), dropped+l.overflowed.Load()
				return share
			})
			cells[i] = fmt.Sprintf("%s %4.1f%%", spread(shares), 100*float64(dropped)/float64(offered))
		})
		fmt.Printf("%-34s", d.name)
		for _, cell := range cells {
			fmt.Printf(" %-27s", cell)
		}
		fmt.Println()
	}
}
