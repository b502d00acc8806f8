package household

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.zx2c4.com/wireguard/conn"
	wireguard "golang.zx2c4.com/wireguard/device"
)

// A bind is WireGuard's sockets, which keep it at home. Each has only this machine's address on one private network.
// It hears only its neighbours there, and no router passes on what it sends. That goes only to where a
// device was heard, and only for as long as the machine has stayed on that network.
type bind struct {
	port               uint16
	listen             func(addr string) (net.PacketConn, error)
	networks           *survey
	receiving, sending *gate
	handshakes         wireguard.CookieChecker

	mu      sync.Mutex
	sockets []*socket
}

type socket struct {
	Network
	*net.UDPConn
	batches batches
}

// socketBuffer holds a burst, and more than the system keeps for a neighbour that has gone.
const socketBuffer = 1 << 20

func newBind(public key, port uint16, listen func(addr string) (net.PacketConn, error), networks *survey) *bind {
	b := &bind{port: port, listen: listen, networks: networks, receiving: newGate(), sending: newGate()}
	b.handshakes.Init(wireguard.NoisePublicKey(public))
	return b
}

// prepare opens and closes sockets. If it has, WireGuard must be told to call Close and Open.
func (b *bind) prepare(networks []Network) (changed bool, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sockets = slices.DeleteFunc(slices.Clone(b.sockets), func(s *socket) bool {
		gone := !slices.Contains(networks, s.Network)
		if gone {
			s.Close()
			changed = true
		}
		return gone
	})
	for _, n := range networks {
		if slices.ContainsFunc(b.sockets, func(s *socket) bool { return s.Own() == n.Own() }) {
			continue
		}
		s, failed := b.open(n)
		if failed != nil {
			err = failure("cannot listen for devices", failed)
			continue
		}
		b.sockets, changed = append(b.sockets, s), true
	}
	return changed, err
}

func (b *bind) open(n Network) (*socket, error) {
	opened, err := b.listen(netip.AddrPortFrom(n.Own(), b.port).String())
	if err != nil {
		return nil, err
	}
	s := &socket{Network: n, UDPConn: opened.(*net.UDPConn)}
	s.SetReadBuffer(socketBuffer) // The system may give less.
	s.SetWriteBuffer(socketBuffer)
	if err := errors.Join(ipv4.NewPacketConn(s.UDPConn).SetTTL(1), s.prepare()); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (b *bind) current() []*socket {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.sockets
}

// Open implements [conn.Bind].
func (b *bind) Open(uint16) (receivers []conn.ReceiveFunc, port uint16, err error) {
	for _, s := range b.current() {
		s.SetReadDeadline(time.Time{})
		receivers = append(receivers, func(packets [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
			return b.receive(s, packets, sizes, from)
		})
	}
	return receivers, b.port, nil
}

// Close ends the functions that Open returned. Only prepare closes a socket.
func (b *bind) Close() error {
	for _, s := range b.current() {
		s.SetReadDeadline(time.Unix(1, 0))
	}
	return nil
}

// receive keeps packets that WireGuard drops from holding the gate.
func (b *bind) receive(s *socket, packets [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
	b.receiving.reclaim(packets)
	b.receiving.await()
	var senders [batch]sender
	n, err := s.read(packets, sizes, senders[:])
	if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) { // Any other is about one packet.
		return 0, net.ErrClosed
	}
	networks := b.networks.recent()
	for i, sender := range senders[:n] {
		heard, ok := s.endpointOf(sender, networks)
		if !ok || !b.isPlausible(packets[i][:sizes[i]]) {
			sizes[i], *tagOf(packets[i]) = 0, 0
			continue
		}
		if last, _ := from[i].(endpoint); last != heard {
			from[i] = heard
		}
		*tagOf(packets[i]) = 1
		b.receiving.enter(1)
	}
	return n, nil
}

// A sender is where a packet came from, and the index of the interface that it came by.
type sender struct {
	netip.AddrPort
	index int
}

// endpointOf accepts a neighbour by any interface on the socket's network. A machine with both a cable and wifi answers for each address on both.
// What a socket still holds from a network that the machine has left is refused.
func (s *socket) endpointOf(from sender, networks []Network) (_ endpoint, ok bool) {
	i := slices.IndexFunc(networks, func(n Network) bool { return n.Index == from.index && n.Prefix.Masked() == s.Prefix.Masked() })
	if i < 0 || !s.Prefix.Contains(from.Addr()) || !slices.Contains(networks, s.Network) {
		return endpoint{}, false
	}
	return endpoint{from.AddrPort, s, networks[i]}, true
}

// isPlausible reports whether a packet is data, or a handshake from someone who has a card. WireGuard would queue any handshake.
// Cookies are dropped too. A device sends them only while it is flooded, and its own handshakes need none.
func (b *bind) isPlausible(packet []byte) bool {
	return len(packet) >= wireguard.MinMessageSize && (packet[0] == wireguard.MessageTransportType || b.handshakes.CheckMAC1(packet))
}

// Send implements [conn.Bind].
func (b *bind) Send(packets [][]byte, to conn.Endpoint) error {
	defer b.sending.leave(len(packets))
	e := to.(endpoint)
	if !slices.Contains(b.networks.recent(), e.by) {
		return net.ErrClosed
	}
	return e.at.write(packets, e)
}

func (s *socket) writeEach(packets [][]byte, control []byte, to netip.AddrPort) error {
	for _, packet := range packets {
		if _, _, err := s.WriteMsgUDPAddrPort(packet, control, to); err != nil {
			return err
		}
	}
	return nil
}

func (b *bind) BatchSize() int                              { return batch }
func (b *bind) SetMark(uint32) error                        { return nil }
func (b *bind) ParseEndpoint(string) (conn.Endpoint, error) { return nil, errors.ErrUnsupported }

// An endpoint is where a device was last heard from. It leads nowhere once its socket is closed, or its network is left.
type endpoint struct {
	netip.AddrPort
	at *socket
	by Network
}

func (e endpoint) DstIP() netip.Addr   { return e.Addr() }
func (e endpoint) DstToString() string { return e.String() }
func (e endpoint) DstToBytes() []byte  { return e.AppendTo(nil) }
func (e endpoint) SrcIP() netip.Addr   { return e.at.Own() }
func (e endpoint) SrcToString() string { return e.SrcIP().String() }
func (e endpoint) ClearSrc()           {}
