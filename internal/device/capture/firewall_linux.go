package capture

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/proxy"
)

var firewall = &nftables.Table{Family: nftables.TableFamilyINet, Name: "hopscotch"}

// withoutFirewall begins a transaction that removes the table, if there is one.
func withoutFirewall() *nftables.Conn {
	change := new(nftables.Conn)
	change.DelTable(change.AddTable(firewall))
	return change
}

func removeFirewall() error { return withoutFirewall().Flush() }

func firewallStands() bool {
	rules, _ := new(nftables.Conn).GetRules(firewall, &nftables.Chain{Name: "leaving"})
	return len(rules) > 0
}

// raiseFirewall replaces the table in one step. "nft list table inet hopscotch" shows it.
func raiseFirewall(local []netip.Prefix) error {
	change := withoutFirewall()
	change.AddTable(firewall)
	chain := func(c nftables.Chain, rules ...match) {
		c.Table = firewall
		change.AddChain(&c)
		for _, rule := range rules {
			change.AddRule(&nftables.Rule{Table: firewall, Chain: &c, Exprs: rule})
		}
	}
	accept, drop := verdict(expr.VerdictAccept), verdict(expr.VerdictDrop)
	exempt, listed := jump("exempt"), jump("listed")
	capture := match{&expr.Immediate{Register: 1, Data: native(captured)}, &expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: 1}}
	udp, icmp6 := meta(expr.MetaKeyL4PROTO, unix.IPPROTO_UDP), meta(expr.MetaKeyL4PROTO, unix.IPPROTO_ICMPV6)

	var direct []match
	for _, port := range proxy.DNSPorts {
		direct = append(direct, all(transport(2, byte(port>>8), byte(port)), verdict(expr.VerdictReturn)))
	}
	for _, network := range local {
		direct = append(direct, all(to(network), accept))
	}
	chain(nftables.Chain{Name: "listed"}, direct...)

	exempted := []match{
		all(meta(expr.MetaKeyMARK, native(protected)...), accept),
		all(meta(expr.MetaKeyMARK, native(captured)...), verdict(expr.VerdictReturn)),
		listed,
		// The line itself needs DHCP, and IPv6 its neighbours and their groups. Only a privileged
		// program can send these, or a container, whose packets have been marked as they came in.
		all(udp, ports(68, 67), accept),
		all(udp, ports(546, 547), accept),
	}
	for _, kind := range []byte{131, 132, 133, 135, 136, 143} {
		exempted = append(exempted, all(icmp6, transport(0, kind), accept))
	}
	chain(nftables.Chain{Name: "exempt"}, exempted...)

	// Whoever sends to the machine's address, and is answered from a portal's, knows that it runs Hopscotch.
	// On TCP the stack resets such an answer.
	arriving := []match{
		all(named(expr.MetaKeyIIFNAME, Interface), accept), all(named(expr.MetaKeyIIFNAME, "lo"), accept),
		all(ports(67, 68), accept), all(ports(547, 546), accept),
	}
	for _, network := range local {
		arriving = append(arriving, all(from(network), accept))
	}
	chain(nftables.Chain{Name: "arriving", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter},
		append(arriving, all(udp, direction(original), drop))...)

	chain(nftables.Chain{Name: "own", Type: nftables.ChainTypeRoute, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityMangle},
		all(named(expr.MetaKeyOIFNAME, "lo"), accept), exempt, capture)
	forAnother := match{&expr.Fib{Register: 1, FlagDADDR: true, ResultADDRTYPE: true}, equals(native(unix.RTN_UNICAST))}
	chain(nftables.Chain{Name: "forwarded", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityMangle},
		all(named(expr.MetaKeyIIFNAME, Interface), accept), all(named(expr.MetaKeyIIFNAME, "lo"), accept),
		all(to(addresses[0]), drop), all(to(addresses[1]), drop), // or a neighbour could forge what comes through the tunnel
		listed, all(forAnother, udp, direction(reply), drop), all(forAnother, capture))

	// Only here is it settled where a packet leaves.
	chain(nftables.Chain{Name: "leaving", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityFilter},
		all(named(expr.MetaKeyOIFNAME, Interface), accept), all(named(expr.MetaKeyOIFNAME, "lo"), accept),
		exempt, all(named(expr.MetaKeyIIFNAME, Interface), accept), drop)
	return change.Flush()
}

// A match is a rule, or a part of one.
type match = []expr.Any

func all(parts ...match) match { return slices.Concat(parts...) }

func verdict(kind expr.VerdictKind) match { return match{&expr.Verdict{Kind: kind}} }

func jump(chain string) match { return match{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain}} }

func native(n uint32) []byte { return binary.NativeEndian.AppendUint32(nil, n) }

func equals(value []byte) expr.Any { return &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: value} }

func meta(key expr.MetaKey, value ...byte) match {
	return match{&expr.Meta{Key: key, Register: 1}, equals(value)}
}

func named(key expr.MetaKey, name string) match { return meta(key, []byte(name+"\x00")...) }

// transport matches bytes of the header that follows IP's.
func transport(offset uint32, value ...byte) match {
	return match{&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: uint32(len(value))}, equals(value)}
}

func ports(from, to uint16) match {
	return transport(0, byte(from>>8), byte(from), byte(to>>8), byte(to))
}

const original, reply = 0, 1

func direction(way byte) match {
	return match{&expr.Ct{Key: expr.CtKeyDIRECTION, Register: 1}, equals([]byte{way})}
}

func from(network netip.Prefix) match { return within(network, 12, 8) }
func to(network netip.Prefix) match   { return within(network, 16, 24) }

// within matches an address in the header of IPv4, or of IPv6.
func within(network netip.Prefix, offset, offset6 uint32) match {
	family := byte(unix.NFPROTO_IPV4)
	if network.Addr().Is6() {
		family, offset = unix.NFPROTO_IPV6, offset6
	}
	n := ipNet(network)
	size := uint32(len(n.IP))
	return append(meta(expr.MetaKeyNFPROTO, family),
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: size},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: size, Mask: n.Mask, Xor: make([]byte, size)}, equals(n.IP))
}
