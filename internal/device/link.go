package device

import (
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// An Outlet takes packets to a device. It is safe for concurrent use.
type Outlet interface {
	// Next waits for a buffer that has room for the MTU. The caller writes a packet there, and then must call Send.
	Next() []byte
	Send(size int)
}

// A link joins the stack to an Outlet.
type link struct {
	*channel.Endpoint
	out Outlet
}

func newLink(out Outlet, mtu int) *link {
	l := &link{channel.New(0, uint32(mtu), ""), out}
	l.LinkEPCapabilities = stack.CapabilityRXChecksumOffload // Nothing on the way can damage a packet.
	if mtu < MTU {
		l.SupportedGSOKind = stack.HostGSOSupported // The stack's cost is by the packet, so it makes large ones: see cut.
	}
	return l
}

func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	for _, packet := range packets.AsSlice() {
		switch {
		case packet.GSOOptions.Type != stack.GSONone:
			l.cut(packet)
		case !isICMP(packet): // The stack would answer a ping to any address.
			whole := packet.ToBuffer()
			n, _ := whole.ReadAt(l.out.Next(), 0)
			l.out.Send(n)
			whole.Release()
		}
	}
	return packets.Len(), nil
}

// cut sends a TCP segment as packets that fit the link, and adds the checksums that the stack has left out.
func (l *link) cut(segment *stack.PacketBuffer) {
	ipHead, tcpHead, data := segment.NetworkHeader().Slice(), segment.TransportHeader().Slice(), segment.Data().ToBuffer()
	defer data.Release()
	total, most := int(data.Size()), int(segment.GSOOptions.MSS)
	from, to := segment.Network().SourceAddress(), segment.Network().DestinationAddress()
	for offset, last := 0, false; !last; offset += most {
		last = offset+most >= total || most == 0
		size := total - offset
		if !last {
			size = most
		}
		packet := l.out.Next()[:len(ipHead)+len(tcpHead)+size]
		piece := header.TCP(packet[copy(packet, ipHead):])
		data.ReadAt(piece[copy(piece, tcpHead):], int64(offset))
		if segment.NetworkProtocolNumber == header.IPv4ProtocolNumber {
			ip := header.IPv4(packet)
			ip.SetTotalLength(uint16(len(packet)))
			ip.SetChecksum(0)
			ip.SetChecksum(^ip.CalculateChecksum())
		} else {
			header.IPv6(packet).SetPayloadLength(uint16(len(piece)))
		}
		if !last {
			piece.SetFlags(uint8(piece.Flags() &^ (header.TCPFlagFin | header.TCPFlagPsh)))
		}
		piece.SetSequenceNumber(piece.SequenceNumber() + uint32(offset))
		piece.SetChecksum(0)
		piece.SetChecksum(^checksum.Checksum(piece, header.PseudoHeaderChecksum(header.TCPProtocolNumber, from, to, uint16(len(piece)))))
		l.out.Send(len(packet))
	}
}

// isICMP reports whether a packet that the stack has made is ICMP, or a fragment of that.
func isICMP(packet *stack.PacketBuffer) bool {
	head := packet.NetworkHeader().Slice()
	if header.IPVersion(head) == header.IPv4Version {
		return header.IPv4(head).TransportProtocol() == header.ICMPv4ProtocolNumber
	}
	next := header.IPv6(head).NextHeader()
	if next == header.IPv6FragmentHeader && len(head) > header.IPv6MinimumSize { // Those of sendFragments have theirs in the data.
		next = header.IPv6Fragment(head[header.IPv6MinimumSize:]).NextHeader()
	}
	return next == uint8(header.ICMPv6ProtocolNumber)
}
