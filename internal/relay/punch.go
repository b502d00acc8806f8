package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/punch"
	"example.com/hopscotch/internal/uplink"
)

// ringTimeout bounds the answering of one call. The uplink's limit on streams bounds their number.
const ringTimeout = 3 * time.Second

// openDoor listens. A relay behind NAT also keeps the socket, since its holes must be made from that.
func (in *instance) openDoor(cfg carrier.ListenConfig) (net.Listener, error) {
	if listen := cfg.Sockets.ListenUDP; listen != nil && in.Carrier == kinds.Punched {
		cfg.Leeway = timestampLeeway
		forDoor := cfg
		cfg.Meter = func(peer net.Addr) carrier.Pay {
			in.holes.Heard(peer)
			return forDoor.Meter(peer)
		}
		cfg.Sockets.ListenUDP = func(addr string) (net.PacketConn, error) {
			socket, err := listen(addr)
			in.holes = punch.NewDoor(socket, in.callBox, in.Contact, forDoor)
			return socket, err
		}
	}
	return in.listen(cfg)
}

// ingressAddr returns the address of the ingress that conn leads to.
func ingressAddr(ingress uplink.Endpoint, conn net.Conn) netip.AddrPort {
	addr, err := netip.ParseAddrPort(ingress.Addr)
	if err != nil { // It has a name.
		addr, _ = netip.ParseAddrPort(conn.RemoteAddr().String())
	}
	return addr
}

// answerRing opens a hole for a call that the portal has brought, and closes the stream.
func (in *instance) answerRing(ctx context.Context, stream net.Conn, ingress netip.Addr) {
	defer stream.Close()
	ctx, cancel := context.WithTimeout(ctx, ringTimeout)
	defer cancel()
	stream.SetDeadline(time.Now().Add(ringTimeout))
	var ring uplink.Ring
	if in.holes == nil || uplink.Receive(stream, &ring, uplink.MaxHello) != nil {
		return
	}
	if !ring.Own {
		ingress = netip.Addr{}
	}
	receipt, err := in.holes.Open(ctx, &ring.Sealed, ring.Tag, ingress, ring.Port)
	rung := uplink.Rung{Receipt: receipt, Blind: errors.Is(err, punch.ErrBlind), Crowded: errors.Is(err, punch.ErrCrowded)}
	if err == nil || rung.Blind || rung.Crowded {
		uplink.Send(stream, &rung) // If it is lost, the client calls again.
	}
}
