package household

import (
	"encoding/binary"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// staleAfter is less than it takes to leave one network and join another.
const staleAfter = 200 * time.Millisecond

// A stay differs each time that the machine joins a network, even if it gets the same address and nobody saw it leave.
type stay struct {
	carrierChanges uint32 // of the interface
	addressMade    uint32
}

// stays returns the present one for an interface and an address.
func stays() func(index int, own netip.Addr) stay {
	changes, made := map[int]uint32{}, map[netip.Addr]uint32{}
	dump(unix.RTM_GETLINK, func(index int, attributes map[uint16][]byte) {
		if count := attributes[unix.IFLA_CARRIER_CHANGES]; len(count) == 4 {
			changes[index] = binary.NativeEndian.Uint32(count)
		}
	})
	dump(unix.RTM_GETADDR, func(_ int, attributes map[uint16][]byte) {
		own, _ := netip.AddrFromSlice(attributes[unix.IFA_LOCAL])
		if times := attributes[unix.IFA_CACHEINFO]; len(times) == unix.SizeofIfaCacheinfo {
			made[own] = binary.NativeEndian.Uint32(times[8:])
		}
	})
	return func(index int, own netip.Addr) stay { return stay{changes[index], made[own]} }
}

// dump visits each of the kernel's links or addresses. Both have their interface's index in the same place.
func dump(request int, visit func(index int, attributes map[uint16][]byte)) {
	table, _ := syscall.NetlinkRIB(request, unix.AF_UNSPEC)
	messages, _ := syscall.ParseNetlinkMessage(table)
	for _, m := range messages {
		list, err := syscall.ParseNetlinkRouteAttr(&m)
		if err != nil {
			continue
		}
		attributes := map[uint16][]byte{}
		for _, a := range list {
			attributes[a.Attr.Type] = a.Value
		}
		visit(int(binary.NativeEndian.Uint32(m.Data[4:])), attributes)
	}
}
