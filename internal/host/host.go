// Package host wraps the operating system: sockets, clocks and durable files.
// Every connection and every reading of the wall clock goes through a [Host], so that
// tests can run the shipped code behind a simulated censor or with a wrong clock.
// A [Clock] keeps the Hopscotch network's time, which may differ from the wall clock's.
//
// It trusts the operating system, but not to know the time.
package host

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"net/url"
	"time"

	"golang.org/x/net/proxy"
)

// A Host dials, listens and reads the wall clock. A nil or zero Host is the
// plain operating system. Its fields must not change once it is in use.
type Host struct {
	// Bind, if valid, is the source address of outgoing connections.
	Bind netip.Addr
	// Bind6, if valid, takes Bind's place for IPv6.
	Bind6 netip.Addr
	// BindLookups makes lookups heed both. A server leaves it unset, since it may ask a name server on another network.
	BindLookups bool
	// Proxy, if not nil, is a SOCKS5 proxy for all outgoing connections, as
	// returned by ParseProxy.
	Proxy *url.URL
	// VPN, if not nil, is one that outgoing connections and their lookups must go past.
	VPN *VPN
	// Veto, if not nil, can fail each new socket that would reach out. It is not asked if there is a VPN to go past.
	Veto func() error
	// Admit, if not nil, can refuse each address that a dial would connect to. It is not asked what a Proxy connects to.
	Admit func(netip.Addr) error

	// DialFunc, if not nil, replaces Dial, and with it Bind and Proxy.
	DialFunc func(ctx context.Context, addr string) (net.Conn, error)
	// ListenFunc, if not nil, replaces Listen.
	ListenFunc func(addr string) (net.Listener, error)
	// DialUDPFunc and ListenUDPFunc, if not nil, replace the UDP of Sockets.
	DialUDPFunc   func(ctx context.Context, addr string) (net.Conn, error)
	ListenUDPFunc func(addr string) (net.PacketConn, error)
	// LookupFunc, if not nil, replaces LookupNetIP.
	LookupFunc func(ctx context.Context, network, name string) ([]netip.Addr, error)
	// OnlyIPv4Func, if not nil, replaces HasOnlyIPv4.
	OnlyIPv4Func func() bool
	// NoBBR is what LacksBBR says of ListenFunc.
	NoBBR bool
	// NowFunc, if not nil, replaces Now.
	NowFunc func() time.Time
	// Meter, if not nil, is what OpenMeter returns.
	Meter *Meter
}

// ParseProxy parses socks5://[user[:password]@]host:port.
func ParseProxy(s string) (*url.URL, error) {
	u, err := url.Parse(s)
	if err != nil || u.Scheme != "socks5" || u.Hostname() == "" || u.Port() == "" {
		return nil, errors.New("write the proxy as socks5://[user[:password]@]host:port")
	}
	return u, nil
}

// Dial opens a TCP connection to addr. The context bounds only the dialing.
func (h *Host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return h.dialTCP(ctx, &net.Dialer{Control: deferPortChoice}, addr)
}

func (h *Host) dialTCP(ctx context.Context, direct *net.Dialer, addr string) (net.Conn, error) {
	if h == nil {
		h = &Host{}
	}
	if h.DialFunc != nil {
		return h.DialFunc(ctx, addr)
	}
	if h.Bind.IsValid() {
		direct.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(h.Bind, 0))
	}
	if h.escape(direct); h.Proxy == nil {
		return h.dialDirect(ctx, direct, "tcp", addr)
	}
	return h.dialProxy(ctx, direct, addr)
}

// A socksHandshaker is the part of package proxy's SOCKS5 dialer that works on an open connection.
type socksHandshaker interface {
	DialWithConn(ctx context.Context, conn net.Conn, network, addr string) (net.Addr, error)
}

// dialProxy returns the TCP connection itself rather than the library's
// wrapper, so that callers can still half-close it.
func (h *Host) dialProxy(ctx context.Context, direct *net.Dialer, addr string) (net.Conn, error) {
	socks, err := proxy.FromURL(h.Proxy, nil)
	if err != nil {
		return nil, err
	}
	conn, err := h.dialBound(ctx, direct, "tcp", h.Proxy.Host)
	if err != nil {
		return nil, err
	}
	if _, err := socks.(socksHandshaker).DialWithConn(ctx, conn, "tcp", addr); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// Listen accepts TCP connections on addr.
func (h *Host) Listen(addr string) (net.Listener, error) {
	return h.listenTCP(&net.ListenConfig{}, addr)
}

func (h *Host) listenTCP(config *net.ListenConfig, addr string) (net.Listener, error) {
	if h != nil && h.ListenFunc != nil {
		return h.ListenFunc(addr)
	}
	// Go offers multipath TCP on every listener, and few other servers do.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", addr)
}

// Now reads the wall clock, which may be wrong and may jump. Use a Clock for
// the network's time, and package time for timeouts.
func (h *Host) Now() time.Time {
	if h != nil && h.NowFunc != nil {
		return h.NowFunc().Round(0)
	}
	return time.Now().Round(0)
}

// From returns a copy of h whose connections leave from ip.
func (h *Host) From(ip netip.Addr) *Host {
	var c Host
	if h != nil {
		c = *h
	}
	c.Bind = ip
	return &c
}
