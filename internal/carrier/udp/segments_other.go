//go:build !linux

package udp

import (
	"net"
	"sync/atomic"
)

func canSegment(net.PacketConn) bool { return false }

func writeSegments(net.PacketConn, []byte, int, net.Addr, *atomic.Bool) bool { return false }

func inBursts(f *flow) net.PacketConn { return f }
