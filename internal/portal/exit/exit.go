// Package exit opens clients' connections from a portal's egress. It trusts no client and no name server: neither
// may reach the operator's own network, or learn the portal's secret ingress by what answers or who asks.
package exit

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"syscall"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/socksudp"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// A Policy says where clients may go. The zero policy allows every public
// address but the portal's own. The roster's gateways get no exemption from it:
// whoever controls a gateway's name could point that at the operator's network.
// Every field is off by default. Their flags in cmd/hopscotchd/servers.go say why, and when to set them.
type Policy struct {
	// Allow lists private, loopback or own addresses that clients may reach
	// all the same.
	Allow []netip.Prefix
	// AllowPorts lists single ports on such addresses, such as a gateway on the portal's machine.
	AllowPorts []netip.AddrPort
	// DenyPorts lists ports that clients may not reach, such as 25.
	DenyPorts []uint16
	// Bridge, if set, is the host:port of a Tor bridge. Every stream but
	// those to gateways then goes there, whatever the client asked for, and UDP is refused.
	Bridge string
}

const (
	exitTimeout = 20 * time.Second
	// A name may have many addresses, of which some are dead.
	exitAttempts       = 4
	exitAttemptTimeout = 5 * time.Second
)

// notPublic lists the ranges that netip.Addr has no predicate for: reserved
// ones, and those that embed an IPv4 address and so could hide a private one.
var notPublic = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),
	netip.MustParsePrefix("168.63.129.16/32"), // on Azure, the host of the virtual machine
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("::/96"),
	netip.MustParsePrefix("64:ff9b::/96"),
	netip.MustParsePrefix("64:ff9b:1::/48"),
	netip.MustParsePrefix("2001::/32"),
	netip.MustParsePrefix("2002::/16"),
	netip.MustParsePrefix("fec0::/10"),
}

// IsPublic reports whether ip is an address on the internet.
func IsPublic(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !within(notPublic, ip)
}

func within(prefixes []netip.Prefix, ip netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// An Exit opens clients' connections from the egress.
type Exit struct {
	policy    Policy
	own       []netip.Addr
	ingress   map[netip.AddrPort]string // where the ingress listens, by each address at which a stranger finds it
	isGateway func(target string) bool
	resolve   func(ctx context.Context, name string) ([]netip.Addr, error)
	dial      tunnelserver.DialFunc
	dialUDP   tunnelserver.DialFunc // nil if the egress has no UDP
	guard     *resolverGuard
}

// Config describes the portal.
type Config struct {
	Policy    Policy
	Host      *host.Host // dials from the egress
	Egress    netip.Addr // zero if it is the machine's default address
	IsGateway func(target string) bool

	// Where each listens, and what others are told. One that is given by name is zero.
	Ingress, AdvertisedIngress   netip.AddrPort
	Enroller, AdvertisedEnroller netip.AddrPort
}

// New returns a portal's Exit.
func New(cfg Config) *Exit {
	own, _ := interfaceAddresses() // without them, those that follow still stand
	for _, addr := range []netip.AddrPort{cfg.Ingress, cfg.AdvertisedIngress, cfg.Enroller, cfg.AdvertisedEnroller} {
		own = append(own, addr.Addr().Unmap())
	}
	guard, local := cfg.newResolverGuard(cfg.Ingress.Addr()), cfg.Ingress.String()
	return &Exit{
		policy: cfg.Policy, own: append(own, cfg.Egress), isGateway: cfg.IsGateway,
		ingress: map[netip.AddrPort]string{cfg.Ingress: local, cfg.AdvertisedIngress: local},
		resolve: resolver(cfg.Egress, guard), guard: guard, dial: cfg.Host.DialResetting, dialUDP: socksudp.Sockets(cfg.Host).DialUDP,
	}
}

// Open connects to target if the policy allows it. It judges the resolved
// address and dials that very address, so a name cannot change in between.
func (e *Exit) Open(ctx context.Context, target string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, exitTimeout)
	defer cancel()
	if e.policy.Bridge != "" && !e.isGateway(target) {
		return e.dial(ctx, e.policy.Bridge)
	}
	addrs, err := e.allowed(ctx, target)
	if err != nil {
		return nil, err
	}
	for _, addr := range addrs[:len(addrs)-1] { // the last gets all the time that is left
		attempt, cancel := context.WithTimeout(ctx, exitAttemptTimeout)
		conn, err := e.connect(attempt, addr)
		cancel()
		if err == nil {
			return conn, nil
		}
	}
	return e.connect(ctx, addrs[len(addrs)-1])
}

// connect dials addr, unless it is one of the portal's own. Then it waits until ctx ends, as if
// nothing were there. A prompt refusal would let a client find the ingress by scanning near the egress.
// The ingress's own port takes connections from everyone else, so it must take the exit's too.
func (e *Exit) connect(ctx context.Context, addr netip.AddrPort) (net.Conn, error) {
	if local, ok := e.ingress[addr]; ok {
		return e.dial(ctx, local)
	}
	if e.hides(addr) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return e.dial(ctx, addr.String())
}

// OpenUDP is Open for UDP. Its socket is connected, so only the target can answer.
func (e *Exit) OpenUDP(ctx context.Context, target string) (net.Conn, error) {
	if e.policy.Bridge != "" || e.dialUDP == nil {
		return nil, tunnel.ErrNotAllowed
	}
	addrs, err := e.allowed(ctx, target)
	if err != nil {
		return nil, err
	}
	if e.hides(addrs[0]) { // It must look like any address that does not answer.
		socket, nowhere := net.Pipe()
		go io.Copy(io.Discard, nowhere) // It ends when socket is closed.
		return socket, nil
	}
	return e.dialUDP(ctx, addrs[0].String())
}

// hides lists the machine's addresses each time, since it may get another at any moment.
func (e *Exit) hides(addr netip.AddrPort) bool {
	if e.exempt(addr) {
		return false
	}
	now, err := interfaceAddresses()
	outOfFiles := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) // A client can cause that.
	return outOfFiles || slices.Contains(e.own, addr.Addr()) || slices.Contains(now, addr.Addr())
}

// allowed returns at least one address of target that clients may reach.
func (e *Exit) allowed(ctx context.Context, target string) ([]netip.AddrPort, error) {
	name, portText, err := net.SplitHostPort(target)
	if err != nil {
		return nil, tunnel.ErrNotAllowed
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 || slices.Contains(e.policy.DenyPorts, uint16(port)) {
		return nil, tunnel.ErrNotAllowed
	}
	ips, err := e.resolve(ctx, name)
	if err != nil {
		return nil, err
	}
	var addrs []netip.AddrPort
	for _, ip := range ips {
		addr := netip.AddrPortFrom(ip.Unmap().WithZone(""), uint16(port))
		if (IsPublic(addr.Addr()) || e.exempt(addr)) && len(addrs) < exitAttempts {
			addrs = append(addrs, addr)
		}
	}
	if len(addrs) == 0 {
		return nil, tunnel.ErrNotAllowed
	}
	return addrs, nil
}

// exempt reports whether the operator has opened addr to clients, though it may be private or the portal's own.
func (e *Exit) exempt(addr netip.AddrPort) bool {
	return within(e.policy.Allow, addr.Addr()) || slices.Contains(e.policy.AllowPorts, addr)
}

// interfaceAddresses returns the addresses that reach the machine now.
func interfaceAddresses() (own []netip.Addr, err error) {
	interfaces, err := net.InterfaceAddrs()
	for _, addr := range interfaces {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			own = append(own, prefix.Addr().Unmap())
			if prefix.Addr().Is4() && prefix.Bits() <= 30 { // Smaller networks have no broadcast address.
				own = append(own, broadcastAddress(prefix))
			}
		}
	}
	return own, err
}

// broadcastAddress returns the address at which UDP reaches every machine of an IPv4 network, this one too.
func broadcastAddress(network netip.Prefix) netip.Addr {
	ip := network.Addr().As4()
	for i, mask := range net.CIDRMask(network.Bits(), 32) {
		ip[i] |= ^mask
	}
	return netip.AddrFrom4(ip)
}
