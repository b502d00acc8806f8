package host

import (
	"net"
	"net/netip"
	"slices"
)

// notPublic lists the ranges that netip.Addr has no predicate for: reserved
// ones, and those that embed an IPv4 address and so could hide a private one.
var notPublic = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),
	netip.MustParsePrefix("168.63.129.16/32"), // on Azure, the host of the virtual machine
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("::/96"),
	netip.MustParsePrefix("::ffff:0:0:0/96"),
	netip.MustParsePrefix("64:ff9b::/96"),
	netip.MustParsePrefix("64:ff9b:1::/48"),
	netip.MustParsePrefix("2001::/32"),
	netip.MustParsePrefix("2002::/16"),
	netip.MustParsePrefix("fec0::/10"),
}

// IsPublic reports whether ip is an address on the internet.
func IsPublic(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !slices.ContainsFunc(notPublic, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// nat64 is the usual prefix of IPv4 addresses on a network that has only IPv6.
var nat64 = netip.MustParsePrefix("64:ff9b::/96")

// IsAway reports whether ip is on the internet, and is neither this machine's nor a neighbour's. On IPv6 those are public too.
func IsAway(ip netip.Addr) bool {
	if nat64.Contains(ip) {
		ip = netip.AddrFrom4([4]byte(ip.AsSlice()[12:]))
	}
	own, _ := net.InterfaceAddrs() // Android does not tell.
	return IsPublic(ip) && !slices.ContainsFunc(own, func(a net.Addr) bool {
		network, _ := netip.ParsePrefix(a.String())
		if network.Addr().Is6() { // DHCPv6 gives an address without its network.
			network = netip.PrefixFrom(network.Addr(), min(network.Bits(), 64))
		}
		return network.Contains(ip.WithZone(""))
	})
}
