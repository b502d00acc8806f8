package enrolment

import (
	"net/netip"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// Host returns the part of a relay's address that may hold only one relay. It is
// the input from which the council makes the address's tag.
func Host(p record.Params, addr netip.AddrPort) []byte {
	return block(p, addr, record.HostPrefix)
}

// Tags returns the tags that a portal reports of a relay, given that of its Host.
//
// Prefixes are few enough to try them all, even at the rate at which the council
// tags addresses. So they are tagged under the portal's own key: a stolen portal
// and a council member together learn nothing of other portals' prefixes.
func Tags(portal record.Seed, p record.Params, addr netip.AddrPort, host record.Hash) control.Tags {
	return control.Tags{
		Address:    host,
		Prefix:     record.Hash(portal.Derive("prefix tag", block(p, addr, p.Prefix))),
		WidePrefix: record.Hash(portal.Derive("wide prefix tag", block(p, addr, record.WidePrefix))),
	}
}

// block encodes the block of addresses that addr is in.
func block(p record.Params, addr netip.AddrPort, around func(netip.Addr) netip.Prefix) []byte {
	ip := addr.Addr().Unmap().WithZone("")
	if p.SharedHosts {
		return encodeAddr(netip.AddrPortFrom(ip, addr.Port()))
	}
	return encodeAddr(netip.AddrPortFrom(around(ip).Addr(), 0))
}
