package household

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// batches moves many packets in one call of the kernel.
type batches struct {
	conn     *ipv4.PacketConn
	incoming [batch]ipv4.Message
	segments atomic.Bool // the kernel can cut one buffer into datagrams
}

// prepare has each packet's interface told, and forbids gateways.
func (s *socket) prepare() (err error) {
	s.batches.conn = ipv4.NewPacketConn(s.UDPConn)
	raw, _ := s.SyscallConn()
	failed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DONTROUTE, 1)
		_, lacking := unix.GetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT)
		s.batches.segments.Store(lacking == nil)
	})
	for i := range s.batches.incoming {
		s.batches.incoming[i].OOB = ipv4.NewControlMessage(ipv4.FlagInterface)
	}
	return errors.Join(failed, err, s.batches.conn.SetControlMessage(ipv4.FlagInterface, true))
}

// read has one caller at a time.
func (s *socket) read(packets [][]byte, sizes []int, from []sender) (int, error) {
	messages := s.batches.incoming[:len(packets)]
	for i := range messages {
		messages[i].Buffers = packets[i : i+1]
	}
	n, err := s.batches.conn.ReadBatch(messages, 0)
	if err != nil {
		return 0, err
	}
	for i, m := range messages[:n] {
		var arrived ipv4.ControlMessage
		arrived.Parse(m.OOB[:m.NN]) // No interface has the index 0.
		sizes[i], from[i] = m.N, sender{m.Addr.(*net.UDPAddr).AddrPort(), arrived.IfIndex}
	}
	return n, nil
}

// write sends each run of packets of one size, with any shorter one that ends it, as one message.
// It names the interface, so if that goes down nothing leaves by the default route.
func (s *socket) write(packets [][]byte, to endpoint) error {
	way := unix.PktInfo4(&unix.Inet4Pktinfo{Ifindex: int32(to.by.Index), Spec_dst: s.Own().As4()})
	for len(packets) > 0 {
		size, n := len(packets[0]), 1
		for n < len(packets) && len(packets[n-1]) == size && len(packets[n]) <= size {
			n++
		}
		if n == 1 || !s.writeRun(packets[:n], way, to.AddrPort) {
			if err := s.writeEach(packets[:n], way, to.AddrPort); err != nil {
				return err
			}
		}
		packets = packets[n:]
	}
	return nil
}

// writeRun reports whether it has sent them.
func (s *socket) writeRun(packets [][]byte, way []byte, to netip.AddrPort) bool {
	if !s.batches.segments.Load() {
		return false
	}
	control := make([]byte, unix.CmsgSpace(2))
	head := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	head.Level, head.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	head.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(len(packets[0])))
	_, err := s.batches.conn.WriteBatch([]ipv4.Message{{Buffers: packets, OOB: append(control, way...), Addr: net.UDPAddrFromAddrPort(to)}}, 0)
	if errors.Is(err, unix.EIO) || errors.Is(err, unix.EINVAL) { // The interface cannot, or is too narrow.
		s.batches.segments.Store(false)
	}
	return err == nil
}
