package fakeclock

import (
	"net"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/hosttest"
	"example.com/hopscotch/internal/testbed/memnet"
)

// Loopback returns sockets for a fixture that serves both tests and benchmarks: in memory within Run, and real
// elsewhere. Its Listen ignores the address that it is given, and chooses one that no other listener has had.
func Loopback() *host.Host {
	if currentBubble() == "" {
		return &host.Host{ListenFunc: func(string) (net.Listener, error) { return net.Listen("tcp", hosttest.Loopback()+":0") }}
	}
	h := memnet.New(100 * time.Microsecond).Host("127.0.0.1")
	return &host.Host{DialFunc: h.Dial, ListenFunc: func(string) (net.Listener, error) { return h.Listen(":0") }}
}
