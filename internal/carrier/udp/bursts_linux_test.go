package udp

import (
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
)

// A countingSocket is a listener's.
type countingSocket struct {
	*net.UDPConn
	trains, wholePackets atomic.Int64
}

func (s *countingSocket) WriteMsgUDP(b, control []byte, to *net.UDPAddr) (int, int, error) {
	s.trains.Add(1)
	return s.UDPConn.WriteMsgUDP(b, control, to)
}

func (s *countingSocket) ReadFrom(p []byte) (int, net.Addr, error) {
	n, from, err := s.UDPConn.ReadFrom(p)
	if d, ok := openDatagram(boxFrom(victimKey.Secret, carrier.Dialing), p[:max(n, 0)]); ok && d.part == 0 && d.last && len(d.data) > 900 {
		s.wholePackets.Add(1)
	}
	return n, from, err
}

// Both depend on how the library is used, and would be lost without any other sign.
func TestADownloadLeavesInTrainsAndAnUploadsPacketsAreNotCut(t *testing.T) {
	socket := &countingSocket{UDPConn: must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	sockets := carriertest.SystemSockets()
	sockets.ListenUDP = func(string) (net.PacketConn, error) { return socket, nil }
	ln := must(Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Key: victimKey, Now: time.Now}))
	defer ln.Close()
	route := carrier.Route{Addr: netip.MustParseAddrPort(ln.Addr().String()), Secret: victimKey.Secret, Public: victimKey.Public}
	near := must(Carrier{}.Dial(t.Context(), sockets, carrier.Flight{Route: route, Timestamp: time.Now()}))
	defer near.Close()
	far := must(ln.Accept())
	const size = 1e6
	for _, ends := range [][2]net.Conn{{far, near}, {near, far}} {
		go ends[0].Write(make([]byte, size))
		must(io.CopyN(io.Discard, ends[1], size))
	}
	if trains, whole := socket.trains.Load(), socket.wholePackets.Load(); trains == 0 && canSegment(socket) || whole < 100 {
		t.Errorf("there were %d trains, and %d whole packets", trains, whole)
	}
}
