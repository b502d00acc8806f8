package device

import (
	"bytes"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// Deliver takes packets from the device. It keeps none of them, and waits for nothing but the Outlet.
func (d *Stack) Deliver(packets ...[]byte) { joinRuns(packets, d.inject) }

// joinRuns makes one packet of each run of a connection's data, or of its acknowledgements. The stack's cost is by the packet.
func joinRuns(packets [][]byte, inject func(*buffer.View)) {
	for len(packets) > 0 {
		first, n := plainSegment(packets[0]), 1
		last, size := first, len(packets[0])
		for ; n < len(packets); n++ {
			next := plainSegment(packets[n])
			if !next.follows(last) || size+len(next.data) >= maxPacket {
				break
			}
			last, size = next, size+len(next.data)
		}
		if n == 1 {
			inject(buffer.NewViewWithData(packets[0]))
		} else {
			inject(join(packets[:n], first, last, size))
		}
		packets = packets[n:]
	}
}

// A segment is a packet in its parts. They are nil unless it is TCP with nothing unusual.
type segment struct {
	ip   []byte
	tcp  header.TCP
	data []byte
}

var timestampsOnly = []byte{header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionTS, header.TCPOptionTSLength}

func plainSegment(packet []byte) (s segment) {
	four, six := header.IPv4(packet), header.IPv6(packet)
	switch {
	case four.IsValid(len(packet)) && four.HeaderLength() == header.IPv4MinimumSize && int(four.TotalLength()) == len(packet) &&
		four.TransportProtocol() == header.TCPProtocolNumber && !four.More() && four.FragmentOffset() == 0:
		s.ip = packet[:header.IPv4MinimumSize]
	case six.IsValid(len(packet)) && header.IPv6MinimumSize+int(six.PayloadLength()) == len(packet) && six.TransportProtocol() == header.TCPProtocolNumber:
		s.ip = packet[:header.IPv6MinimumSize]
	default:
		return segment{}
	}
	tcp := header.TCP(packet[len(s.ip):])
	if len(tcp) < header.TCPMinimumSize || tcp.Flags()&^header.TCPFlagPsh != header.TCPFlagAck {
		return segment{}
	}
	size := int(tcp.DataOffset())
	stamped := size == header.TCPMinimumSize+12 && len(tcp) >= size && bytes.HasPrefix(tcp[header.TCPMinimumSize:], timestampsOnly)
	if size != header.TCPMinimumSize && !stamped {
		return segment{}
	}
	return segment{s.ip, tcp[:size], tcp[size:]}
}

// addresses returns those of both ends.
func (s segment) addresses() []byte {
	if len(s.ip) == header.IPv4MinimumSize {
		return s.ip[12:]
	}
	return s.ip[8:]
}

// follows is false for a repeated acknowledgement, which tells of a loss.
func (s segment) follows(before segment) bool {
	if s.ip == nil || before.ip == nil || len(s.tcp) != len(before.tcp) {
		return false
	}
	const ports = 4
	if !bytes.Equal(s.tcp[:ports], before.tcp[:ports]) || !bytes.Equal(s.addresses(), before.addresses()) {
		return false
	}
	if s.tcp.SequenceNumber() != before.tcp.SequenceNumber()+uint32(len(before.data)) {
		return false
	}
	acknowledged := int32(s.tcp.AckNumber() - before.tcp.AckNumber())
	if len(s.data) == 0 {
		return len(before.data) == 0 && acknowledged > 0
	}
	return len(before.data) > 0 && acknowledged >= 0
}

// join returns a run as one packet, with the news of its last. The stack reads no checksum.
func join(run [][]byte, first, last segment, size int) *buffer.View {
	joined := buffer.NewView(size)
	joined.Write(last.ip)
	joined.Write(last.tcp)
	for _, packet := range run {
		joined.Write(packet[len(last.ip)+len(last.tcp):])
	}
	packet := joined.AsSlice()
	header.TCP(packet[len(last.ip):]).SetSequenceNumber(first.tcp.SequenceNumber())
	if len(last.ip) == header.IPv4MinimumSize {
		header.IPv4(packet).SetTotalLength(uint16(size))
	} else {
		header.IPv6(packet).SetPayloadLength(uint16(size - header.IPv6MinimumSize))
	}
	return joined
}
