package device

import (
	"cmp"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"example.com/hopscotch/internal/tunnel"
)

const dhcpServer, dhcp6Server = 67, 547

// acceptUDP must not wait. It keeps DHCP, broadcasts and multicasts, which name the device, from the portal.
func (d *device) acceptUDP(id stack.TransportEndpointID, packet *stack.PacketBuffer) bool {
	target, protocol, datagram := targetOf(id), packet.NetworkProtocolNumber, packet.Data().AsRange().ToSlice()
	reply := func(answer []byte) { d.sendUDP(protocol, id, answer) }
	switch {
	case len(datagram) == 0 || len(datagram) > tunnel.MaxDatagram:
	case target.Port() == dhcpServer || target.Port() == dhcp6Server:
	case d.isNameServer(target):
		d.answerOverUDP(datagram, reply)
	case target.Addr().IsGlobalUnicast():
		d.flows.Send(d.ctx, id, target.String(), datagram, reply)
	}
	return true
}

// sendUDP gives a program a datagram, as from its target.
func (d *device) sendUDP(protocol tcpip.NetworkProtocolNumber, id stack.TransportEndpointID, datagram []byte) {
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
	route.WritePacket(stack.NetworkHeaderParams{Protocol: header.UDPProtocolNumber, TTL: route.DefaultTTL()}, packet)
}
