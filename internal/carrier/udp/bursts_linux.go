package udp

import (
	"encoding/binary"
	"errors"
	"net"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// inBursts has a flow pose as a socket that can cut a burst into packets. QUIC then hands over
// a burst at a time, where it would wake a goroutine for each packet.
func inBursts(f *flow) net.PacketConn { return bursting{f} }

type bursting struct{ *flow }

func (b bursting) WriteMsgUDP(burst, control []byte, _ *net.UDPAddr) (n, controlRead int, _ error) {
	each := len(burst)
	for rest := control; len(rest) > 0; {
		header, data, after, err := unix.ParseOneSocketControlMessage(rest)
		if err != nil {
			return 0, 0, err
		}
		if rest = after; header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_SEGMENT {
			each = int(binary.NativeEndian.Uint16(data))
		}
	}
	b.writeBurst(burst, each)
	return len(burst), len(control), nil
}

func (b bursting) ReadBatch(into []ipv4.Message, _ int) (n int, err error) {
	for ; n < len(into) && (n == 0 || len(b.packets) > 0); n++ {
		m := &into[n]
		if m.N, m.Addr, err = b.ReadFrom(m.Buffers[0]); err != nil {
			return 0, err
		}
	}
	return n, nil
}

// ReadMsgUDP is required, but ReadBatch is used in its place.
func (bursting) ReadMsgUDP(_, _ []byte) (_, _, _ int, _ *net.UDPAddr, err error) {
	return 0, 0, 0, nil, errors.ErrUnsupported
}

func (bursting) SyscallConn() (syscall.RawConn, error) { return noDescriptor{}, nil }

// With a noDescriptor, none of the options that QUIC tries can fail.
type noDescriptor struct{}

func (noDescriptor) Control(func(uintptr)) error    { return nil }
func (noDescriptor) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (noDescriptor) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
