package capture

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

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

const reply = 1

func direction(way byte) match {
	return match{&expr.Ct{Key: expr.CtKeyDIRECTION, Register: 1}, equals([]byte{way})}
}

func marked(mark uint32) match { return meta(expr.MetaKeyMARK, native(mark)...) }

func setMark(mark uint32) match {
	return match{&expr.Immediate{Register: 1, Data: native(mark)}, &expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: 1}}
}

// A family says where the header of IPv4 or of IPv6 has its addresses.
type family struct {
	protocol                  byte
	source, destination, size uint32
	key                       nftables.SetDatatype
}

var (
	ipv4 = &family{unix.NFPROTO_IPV4, 12, 16, 4, nftables.TypeIPAddr}
	ipv6 = &family{unix.NFPROTO_IPV6, 8, 24, 16, nftables.TypeIP6Addr}
)

func familyOf(network netip.Prefix) *family {
	if network.Addr().Is4() {
		return ipv4
	}
	return ipv6
}

func (f *family) only() match { return meta(expr.MetaKeyNFPROTO, f.protocol) }

func (f *family) address(offset uint32, test ...expr.Any) match {
	return all(f.only(), match{&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: f.size}}, test)
}

func from(network netip.Prefix) match { return within(network, familyOf(network).source) }
func to(network netip.Prefix) match   { return within(network, familyOf(network).destination) }

func within(network netip.Prefix, offset uint32) match {
	f, n := familyOf(network), ipNet(network)
	return f.address(offset, &expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: f.size, Mask: n.Mask, Xor: make([]byte, f.size)}, equals(n.IP))
}

// intervals returns the family's networks as a set takes them: in order, and with none that overlap or touch.
func (f *family) intervals(networks []netip.Prefix) (edges []nftables.SetElement) {
	var end netip.Addr
	for _, network := range slices.SortedFunc(slices.Values(networks), netip.Prefix.Compare) {
		switch {
		case familyOf(network) != f || network.Addr().Less(end):
			continue
		case network.Addr() == end:
			edges = edges[:len(edges)-1]
		default:
			edges = append(edges, nftables.SetElement{Key: network.Addr().AsSlice()})
		}
		n := ipNet(network)
		for i := range n.IP {
			n.IP[i] |= ^n.Mask[i]
		}
		last, _ := netip.AddrFromSlice(n.IP)
		if end = last.Next(); !end.IsValid() {
			break
		}
		edges = append(edges, nftables.SetElement{Key: end.AsSlice(), IntervalEnd: true})
	}
	return edges
}
