// Package hosttest gives tests addresses that no other test uses.
package hosttest

import (
	"math/rand/v2"
	"net"
	"net/netip"
)

// Loopback returns an IP address for one listener alone, where the system has
// many. Use it for a listener that stops while others may still dial it: on
// 127.0.0.1, any program may be given its port as soon as it is free.
func Loopback() string {
	ip := netip.AddrFrom4([4]byte{127, 128 + rand.N[byte](64), byte(rand.N(256)), 1 + rand.N[byte](254)}).String()
	ln, err := net.Listen("tcp", ip+":0")
	if err != nil {
		return "127.0.0.1"
	}
	ln.Close()
	return ip
}
