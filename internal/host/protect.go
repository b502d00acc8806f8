package host

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
)

// A VPN takes all of the machine's traffic, but for what this process sends past it.
type VPN struct {
	// Protect keeps a new socket out of the VPN.
	Protect func(fd uintptr) error
	// NameServers returns those of the network beneath it. The system's own lookups go into the VPN.
	NameServers func() []netip.Addr
}

type control = func(network, addr string, c syscall.RawConn) error

// protecting returns prepare, which may be nil, and then keeps the socket out of any VPN.
// Every socket with which a Host reaches out is made through it.
func (h *Host) protecting(prepare control) control {
	if h.VPN == nil {
		return prepare
	}
	return func(network, addr string, c syscall.RawConn) (err error) {
		if prepare != nil {
			err = prepare(network, addr, c)
		}
		failed := c.Control(func(fd uintptr) { err = errors.Join(err, h.VPN.Protect(fd)) })
		return errors.Join(failed, err)
	}
}

// escape makes a dialer go past any VPN.
func (h *Host) escape(d *net.Dialer) {
	if h.VPN != nil {
		d.Control, d.Resolver = h.protecting(d.Control), h.Resolver()
	}
}

// Resolver returns one in Go that asks the network's name servers, past any VPN. It heeds neither Bind nor Proxy.
func (h *Host) Resolver() *net.Resolver {
	if h.VPN == nil {
		return &net.Resolver{PreferGo: true}
	}
	var turn atomic.Uint32
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		servers := h.VPN.NameServers()
		if len(servers) == 0 {
			return nil, errors.New("the network has no name server")
		}
		if chosen, _ := netip.ParseAddrPort(server); !slices.Contains(servers, chosen.Addr()) {
			server = netip.AddrPortFrom(servers[(turn.Add(1)-1)%uint32(len(servers))], 53).String()
		}
		return h.DialNameServer(ctx, network, server)
	}}
}

// DialNameServer fits net.Resolver.
func (h *Host) DialNameServer(ctx context.Context, network, server string) (net.Conn, error) {
	return (&net.Dialer{Control: h.protecting(nil)}).DialContext(ctx, network, server)
}
