package udp

import (
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A udpSocket is a [net.UDPConn], or embeds one.
type udpSocket interface {
	syscall.Conn
	WriteMsgUDP(b, control []byte, to *net.UDPAddr) (int, int, error)
}

// writeSegments has the kernel cut b into datagrams, and reports whether it did. It sets singly if it never will.
func writeSegments(socket net.PacketConn, b []byte, each int, to net.Addr, source []byte, singly *atomic.Bool) bool {
	header := unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	control := make([]byte, unix.CmsgSpace(2))
	binary.Encode(control, binary.NativeEndian, header)
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(each))
	_, _, err := socket.(udpSocket).WriteMsgUDP(b, append(control, source...), to.(*net.UDPAddr))
	if errors.Is(err, unix.EIO) { // The device cannot.
		singly.Store(true)
	}
	return err == nil
}

// canSegment asks first, since an old kernel would send a train as one datagram.
func canSegment(socket net.PacketConn) (can bool) {
	if udp, ok := socket.(udpSocket); ok {
		if raw, err := udp.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) {
				_, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
				can = err == nil
			})
		}
	}
	return can
}
