package trunk

import (
	"net/netip"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// Tags returns the tags of a relay's address, as one portal reports them.
//
// Addresses are few enough to try them all, so whoever has a tag and its key has
// the address. The key is therefore the portal's own, and not its operator's: a
// stolen portal and a council member together learn no other portal's relays.
func Tags(portal record.Seed, p record.Params, addr netip.AddrPort) message.Tags {
	ip := addr.Addr().Unmap().WithZone("")
	tag := func(purpose string, block netip.Prefix) record.Hash {
		of := netip.AddrPortFrom(block.Addr(), 0)
		if p.SharedHosts {
			of = netip.AddrPortFrom(ip, addr.Port())
		}
		return record.Hash(portal.Derive(purpose, encodeAddr(of)))
	}
	// One IPv6 host has a /64 to itself.
	host := record.Params{Prefix4: 32, Prefix6: 64}.Prefix(ip)
	return message.Tags{
		Address: tag("address tag", host),
		Prefix:  tag("prefix tag", p.Prefix(ip)),
		Network: tag("network tag", record.WidePrefix(ip)),
	}
}
