//go:build !linux

package udp

import (
	"net"
	"sync/atomic"
)

func canSegment(net.PacketConn) bool { return false }

func writeSegments(net.PacketConn, []byte, int, net.Addr, []byte, *atomic.Bool) bool { return false }

func inBursts(f *flow) net.PacketConn { return f }

func readerOf(socket net.PacketConn) reader { return plainReader(socket) }
