package udp

// A socket that listens on all of a machine's addresses would answer from whichever the
// route prefers. The dialer takes answers only from the one that it dialled.

import (
	"net"

	"golang.org/x/sys/unix"
)

// readerOf returns a socket's ReadFrom. That also gives the control message with which an answer leaves from the right address, or nil.
func readerOf(socket net.PacketConn) reader {
	udp, ok := socket.(*net.UDPConn)
	if !ok {
		return plainReader(socket)
	}
	if raw, err := udp.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { // If both fail, the route chooses.
			if unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1) != nil {
				unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
			}
		})
	}
	control := make([]byte, unix.CmsgSpace(unix.SizeofInet6Pktinfo))
	return func(buf []byte) (int, net.Addr, []byte, error) {
		n, controlLen, _, from, err := udp.ReadMsgUDP(buf, control)
		if err != nil {
			return 0, nil, nil, err
		}
		return n, from, sourceFor(control[:controlLen]), nil
	}
}

// sourceFor names no interface, since the way back may be another.
func sourceFor(control []byte) []byte {
	if len(control) < unix.SizeofCmsghdr {
		return nil
	}
	switch header, data, _, _ := unix.ParseOneSocketControlMessage(control); {
	case header.Type == unix.IPV6_PKTINFO && len(data) == unix.SizeofInet6Pktinfo:
		return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: [16]byte(data)})
	case header.Type == unix.IP_PKTINFO && len(data) == unix.SizeofInet4Pktinfo:
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: [4]byte(data[4:])})
	}
	return nil
}
