//go:build linux

package main

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"
	"syscall"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/carrier/udp"
)

// cost runs both ends in this process, over loopback, so its figures are for both together.
func cost() {
	const streams = 500
	for _, c := range []carrier.Carrier{tcp.Carrier{}, udp.Carrier{}} {
		start := func(handle func(net.Conn)) dialFunc {
			addr := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), newPort())
			_, route := listen(c, addr.String(), handle)
			return dialer(c, route, addr)
		}
		dial := start(func(conn net.Conn) { io.Copy(io.Discard, conn) })
		memory, began := inUse(), processorTime()
		var idle []net.Conn
		for range streams {
			idle = append(idle, dial(make([]byte, 1500)))
		}
		perDial := (processorTime() - began) / streams
		perStream := (inUse() - memory) / streams >> 10
		for _, conn := range idle {
			conn.Close()
		}

		const length = 5 * time.Second
		began = processorTime()
		rate := download(start(fountain)([]byte{0}), length)
		cores := (processorTime() - began).Seconds() / length.Seconds()
		fmt.Printf("%-12T %v a handshake, %d KiB an idle stream, %.0f Mbit/s, %.0f Mbit/s for each core\n", c, perDial, perStream, rate, rate/cores)
	}
}

func inUse() uint64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return m.HeapAlloc + m.StackInuse
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
