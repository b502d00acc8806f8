package portmap

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestAMappingAtAnotherPortIsRemoved(t *testing.T) {
	tier.Slow(t)
	knownbug.Open(t, 1314, "was left on the router")
	if !goHome(t) {
		return
	}
	var router net.PacketConn
	var err error
	newNAT(t, "").router.do(func() { router, err = net.ListenPacket("udp4", "192.168.1.1:5351") })
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	var mapped atomic.Bool
	go func() { // It speaks NAT-PMP, and always gives the outside port 1.
		for q := make([]byte, 100); ; {
			n, from, err := router.ReadFrom(q)
			if err != nil {
				return
			} else if n == 12 {
				mapped.Store([4]byte(q[8:]) != [4]byte{})
				router.WriteTo(slices.Concat([]byte{0, 0x80 | q[1], 0, 0, 0, 0, 0, 0}, q[4:6], []byte{0, 1}, q[8:12]), from)
			}
		}
	}()
	results, stop := startKeeping(t, "tcp", 4000)
	<-results
	if stop(); mapped.Load() {
		t.Error("a mapping was left on the router")
	}
}
