package punch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// maxHeld is more datagrams than a first flight has.
const maxHeld = 12

// holeWait is how long a frugal dial waits for its hole. It then tries without, since some NATs let anyone in.
const holeWait = 3 * time.Second

var errNoBox = fmt.Errorf("the relay's contact has no key for calls: %w", carrier.ErrNoSocket)

// A Caller is what a client or a portal needs in order to dial a relay behind NAT.
type Caller struct {
	// Open returns a new socket that is not connected.
	Open func() (net.PacketConn, error)
	// Locate returns where the relay will see a socket's datagrams come from. A portal leaves it nil.
	Locate func(ctx context.Context, socket net.PacketConn, relay netip.Addr) (netip.AddrPort, error)
	// Send takes a call to the relay, and returns its answer.
	Send func(context.Context, *Call) (message.Receipt, error)
	// ShowPass, if not nil, adds the caller's pass to a call that has been refused. It shows the portal a weekly name, so no other call has it.
	ShowPass func(*message.Call) error
	// Opened, if not nil, is given the relay's present port once it has opened a hole, or the line has proved unable to ask for one.
	// Until then a dial's failure is no evidence. It may be called from another goroutine, and after the dial has ended.
	Opened func(port uint16)
	// Heard, if not nil, is called at each socket's first datagram from the relay's address. Anyone on the way can forge that.
	Heard func()
	// Frugal is for a line that lets a connection carry only a few kilobytes. Flights that were sent before the hole would use those up.
	Frugal bool
}

// Through returns a dialer for one relay, each of whose sockets has a hole of its own. Seen is that of its [carrier.Route].
func (c Caller) Through(d carrier.Dialer, relay record.Contact, seen time.Time) carrier.Dialer {
	d.Sockets.DialUDP = func(ctx context.Context, _ string) (net.Conn, error) {
		socket, err := c.Open()
		if err != nil {
			return nil, err
		}
		call, err := c.prepare(ctx, socket, relay, func() time.Time { return d.Timestamp(seen) })
		if err != nil {
			socket.Close()
			return nil, err
		}
		calling, hangUp := context.WithCancel(ctx)
		h := &hole{PacketConn: socket, hangUp: hangUp, heard: func() {}, to: relay.Addr}
		if c.Heard != nil {
			h.heard = sync.OnceFunc(c.Heard)
		}
		shut, noteOpen := context.WithCancel(calling)
		go func() {
			if r, ok := c.place(calling, call); ok {
				defer noteOpen()
				if h.opened(call.portIn(r)); c.Opened != nil {
					c.Opened(call.portIn(r))
				}
			}
		}()
		if c.Frugal {
			h.await(shut)
		}
		return h, nil
	}
	return d
}

// place sends a call, and returns the relay's receipt if that comes.
func (c Caller) place(ctx context.Context, call *Call) (_ message.Receipt, ok bool) {
	call.hasPass = c.ShowPass != nil
	r, err := c.Send(ctx, call)
	if err == nil && call.hasPass && r == call.refusal {
		again := *call // A slower gateway may still be reading the first.
		again.hasPass = false
		if err = c.ShowPass(&again.Call); err == nil {
			r, err = c.Send(ctx, &again)
		}
	}
	return r, err == nil && call.Accepts(r)
}

func (c Caller) prepare(ctx context.Context, socket net.PacketConn, relay record.Contact, timestamp func() time.Time) (_ *Call, err error) {
	from := netip.AddrPortFrom(netip.IPv6Unspecified(), addrOf(socket.LocalAddr()).Port())
	if c.Locate != nil {
		if from, err = c.locate(ctx, socket, relay, timestamp); err != nil {
			return nil, err
		}
	}
	return newCall(relay, request{carrier.NewFlightID(), timestamp(), from})
}

// locate makes a blind call if no STUN server answers. That has a receipt only if they answer
// the relay's portal, and so tells a line that has lost UDP from servers that are down.
func (c Caller) locate(ctx context.Context, socket net.PacketConn, relay record.Contact, timestamp func() time.Time) (from netip.AddrPort, err error) {
	silent := func() bool {
		from, err = c.Locate(ctx, socket, relay.Addr.Addr())
		return errors.Is(err, ErrSilence) && ctx.Err() == nil
	}
	if !silent() || c.Opened == nil {
		return from, err
	}
	call, err := newCall(relay, request{carrier.NewFlightID(), timestamp(), nowhere})
	if err != nil {
		return from, err
	}
	// The whole line may have been out until just before the receipt. So the dial
	// counts only after another silence, and like any other it can then still succeed.
	if r, ok := c.place(ctx, call); !ok {
		return from, ErrSilence
	} else if silent() {
		c.Opened(call.portIn(r))
		silent()
	}
	return from, err
}

func addrOf(a net.Addr) netip.AddrPort {
	udp, _ := a.(*net.UDPAddr)
	addr := udp.AddrPort()
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// A hole is a socket's way to one relay. The first flight goes out at once, which opens the dialer's own NAT
// and is enough for a relay whose NAT lets anyone in. It goes again once the relay has opened its side.
type hole struct {
	net.PacketConn
	hangUp context.CancelFunc
	heard  func()
	late   bool // the relay's datagram did not come in await

	mu   sync.Mutex
	to   netip.AddrPort
	open bool     // at that port
	held [][]byte // the first datagrams
}

// await opens the dialer's own NAT with a few bytes. It returns when the relay's datagram comes, ctx ends or holeWait has passed.
func (h *hole) await(ctx context.Context) {
	h.WriteTo(newOpener(), h.RemoteAddr()) // If it is lost, the flight does as much.
	var reading sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, holeWait)
	reading.Go(func() {
		defer cancel()
		_, err := h.Read(make([]byte, 1500))
		h.late = err != nil
	})
	<-ctx.Done()
	h.SetReadDeadline(time.Now())
	reading.Wait()
	h.SetReadDeadline(time.Time{})
}

func (h *hole) Write(p []byte) (int, error) {
	h.mu.Lock()
	to := h.to
	if !h.open && len(h.held) < maxHeld {
		h.held = append(h.held, bytes.Clone(p))
	}
	h.mu.Unlock()
	return h.WriteTo(p, net.UDPAddrFromAddrPort(to))
}

func (h *hole) opened(port uint16) {
	h.mu.Lock()
	to, again := netip.AddrPortFrom(h.to.Addr(), port), h.held
	if h.open && to == h.to {
		again = nil
	}
	h.to, h.open = to, true
	h.mu.Unlock()
	for _, datagram := range again {
		h.WriteTo(datagram, net.UDPAddrFromAddrPort(to)) // If it is lost, the carrier repeats it.
	}
}

func (h *hole) Read(p []byte) (int, error) {
	for {
		n, from, err := h.ReadFrom(p)
		if err != nil {
			return 0, err
		}
		if to := h.remote(); addrOf(from) == to {
			h.opened(to.Port()) // The relay's datagram is quicker than its receipt.
			h.heard()
			if !h.late || n > MaxOpener {
				return n, nil
			}
			h.late = false // It answers nothing that was sent since, so it must not be timed as a round trip.
		}
	}
}

func (h *hole) remote() netip.AddrPort {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.to
}

func (h *hole) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(h.remote()) }

func (h *hole) SetReadBuffer(size int) error {
	if udp, ok := h.PacketConn.(interface{ SetReadBuffer(int) error }); ok {
		return udp.SetReadBuffer(size)
	}
	return nil
}

func (h *hole) Close() error {
	h.hangUp()
	return h.PacketConn.Close()
}
