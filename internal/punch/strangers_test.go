package punch

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/punch/punchtest"
	"example.com/hopscotch/internal/testbed/memnet"
)

func TestTwoLyingSTUNServersLearnNoRelay(t *testing.T) {
	twoLie(t, "10.1.0.1:3478", "10.2.0.1:3478", "10.3.0.1:3478")
}

func TestNorDoTheyIfAnEarlierRosterListsNoOthers(t *testing.T) {
	knownbug.Open(t, 1414, "the relay sent to the liars")
	twoLie(t, "10.1.0.1:3478", "10.2.0.1:3478")
}

// Liars who have a host behind the client's own NAT need only name its port.
func TestNorDoTheyByNamingAnotherPort(t *testing.T) {
	knownbug.Open(t, 1414, "the liars' port")
	theirs := netip.AddrPortFrom(caller.Addr(), caller.Port()+1)
	seen := map[netip.Addr]netip.AddrPort{netip.MustParseAddr("10.1.0.1"): theirs, netip.MustParseAddr("10.2.0.1"): theirs, netip.MustParseAddr("10.3.0.1"): caller}
	if m := agreed(seen, 2, 3, netip.Addr{}); m.Addr == theirs {
		t.Error("the liars' port was believed")
	}
}

func TestOneOfThreeSTUNServersMayBeDown(t *testing.T) {
	knownbug.Open(t, 5454, "no address")
	synctest.Test(t, func(t *testing.T) {
		network, listed := memnet.New(time.Millisecond), []string{"10.1.0.1:3478", "10.2.0.1:3478", "10.3.0.1:3478"}
		for _, addr := range listed[:2] {
			socket, _ := network.Machine(netip.MustParseAddrPort(addr).Addr()).Host().ListenUDPFunc(addr)
			defer socket.Close()
			go punchtest.ServeSTUN(socket, func(from netip.AddrPort) netip.AddrPort { return from })
		}
		socket, _ := network.Host("10.9.0.1").OpenUDP()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := Locate(ctx, socket, listed, nil, caller.Addr(), netip.Addr{}); err != nil {
			t.Error("no address: ", err)
		}
	})
}

// twoLie has the first two of the listed servers name an address of theirs. The rest are down.
func twoLie(t *testing.T, listed ...string) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(time.Millisecond)
		for _, addr := range listed[:2] {
			socket, _ := network.Machine(netip.MustParseAddrPort(addr).Addr()).Host().ListenUDPFunc(addr)
			defer socket.Close()
			go punchtest.ServeSTUN(socket, func(netip.AddrPort) netip.AddrPort { return caller })
		}
		socket, _ := network.Host("10.9.0.1").OpenUDP()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		m, _ := Locate(ctx, socket, listed, nil, caller.Addr(), netip.Addr{})
		d := newTestDoor()
		if d.Open(t.Context(), &d.callFrom(m.Addr).Sealed, Tag{}, netip.Addr{}, 1); slices.Contains(d.to, caller.String()) {
			t.Error("the relay sent to the liars")
		}
	})
}

func TestCallsCannotFloodAThirdParty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDoor()
		for range 500 {
			d.Open(t.Context(), &d.callFrom(caller).Sealed, Tag{}, netip.Addr{}, 1)
		}
		if len(d.to) > 100 {
			t.Errorf("an address that never answered got %d datagrams at once", len(d.to))
		}
	})
}

func TestAnAddressThatAnswersGetsEveryHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDoor()
		for range 500 {
			if _, err := d.Open(t.Context(), &d.callFrom(caller).Sealed, Tag{}, netip.Addr{}, 1); err != nil {
				t.Fatal(err)
			}
			d.Heard(net.UDPAddrFromAddrPort(caller))
		}
	})
}

func TestCallsCannotFloodAThirdPartysNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDoor()
		for i := range 500 {
			d.Open(t.Context(), &d.callFrom(netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, 0, byte(i)}), 4000)).Sealed, Tag{}, netip.Addr{}, 1)
		}
		if len(d.to) > 100 {
			t.Errorf("a network that never answered got %d datagrams at once", len(d.to))
		}
	})
}
