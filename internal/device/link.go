package device

import (
	"errors"
	"io"
	"os"
	"sync"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// A TUN is the part of wireguard-go's tun.Device that moves packets.
type TUN interface {
	Read(bufs [][]byte, sizes []int, offset int) (int, error)
	Write(bufs [][]byte, offset int) (int, error)
	BatchSize() int
	io.Closer
}

const (
	headroom   = 16 // before each packet, for the system's own header
	maxPacket  = 1 << 16
	maxHeaders = 256
)

// A link joins the stack to a TUN. It has no queue, and so loses nothing.
type link struct {
	*channel.Endpoint
	tun     TUN
	windows *windows

	mu  sync.Mutex
	out [1][]byte
}

func newLink(tun TUN, ws *windows) *link {
	l := &link{Endpoint: channel.New(0, MTU, ""), tun: tun, windows: ws, out: [1][]byte{make([]byte, headroom)}}
	l.LinkEPCapabilities = stack.CapabilityRXChecksumOffload // Nothing on the way can damage a packet.
	return l
}

func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, packet := range packets.AsSlice() {
		l.out[0] = l.out[0][:headroom]
		for _, part := range packet.AsSlices() {
			l.out[0] = append(l.out[0], part...)
		}
		if !isICMP(l.out[0][headroom:]) { // The stack would answer a ping to any address.
			l.tun.Write(l.out[:], headroom) // If the interface has gone, Read says so too.
		}
	}
	return packets.Len(), nil
}

// isICMP reports whether a packet that the stack has made is ICMP, or a fragment of that.
func isICMP(packet []byte) bool {
	if header.IPVersion(packet) == header.IPv4Version {
		return header.IPv4(packet).TransportProtocol() == header.ICMPv4ProtocolNumber
	}
	next := header.IPv6(packet).NextHeader()
	if next == header.IPv6FragmentHeader {
		next = header.IPv6Fragment(packet[header.IPv6MinimumSize:]).NextHeader()
	}
	return next == uint8(header.ICMPv6ProtocolNumber)
}

// receive passes packets to the stack until the TUN fails or is closed.
func (l *link) receive() error {
	bufs, sizes := make([][]byte, l.tun.BatchSize()), make([]int, l.tun.BatchSize())
	for i := range bufs { // A batch is one large packet, cut evenly. So the later a piece, the smaller it must be.
		bufs[i] = make([]byte, headroom+maxHeaders+maxPacket/(i+1))
	}
	for {
		n, err := l.tun.Read(bufs, sizes, headroom)
		if _, ofFile := errors.AsType[*os.PathError](err); ofFile || errors.Is(err, os.ErrClosed) || err == io.EOF {
			return err // Any other is about one packet.
		}
		for i, buf := range bufs[:n] {
			l.deliver(buf[headroom:][:sizes[i]])
		}
	}
}

func (l *link) deliver(packet []byte) {
	var ip header.Network = header.IPv4(packet)
	protocol, valid := header.IPv4ProtocolNumber, header.IPv4(packet).IsValid(len(packet))
	if !valid {
		ip, protocol, valid = header.IPv6(packet), header.IPv6ProtocolNumber, header.IPv6(packet).IsValid(len(packet))
	}
	if !valid {
		return
	}
	if ip.TransportProtocol() == header.TCPProtocolNumber {
		l.windows.see(ip, ip.Payload())
	}
	copied := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(packet)})
	defer copied.DecRef()
	l.InjectInbound(protocol, copied)
}
