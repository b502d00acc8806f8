package host

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
)

// NameServers returns those that a resolv.conf names. If it names none, this machine's are meant.
func NameServers(resolvConf []byte) (servers []netip.Addr) {
	for line := range strings.Lines(string(resolvConf)) {
		if words := strings.Fields(line); len(words) > 1 && words[0] == "nameserver" {
			if server, err := netip.ParseAddr(words[1]); err == nil {
				servers = append(servers, server.Unmap())
			}
		}
	}
	if len(servers) == 0 {
		return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()}
	}
	return servers
}

// resolverFiles name the machine's name servers, or those that the usual local ones ask in turn.
var resolverFiles = []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf", "/run/NetworkManager/no-stub-resolv.conf", "/run/dnsmasq/resolv.conf"}

// OutsideNameServers returns those that the machine is known to ask, other than its own.
func OutsideNameServers() (servers []netip.Addr) {
	for _, file := range resolverFiles {
		text, _ := os.ReadFile(file)
		servers = append(servers, slices.DeleteFunc(NameServers(text), netip.Addr.IsLoopback)...)
	}
	return servers
}

var errNoNameServer = errors.New("the network has no name server that can be asked from the chosen address")

func (h *Host) bindsLookups() bool { return h.BindLookups && (h.Bind.IsValid() || h.Bind6.IsValid()) }

// usualResolver is the system's, unless that would send by the wrong way.
func (h *Host) usualResolver() *net.Resolver {
	if h != nil && (h.VPN != nil || h.bindsLookups()) {
		return h.Resolver()
	}
	return net.DefaultResolver
}

// Resolver returns one in Go that asks the network's name servers, past any VPN. It does not heed Proxy.
// A server that is silent does not hide the others: see [query].
func (h *Host) Resolver() *net.Resolver {
	type standIn struct{ chosen, answered netip.AddrPort }
	var last atomic.Pointer[standIn]
	var turn atomic.Uint32
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		servers := h.nameServers(ctx)
		if len(servers) == 0 {
			return nil, errNoNameServer
		}
		chosen, _ := netip.ParseAddrPort(server)
		first := chosen
		if l := last.Load(); l != nil && l.chosen == chosen && l.answered.IsValid() {
			first = l.answered
		}
		i := slices.Index(servers, first)
		if i < 0 {
			i = int((turn.Add(1) - 1) % uint32(len(servers)))
		}
		conn, err := h.DialNameServer(ctx, network, servers[i].String())
		if socket, ok := conn.(*net.UDPConn); ok && len(servers) > 1 {
			return h.newQuery(ctx, socket, slices.Concat(servers[i+1:], servers[:i]), func(by netip.AddrPort) {
				last.Store(&standIn{chosen, by})
			}), nil
		}
		if err != nil {
			last.Store(nil)
		}
		return conn, err
	}}
}

// nameServers returns those that h may ask.
func (h *Host) nameServers(ctx context.Context) (servers []netip.AddrPort) {
	stubbed := false
	add := func(server netip.AddrPort) {
		if h.bindsLookups() && isOwn(server.Addr()) { // It would pass the query on from an address of its own choice.
			stubbed = true
			return
		}
		if from := h.asksFrom(server.Addr()); !slices.Contains(servers, server) && (!from.IsValid() || from.Unmap().Is4() == server.Addr().Unmap().Is4()) {
			servers = append(servers, server)
		}
	}
	if h.VPN != nil {
		for _, ip := range h.VPN.NameServers() {
			add(netip.AddrPortFrom(ip, 53))
		}
		return servers
	}
	// Package net knows them on every system, and names each as it fails to reach it. Nothing is sent.
	(&net.Resolver{PreferGo: true, Dial: func(_ context.Context, _, server string) (net.Conn, error) {
		if addr, err := netip.ParseAddrPort(server); err == nil {
			add(addr)
		}
		return nil, errNoNameServer
	}}).LookupTXT(ctx, "invalid.")
	if stubbed {
		for _, ip := range OutsideNameServers() {
			add(netip.AddrPortFrom(ip, 53))
		}
	}
	return servers
}

// isOwn reports whether ip is this machine's.
func isOwn(ip netip.Addr) bool {
	addrs, _ := net.InterfaceAddrs()
	return ip.IsLoopback() || ip.IsUnspecified() || slices.ContainsFunc(addrs, func(a net.Addr) bool {
		own, ok := a.(*net.IPNet)
		return ok && own.IP.Equal(ip.AsSlice())
	})
}

// asksFrom returns the address from which to ask a name server, or zero for any.
func (h *Host) asksFrom(server netip.Addr) netip.Addr {
	switch {
	case !h.BindLookups || server.IsLoopback():
		return netip.Addr{}
	case h.Bind6.IsValid() && server.Unmap().Is6():
		return h.Bind6
	}
	return h.Bind
}

// DialNameServer fits net.Resolver.
func (h *Host) DialNameServer(ctx context.Context, network, server string) (net.Conn, error) {
	to, _ := netip.ParseAddrPort(server)
	return (&net.Dialer{Control: h.protecting(nil), LocalAddr: localAddr(network, h.asksFrom(to.Addr()))}).DialContext(ctx, network, server)
}
