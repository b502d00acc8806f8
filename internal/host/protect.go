package host

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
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
	if h.VPN == nil && h.Veto == nil {
		return prepare
	}
	return func(network, addr string, c syscall.RawConn) (err error) {
		if prepare != nil {
			err = prepare(network, addr, c)
		}
		if h.VPN == nil {
			return cmp.Or(err, h.Veto())
		}
		failed := c.Control(func(fd uintptr) { err = errors.Join(err, h.VPN.Protect(fd)) })
		return errors.Join(failed, err)
	}
}

// admitting returns prepare, which may be nil, after Admit.
func (h *Host) admitting(prepare control) control {
	if h.Admit == nil {
		return prepare
	}
	return func(network, addr string, c syscall.RawConn) error {
		to, _ := netip.ParseAddrPort(addr)
		if err := h.Admit(to.Addr().Unmap()); err != nil || prepare == nil {
			return err
		}
		return prepare(network, addr, c)
	}
}

// escape makes a dialer, and its lookups, go past any VPN.
func (h *Host) escape(d *net.Dialer) {
	d.Control, d.Resolver = h.protecting(d.Control), h.usualResolver()
}
