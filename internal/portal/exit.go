package portal

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// An ExitPolicy says where clients may go. The zero policy allows every public
// address but the portal's own. The roster's gateways get no exemption from it:
// whoever controls a gateway's name could point that at the operator's network.
// Every field is off by default. Their flags in cmd/hopscotchd/servers.go say why, and when to set them.
type ExitPolicy struct {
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

func isPublic(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !within(notPublic, ip)
}

func within(prefixes []netip.Prefix, ip netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// An exit opens clients' connections from the egress.
type exit struct {
	policy    ExitPolicy
	own       []netip.Addr
	ingress   map[netip.AddrPort]string // where the ingress listens, by each address at which a stranger finds it
	isGateway func(target string) bool
	resolve   func(ctx context.Context, name string) ([]netip.Addr, error)
	dial      tunnelserver.DialFunc
	dialUDP   tunnelserver.DialFunc // nil if the egress has no UDP
}

// open connects to target if the policy allows it. It judges the resolved
// address and dials that very address, so a name cannot change in between.
func (e *exit) open(ctx context.Context, target string) (net.Conn, error) {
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
func (e *exit) connect(ctx context.Context, addr netip.AddrPort) (net.Conn, error) {
	if local, ok := e.ingress[addr]; ok {
		return e.dial(ctx, local)
	}
	if e.hides(addr) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return e.dial(ctx, addr.String())
}

// openUDP is open for UDP. Its socket is connected, so only the target can answer.
func (e *exit) openUDP(ctx context.Context, target string) (net.Conn, error) {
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
func (e *exit) hides(addr netip.AddrPort) bool {
	if e.exempt(addr) {
		return false
	}
	now, err := interfaceAddresses()
	outOfFiles := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) // A client can cause that.
	return outOfFiles || slices.Contains(e.own, addr.Addr()) || slices.Contains(now, addr.Addr())
}

// allowed returns at least one address of target that clients may reach.
func (e *exit) allowed(ctx context.Context, target string) ([]netip.AddrPort, error) {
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
		if (isPublic(addr.Addr()) || e.exempt(addr)) && len(addrs) < exitAttempts {
			addrs = append(addrs, addr)
		}
	}
	if len(addrs) == 0 {
		return nil, tunnel.ErrNotAllowed
	}
	return addrs, nil
}

// exempt reports whether the operator has opened addr to clients, though it may be private or the portal's own.
func (e *exit) exempt(addr netip.AddrPort) bool {
	return within(e.policy.Allow, addr.Addr()) || slices.Contains(e.policy.AllowPorts, addr)
}

// resolver returns a function that looks names up, keeping to the addresses
// that the egress can reach. Queries to a remote name server leave from the
// egress too: a client that runs the name server sees where they come from.
func resolver(egress netip.Addr, guard *resolverGuard) func(context.Context, string) ([]netip.Addr, error) {
	family := "ip"
	if egress.Is4() {
		family = "ip4"
	} else if egress.Is6() {
		family = "ip6"
	}
	r := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		return dialNameServer(ctx, egress, guard, network, server)
	}}
	return func(ctx context.Context, name string) ([]netip.Addr, error) {
		if ip, err := netip.ParseAddr(name); err == nil {
			return []netip.Addr{ip}, nil
		}
		return r.LookupNetIP(ctx, family, name)
	}
}

func dialNameServer(ctx context.Context, egress netip.Addr, guard *resolverGuard, network, server string) (net.Conn, error) {
	var d net.Dialer
	to, err := netip.ParseAddrPort(server)
	if err := guard.mayAsk(to.Addr()); err != nil {
		return nil, err
	}
	if from := netip.AddrPortFrom(egress, 0); err == nil && egress.IsValid() && !to.Addr().IsLoopback() {
		d.LocalAddr = net.TCPAddrFromAddrPort(from)
		if network == "udp" {
			d.LocalAddr = net.UDPAddrFromAddrPort(from)
		}
	}
	return d.DialContext(ctx, network, server)
}

var errResolverShowsIngress = errors.New("clients' names cannot be looked up, since this machine's own name server would ask from the ingress; " +
	"make the egress the machine's default address, or put a remote name server in /etc/resolv.conf")

// A resolverGuard keeps a name server on this machine from showing the ingress. That sends its
// own queries from the default address, which the portal cannot choose.
type resolverGuard struct {
	secret  netip.Addr // the ingress, or zero if clients or volunteers know that address anyway
	refused atomic.Bool
}

func (cfg *Config) newResolverGuard(ingress netip.Addr) *resolverGuard {
	if !cfg.Egress.IsValid() || ingress == cfg.Egress || ingress == cfg.AdvertiseEnroller.Addr() {
		return new(resolverGuard)
	}
	return &resolverGuard{secret: ingress}
}

// mayAsk looks each time, since routes and addresses change.
func (g *resolverGuard) mayAsk(server netip.Addr) error {
	if !g.secret.IsValid() {
		return nil
	}
	shows, err := g.shows(server.Unmap().WithZone(""))
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) { // A client can cause that.
		return err
	}
	if g.refused.Store(shows); shows {
		return errResolverShowsIngress
	}
	return nil
}

// shows reports whether the ingress is the default address, and server is on this machine.
func (g *resolverGuard) shows(server netip.Addr) (bool, error) {
	anywhere := "192.0.2.1:53"
	if g.secret.Is6() {
		anywhere = "[2001:db8::1]:53"
	}
	route, err := net.Dial("udp", anywhere) // This sends nothing.
	if err != nil {
		return false, err // With no route, the name server reaches nobody either.
	}
	defer route.Close()
	if addrOf(route.LocalAddr()).Addr().Unmap() != g.secret {
		return false, nil
	}
	own, err := interfaceAddresses()
	return server.IsLoopback() || server.IsUnspecified() || slices.Contains(own, server), err
}

// mayAskAny fails if no server that a resolv.conf names may be asked. If it names none, this machine's is meant.
func (g *resolverGuard) mayAskAny(resolvConf []byte) error {
	err := g.mayAsk(netip.IPv6Loopback())
	for line := range strings.Lines(string(resolvConf)) {
		if words := strings.Fields(line); err != nil && len(words) > 1 && words[0] == "nameserver" {
			if server, bad := netip.ParseAddr(words[1]); bad == nil {
				err = g.mayAsk(server)
			}
		}
	}
	return err
}

// check is a health check.
func (g *resolverGuard) check() error {
	if g.refused.Load() {
		return errResolverShowsIngress
	}
	return nil
}
