package device

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"example.com/hopscotch/internal/tunnel"
)

const dhcpServer, dhcp6Server = 67, 547

// acceptUDP must not wait. It keeps DHCP, broadcasts and multicasts, which name the device, from the portal.
func (d *Stack) acceptUDP(id stack.TransportEndpointID, packet *stack.PacketBuffer) bool {
	target, protocol, datagram := targetOf(id), packet.NetworkProtocolNumber, packet.Data().AsRange().ToSlice()
	reply := func(answer []byte) { d.sendUDP(protocol, id, answer) }
	switch {
	case d.ctx.Err() != nil, len(datagram) == 0 || len(datagram) > tunnel.MaxDatagram:
	case target.Port() == dhcpServer || target.Port() == dhcp6Server:
	case d.isNameServer(target):
		d.answerOverUDP(datagram, reply)
	case target.Addr().IsGlobalUnicast():
		d.flows.Send(d.ctx, id, target.String(), datagram, reply)
	}
	return true
}

// sendUDP gives a program a datagram, as from its target.
func (d *Stack) sendUDP(protocol tcpip.NetworkProtocolNumber, id stack.TransportEndpointID, datagram []byte) {
	route, err := d.stack.FindRoute(nic, id.LocalAddress, id.RemoteAddress, protocol, false)
	if err != nil {
		return
	}
	defer route.Release()
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{
		ReserveHeaderBytes: int(route.MaxHeaderLength()) + header.UDPMinimumSize, Payload: buffer.MakeWithData(datagram),
	})
	defer packet.DecRef()
	packet.TransportProtocolNumber = header.UDPProtocolNumber
	head := header.UDP(packet.TransportHeader().Push(header.UDPMinimumSize))
	head.Encode(&header.UDPFields{SrcPort: id.LocalPort, DstPort: id.RemotePort, Length: uint16(packet.Size())})
	sum := checksum.Checksum(datagram, route.PseudoHeaderChecksum(header.UDPProtocolNumber, head.Length()))
	head.SetChecksum(cmp.Or(^head.CalculateChecksum(sum), 0xffff))
	if protocol == header.IPv6ProtocolNumber && header.IPv6MinimumSize+packet.Size() > header.IPv6MinimumMTU {
		sendFragments(route, slices.Concat([]byte(head), datagram))
		return
	}
	route.WritePacket(stack.NetworkHeaderParams{Protocol: header.UDPProtocolNumber, TTL: route.DefaultTTL()}, packet)
}

// sendFragments cuts a datagram into pieces that fit every link. A guest's may be narrower than the TUN, no
// router fragments IPv6, and the stack remembers "packet too big" only for TCP.
func sendFragments(route *stack.Route, whole []byte) {
	const most = header.IPv6MinimumMTU - header.IPv6MinimumSize - header.IPv6FragmentHeaderSize
	id := rand.Uint32()
	for offset := 0; offset < len(whole); offset += most {
		end, place := min(offset+most, len(whole)), uint16(offset)
		if end < len(whole) {
			place |= 1 // More follow.
		}
		head := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{byte(header.UDPProtocolNumber), 0}, place), id)
		packet := stack.NewPacketBuffer(stack.PacketBufferOptions{
			ReserveHeaderBytes: int(route.MaxHeaderLength()), Payload: buffer.MakeWithData(append(head, whole[offset:end]...)),
		})
		route.WritePacket(stack.NetworkHeaderParams{Protocol: header.IPv6FragmentHeader, TTL: route.DefaultTTL()}, packet)
		packet.DecRef()
	}
}
