package connect

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/punch"
	"example.com/hopscotch/internal/tunnel"
)

// This file reaches relays that are behind NAT, and finds out whether the line can.

// holeLife is less than any NAT keeps an unused hole. A later receipt would make evidence of a dial that had no chance.
const holeLife = 10 * time.Second

// A relayPort is where a relay's last receipt said that it was.
type relayPort struct {
	relay record.Key
	port  uint16
	said  time.Time
	moved time.Time // when one last named another port than one just before
}

// portSettles is how long a router must keep its port before a stall is put down to anything else.
const portSettles = 30 * time.Second

func (c *Client) notePort(relay record.Key, port uint16) {
	at := &relayPort{relay: relay, port: port, said: time.Now()}
	if last := c.relayPort.Load(); last != nil && last.relay == relay && time.Since(last.said) < portSettles {
		if at.moved = last.moved; last.port != port {
			at.moved = at.said
		}
	}
	c.relayPort.Store(at)
}

// hasJustMoved reports whether a relay's router has lately changed its port. That stalls every connection, as a line that freezes does.
func (c *Client) hasJustMoved(relay record.Key) bool {
	at := c.relayPort.Load()
	return at != nil && at.relay == relay && time.Since(at.moved) < portSettles
}

func (c *Client) locate(ctx context.Context, socket net.PacketConn, like, known netip.Addr) (punch.Mapping, error) {
	ctx, cancel := context.WithTimeout(ctx, 4*c.servers.Line().RTT()+time.Second) // for a name, and three tries
	defer cancel()
	return punch.Locate(ctx, socket, c.servers.Network().Roster().STUN, c.cfg.Host.LookupNetIP, like, known)
}

// An ownAddress is where enough STUN servers have seen this machine. It is kept only in memory.
type ownAddress struct {
	network context.Context // see presentNetwork
	ip      netip.Addr
}

// locateForDial goes by what earlier dials on this network have found, so that they outlast the loss of a server.
// A survey does not: the relay that it buys must still be reached after a restart.
func (c *Client) locateForDial(ctx context.Context, socket net.PacketConn, relay netip.Addr) (punch.Mapping, error) {
	own := ownAddress{network: c.presentNetwork()}
	if last := c.ownAddress.Load(); last != nil && last.network == own.network {
		own = *last
	}
	mapping, err := c.locate(ctx, socket, relay, own.ip)
	if err == nil {
		c.ownAddress.Store(&ownAddress{own.network, mapping.Addr.Addr()})
	}
	return mapping, err
}

// askSTUN finds whether the line passes UDP, and keeps one outside port for a socket, whoever that sends to.
func (c *Client) askSTUN(ctx context.Context) reach.STUN {
	if len(c.servers.Network().Roster().STUN) == 0 || c.shunsUDP() { // Each strand of a braid would need a call.
		return reach.Unknown
	}
	socket, err := c.cfg.Host.OpenUDP()
	if err != nil {
		return reach.Unknown
	}
	defer socket.Close()
	switch mapping, err := c.locate(ctx, socket, netip.IPv4Unspecified(), netip.Addr{}); {
	case mapping.Steady:
		return reach.Steady
	case err == nil, errors.Is(err, punch.ErrUnconfirmed):
		return reach.Answered
	case errors.Is(err, punch.ErrSilence):
		return reach.Silent
	}
	return reach.Unknown
}

// forgetPunching drops a survey which a dial has belied, so that the next home is not chosen by it.
func (c *Client) forgetPunching() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.survey; s != nil && s.stun == reach.Steady {
		c.survey = nil
	}
}

// punching returns a dialer for a relay behind NAT. Reached is as for dialRelay, and may be nil.
func (c *Client) punching(dialer carrier.Dialer, relay wallet.Relay, guess freezeGuess, reached func(tunnel.Stage)) carrier.Dialer {
	contact := relay.Contact
	if last := c.relayPort.Load(); last != nil && last.relay == relay.Key {
		contact.Addr = netip.AddrPortFrom(contact.Addr.Addr(), last.port)
	}
	var showPass func(*message.Call) error
	if held := c.snapshot().Pass; held != nil {
		showPass = func(call *message.Call) error { return held.ShowIn(c.servers.Network().ID(), call) }
	}
	return punch.Caller{
		ShowPass: showPass,
		Open:     c.cfg.Host.OpenUDP,
		Heard:    guess.heard,
		Frugal:   guess.braided || dialer.Attempt > 1, // The first dial may have frozen in its handshake.
		Locate: func(ctx context.Context, socket net.PacketConn, relay netip.Addr) (netip.AddrPort, error) {
			go c.servers.Connect(ctx) // The call will need a gateway, and this ends with the dial.
			mapping, err := c.locateForDial(ctx, socket, relay)
			if ctx.Err() == nil {
				c.hearsSTUN.Store(err == nil)
			}
			if errors.Is(err, punch.ErrSilence) && guess.sent != nil { // A blind dial sends no more than that.
				guess.sent()
			}
			if !mapping.Steady && ctx.Err() == nil {
				c.forgetPunching()
			}
			return mapping.Addr, err
		},
		Send: func(ctx context.Context, call *punch.Call) (message.Receipt, error) {
			// It waits on for a receipt that is too late, since only a long silence shows that a front's connection has frozen.
			began := time.Now()
			ctx, cancel := context.WithTimeout(ctx, max(holeLife, 6*c.servers.Line().RTT()))
			defer cancel()
			call.Operator = relay.Operator
			r, err := c.servers.Call(ctx, &call.Call, call.IsAnsweredBy, dialer.Attempt)
			if time.Since(began) > holeLife {
				return message.Receipt{}, context.DeadlineExceeded
			}
			return r, err
		},
		Opened: func(port uint16) {
			if c.notePort(relay.Key, port); reached != nil {
				reached(tunnel.ReachedNothing)
			}
		},
	}.Through(dialer, contact, relay.Seen)
}
