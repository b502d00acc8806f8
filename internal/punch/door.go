package punch

import (
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// MaxOpener bounds the one datagram that a call makes a relay send. It is under half the size of a call.
	MaxOpener = 64
	// callCost is about what a call, its receipt and that datagram take on the volunteer's line.
	callCost = 512
	// Each hole takes a place in the volunteer's router for about 30 s, and is a datagram from their
	// address to one of the caller's choosing. These leave room for a whole home that is finding itself blocked.
	holesPerSecond, holesAtOnce = 100, 2048
	// holeSize is what one counts for in a [quota.Rate], which is meant for bytes.
	holeSize = 1 << 10
	// beaconGap is the least time between beacons, and the first wait of a relay that has just attached.
	beaconGap = 250 * time.Millisecond
)

var (
	errReplay    = errors.New("the call is a replay, or its timestamp does not fit")
	errNotPublic = errors.New("the call names an address that is not public")
)

// ErrCrowded means that a caller has had its share. The call is not used up, so it can come again with a pass.
var ErrCrowded = errors.New("too many holes are open")

// ErrBlind means that a call named no address, so no hole was opened.
var ErrBlind = errors.New("the caller hears no STUN server")

// A Door is a relay's side of punching. It shares the socket of the relay's listener, and only writes to it.
type Door struct {
	socket     net.PacketConn
	box        record.Box
	self       record.Contact
	filter     *carrier.ReplayFilter
	meter      func(net.Addr) carrier.Pay
	now        func() time.Time
	called     chan struct{}
	holes      *quota.Rate // for clients, by tag
	unanswered *unanswered
}

// NewDoor returns the door of a relay that has just begun to listen on socket, as cfg says. That must have a Meter.
func NewDoor(socket net.PacketConn, box record.Box, self record.Contact, cfg carrier.ListenConfig) *Door {
	return &Door{socket, box, self, cfg.NewReplayFilter(), cfg.Meter, cfg.Now, make(chan struct{}, 1), quota.NewRateWithBurst(holesPerSecond*holeSize, holesAtOnce*holeSize), &unanswered{seed: maphash.MakeSeed()}}
}

// Open answers a call, with the port at which the portal sees the relay. Ingress is valid only for that portal's own calls.
// With [ErrBlind] the receipt is good too.
func (d *Door) Open(ctx context.Context, sealed *message.SealedCall, tag Tag, ingress netip.Addr, port uint16) (none message.Receipt, _ error) {
	var r request
	plain, shared, err := d.box.Open(record.Hash{}, callLabel, sealed[:])
	if err := errors.Join(err, wire.Unmarshal(plain, &r)); err != nil {
		return none, err
	}
	switch ip, own := r.from.Addr(), d.self.Addr.Addr(); {
	case ingress.IsValid():
		r.from = netip.AddrPortFrom(ingress, r.from.Port())
	case r.from == nowhere, isElsewhere(ip, own), own.IsLoopback() && ip.IsLoopback(), own.IsPrivate() && ip.IsPrivate():
	default:
		return none, errNotPublic
	}
	// The portal judges the relay by its own calls, so those need nothing that a client can use up.
	to := net.UDPAddrFromAddrPort(r.from)
	payer := to
	if !ingress.IsValid() {
		if err := d.admit(ctx, r, tag); err != nil {
			return none, err
		}
		payer = net.UDPAddrFromAddrPort(nowhere) // A call can name anyone's address, so all have one share.
	}
	host.Wake(d.called)
	if err := d.meter(payer)(ctx, callCost); err != nil {
		return none, err
	}
	if r.from == nowhere {
		return receipt(shared, port), ErrBlind
	}
	if _, err := d.socket.WriteTo(newOpener(), to); err != nil {
		return none, err
	}
	return receipt(shared, port), nil
}

// admit returns nil if a client's call may have a hole. Passes take turns, and calls without have only what those leave.
func (d *Door) admit(ctx context.Context, r request, tag Tag) (err error) {
	if r.from != nowhere {
		if !d.unanswered.allow(tag, r.from.Addr()) {
			return ErrCrowded
		}
		defer func() {
			if err != nil {
				d.unanswered.forgive(r.from.Addr())
			}
		}()
	}
	if !d.holes.Allow(holeSize) && (tag == Tag{} || d.holes.Wait(ctx, quota.Owner{string(tag[:])}, holeSize) != nil) {
		return ErrCrowded
	}
	if !d.filter.Admit(r.id, r.timestamp) || !host.Sleep(ctx, d.filter.Early(r.timestamp)) {
		return errReplay
	}
	return nil
}

// newOpener returns a datagram that does nothing but open its sender's NAT.
func newOpener() []byte {
	opener := make([]byte, MaxOpener-rand.IntN(MaxOpener/2))
	crand.Read(opener)
	return opener
}

// Heard says that a flight with the relay's secret has come from peer, so a hole to it was wanted.
func (d *Door) Heard(peer net.Addr) { d.unanswered.forgive(addrOf(peer).Addr()) }

// Beacon sends beacons to a portal until ctx ends. They keep the relay's outside port, and show it to the portal,
// which never answers. One follows each call too, so that a port that has changed costs only one dial.
func (d *Door) Beacon(ctx context.Context, ingress netip.AddrPort, key record.Seed) {
	box, shape, sent := beaconBox(key), carrier.Secret(d.self.Secret).Shape(), int64(0)
	for wait, live := time.Duration(0), true; live; wait = min(2*wait+beaconGap, shape.KeepAlive()) {
		if now := d.now(); !now.IsZero() {
			plain := make([]byte, 8+rand.IntN(MaxOpener))
			sent = max(sent+1, now.UnixNano()) // The portal heeds only the latest, and the clock may be set back.
			binary.BigEndian.PutUint64(plain, uint64(sent))
			d.socket.WriteTo(box.Seal(nil, plain, nil), net.UDPAddrFromAddrPort(ingress)) // If it is lost, another follows.
		}
		live = host.Sleep(ctx, beaconGap) && host.Await(ctx, wait, d.called, nil)
	}
}

func beaconBox(key record.Seed) carrier.Box { return carrier.Secret(key).Box("a beacon") }

// ReadBeacon returns when a datagram was sent, if it is a beacon under this key.
func ReadBeacon(datagram []byte, key record.Seed) (sent time.Time, ok bool) {
	plain, err := beaconBox(key).Open(datagram, nil)
	if err != nil || len(plain) < 8 {
		return sent, false
	}
	return time.Unix(0, int64(binary.BigEndian.Uint64(plain))), true
}

// isElsewhere reports whether ip is on the internet, in own's family. The relay's own address leads to
// its router, from the inside. In IPv6 the whole home has public addresses, usually in one /56.
func isElsewhere(ip, own netip.Addr) bool {
	home, _ := own.Prefix(min(own.BitLen(), 56))
	return host.IsPublic(ip) && ip.Is4() == own.Is4() && !home.Contains(ip)
}
